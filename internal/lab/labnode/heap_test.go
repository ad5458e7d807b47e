package labnode

import (
	"log/slog"
	"runtime"
	"strings"
	"testing"
)

//go:noinline
func allocateLargeBuffer() []byte { return make([]byte, 32<<20) }

func TestLargeHeapIsLoggedOnceWithItsAllocationSite(t *testing.T) {
	var lines strings.Builder
	heap := newHeapLogger(slog.New(slog.NewTextHandler(&lines, nil)), 64<<20)
	runtime.GC()
	heap.checkHeap()
	buffer := allocateLargeBuffer()
	for range 2 {
		runtime.GC()
		heap.checkHeap()
	}
	runtime.KeepAlive(buffer)
	if text := lines.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, `sites_mib="labnode.allocateLargeBuffer:32`) && !strings.Contains(text, "sites_mib=labnode.allocateLargeBuffer:32") {
		t.Fatalf("the log is %q, expected one line that names allocateLargeBuffer first", text)
	}
}
