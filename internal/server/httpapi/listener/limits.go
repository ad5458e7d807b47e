package listener

import (
	"cmp"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// Together these limits bound the memory of a listener. docs/http-api.md lists them for users.
const (
	defaultMemoryLimit      = 256 << 20
	memoryPerConnection     = 40 << 10
	memoryPerStream         = 256 << 10
	maxStreamsPerConnection = 32
	// streamWindowSize lets an HTTP/2 client send the largest value in nine round trips. A connection's window is
	// the sum of its streams', so that streams that wait for admission never block the others. net/http needs that below 4 MiB.
	streamWindowSize = 127 << 10
	// maxUnsentSocketBytes keeps a client that does not read from filling megabytes of the kernel's memory.
	maxUnsentSocketBytes = 64 << 10

	// maxHeaderSize includes the request line, in which a key takes up to 3 KiB.
	maxHeaderSize = 8 << 10
	// maxHeaderFieldCount bounds the parsed form of an HTTP/1.1 header, in which a field of 4 bytes takes about 80.
	// It also bounds the trailers that an HTTP/2 request declares.
	maxHeaderFieldCount = 100
	// A parser allocates its buffers again after headers of maxParsedSize bytes in total.
	maxParsedSize = 2 * maxHeaderSize
	// A request that has used half of its timeout before it starts is refused.
	MaxReadAge  = api.ReadTimeout / 2
	MaxWriteAge = api.WriteTimeout / 2

	handshakeTimeout = 5 * time.Second
	// transferTimeout applies to receiving a whole request, and to sending a whole response.
	transferTimeout = 15 * time.Second
	idleTimeout     = 60 * time.Second
	// BackendTimeout is longer than the timeout of any operation. It expires only if the event loop stalls.
	BackendTimeout = 15 * time.Second
)

// GetDefaultMaxConnections returns the number of public connections that MemoryLimit allows.
func GetDefaultMaxConnections(memoryLimit int64) int {
	return int(cmp.Or(memoryLimit, defaultMemoryLimit) / memoryPerConnection)
}

// GetRequestMemorySize returns the size in bytes of which the limits on requests are fractions. It is capped where more
// requests would only queue for the event loop or the network.
func GetRequestMemorySize(memoryLimit int64) int {
	return int(min(cmp.Or(memoryLimit, defaultMemoryLimit), 1<<30))
}
