package listener

import (
	"io"
	"runtime"
	"strings"
	"testing"
)

func getLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// Each request has its long field at another index.
func TestParserKeepsFewBuffersOfEarlierHeaders(t *testing.T) {
	const parserCount, requestCount, maxSize = 200, 95, 2 * memoryPerConnection
	for name, start := range map[string]string{
		"header":  "GET / HTTP/1.1\r\nHost: test\r\n",
		"trailer": "POST / HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n",
	} {
		var input strings.Builder
		for index := range requestCount {
			input.WriteString(start + strings.Repeat("a:\r\n", index) + "b:" + strings.Repeat("x", 7000) + "\r\n\r\n")
		}
		parsers, sizeBefore := make([]*http1Parser, parserCount), getLiveHeapSize()
		for index := range parsers {
			parsers[index] = acquireHTTP1Parser(strings.NewReader(input.String()))
			for range requestCount {
				readWholeRequest(t, parsers[index])
			}
		}
		if size := (getLiveHeapSize() - sizeBefore) / parserCount; size > maxSize {
			t.Errorf("with long %s fields, a parser holds %d bytes, expected at most %d", name, size, maxSize)
		}
		runtime.KeepAlive(parsers)
	}
}

func readWholeRequest(t *testing.T, parser *http1Parser) {
	err := parser.readRequest()
	if err == nil && parser.request.ContentLength != 0 {
		var body io.Reader
		if body, err = parser.openBody(); err == nil {
			_, err = io.Copy(io.Discard, body)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
