package publichandler

import (
	"bytes"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// uploadTable maps the request ID of each large write in progress to its *countedBody.
type uploadTable struct{ bodies sync.Map }

type countedBody struct {
	source       io.Reader
	receivedSize atomic.Int64
}

func (body *countedBody) Read(buffer []byte) (int, error) {
	count, err := body.source.Read(buffer)
	body.receivedSize.Add(int64(count))
	return count, err
}

// trackUpload counts the bytes of request.body until stop is called.
func (table *uploadTable) trackUpload(request *listener.Request) (stop func()) {
	if request.ContentLength < hedging.MinUploadSize {
		return func() {}
	}
	text, isPresent := request.Headers.GetHeader(publicapi.RequestIDHeader)
	if !isPresent {
		return func() {}
	}
	requestID, body := string(text), &countedBody{source: request.Body}
	request.Body = body
	table.bodies.Store(requestID, body)
	return func() { table.bodies.CompareAndDelete(requestID, body) }
}

// serveProbe adds the progress of an upload to serveLiveness, because fetch does not show it to a client.
func (handler *Handler) serveProbe(request *listener.Request) listener.Response {
	result := handler.serveLiveness(request)
	_, query := listener.SplitTarget(request.Target)
	if requestID, hasPrefix := bytes.CutPrefix(query, []byte("upload=")); hasPrefix {
		value, _ := handler.uploads.bodies.Load(string(requestID))
		if body, exists := value.(*countedBody); exists {
			result.ExtraHeaders = []listener.Header{{Name: publicapi.ReceivedSizeHeader, Value: strconv.FormatInt(body.receivedSize.Load(), 10)}}
		}
	}
	return result
}
