package client

import (
	"errors"
	"io"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

var errDuplicateDownload = errors.New("another attempt will receive the same response sooner")

// downloadReader reads the response of one attempt, and reports its progress to the call's policy.
type downloadReader struct {
	source io.Reader
	call   *call
	// header is that of the response, which the same goroutine parses.
	header *fasthttp.ResponseHeader
	// id is zero until the first report.
	id, size int
}

// Read reports the progress before it waits for more, so a response that arrives at once costs no report.
func (reader *downloadReader) Read(buffer []byte) (int, error) {
	if reader.size >= hedging.MinDownloadSize && !reader.recordProgress() {
		return 0, errDuplicateDownload
	}
	size, err := reader.source.Read(buffer)
	reader.size += size
	return size, err
}

func (reader *downloadReader) recordProgress() (isKept bool) {
	totalSize, call := reader.header.ContentLength(), reader.call
	if totalSize < 0 {
		totalSize, _ = fasthttp.ParseUint(reader.header.Peek(publicapi.SizeHeader))
	}
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	if reader.id == 0 {
		reader.id = int(call.downloadCount.Add(1))
	}
	isKept, hasNewRate := call.downloads.RecordProgress(reader.id, reader.size, totalSize, call.client.getTime())
	if hasNewRate {
		call.sendWakeup()
	}
	return isKept
}

func (reader *downloadReader) recordEnd() {
	if reader.id != 0 {
		reader.call.client.mutex.Lock()
		defer reader.call.client.mutex.Unlock()
		reader.call.downloads.RecordEnd(reader.id)
	}
}
