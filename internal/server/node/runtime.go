package node

import (
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// programSize is the resident part of the executable, which Go's memory limit does not count.
const programSize = 24 << 20

// limitProcessors gives the whole process its share of the machine's cores, unless the GOMAXPROCS environment variable is
// set. Nodes that each took all cores would keep the others waiting with their idle threads. See journal/request-overhead.md.
// A node with TLS on its public listener keeps every core, because a flood of handshakes may hit it alone.
func limitProcessors(configuration config.Node, self wire.Node, roster []wire.Node) {
	if configuration.PublicTLS != (config.TLSFiles{}) {
		return
	}
	share := max(runtime.NumCPU()/countNodesOnMachine(self, roster), 1)
	// Setting the default would stop the runtime from following the limit of the cgroup.
	if os.Getenv("GOMAXPROCS") == "" && share < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(share)
	}
}

// countNodesOnMachine counts self and the other nodes with its IP address. All loopback addresses are one. It ignores
// the host, which may name the hypervisor of several virtual machines.
func countNodesOnMachine(self wire.Node, roster []wire.Node) int {
	own, ownErr := netip.ParseAddrPort(self.Address)
	count := 1
	for _, node := range roster {
		other, err := netip.ParseAddrPort(node.Address)
		isShared := other.Addr() == own.Addr() || other.Addr().IsLoopback() && own.Addr().IsLoopback()
		if node.ID != self.ID && ownErr == nil && err == nil && isShared {
			count++
		}
	}
	return count
}

// limitRuntimeMemory makes the garbage collector keep the whole process within memoryLimit. Go's limit is soft,
// so it gets a margin. The GOMEMLIMIT environment variable takes precedence.
func limitRuntimeMemory(memoryLimit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit - memoryLimit/16 - programSize - estimateCHeapSize(memoryLimit))
	}
}
