package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// MaxProcessorCount is the default limit on GOMAXPROCS. The event loop can use only one core, and with
	// more processors the scheduler's idle threads cost more than the requests. See journal/speed.md.
	MaxProcessorCount = 2
	// programSize is the resident part of the executable, which Go's memory limit does not count.
	programSize = 24 << 20
)

// LimitProcessors applies MaxProcessorCount to the whole process, unless the GOMAXPROCS environment variable
// is set. A node with TLS on its public listener keeps every core, because handshakes run in parallel.
func LimitProcessors(configuration config.Node) {
	if os.Getenv("GOMAXPROCS") == "" && configuration.PublicTLS == (config.TLSFiles{}) && runtime.GOMAXPROCS(0) > MaxProcessorCount {
		runtime.GOMAXPROCS(MaxProcessorCount)
	}
}

// limitRuntimeMemory makes the garbage collector keep the whole process within memoryLimit. Go's limit is soft,
// so it gets a margin. The GOMEMLIMIT environment variable takes precedence.
func limitRuntimeMemory(memoryLimit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit - memoryLimit/16 - programSize - estimateCHeapSize(memoryLimit))
	}
}
