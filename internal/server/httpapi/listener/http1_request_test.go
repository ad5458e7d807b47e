package listener

import (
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
	var input strings.Builder
	for index := range requestCount {
		input.WriteString("GET / HTTP/1.1\r\nHost: test\r\n" + strings.Repeat("a:\r\n", index) + "b:" + strings.Repeat("x", 7000) + "\r\n\r\n")
	}
	parsers, sizeBefore := make([]*http1Parser, parserCount), getLiveHeapSize()
	for index := range parsers {
		parsers[index] = acquireHTTP1Parser(strings.NewReader(input.String()))
		for range requestCount {
			if err := parsers[index].readRequest(); err != nil {
				t.Fatal(err)
			}
		}
	}
	if size := (getLiveHeapSize() - sizeBefore) / parserCount; size > maxSize {
		t.Errorf("a parser holds %d bytes, expected at most %d", size, maxSize)
	}
	runtime.KeepAlive(parsers)
}
