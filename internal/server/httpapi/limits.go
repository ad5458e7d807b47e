package httpapi

import (
	"cmp"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

// Together these limits bound the memory of the listeners. docs/http-api.md lists them for users.
const (
	defaultMemoryLimit      = 256 << 20
	memoryPerConnection     = 40 << 10
	maxAdminConnections     = 128
	maxStreamsPerConnection = 32
	// streamWindowSize lets an HTTP/2 client send the largest value in nine round trips. A connection's window is
	// the sum of its streams', so that streams that wait for admission never block the others. net/http needs that below 4 MiB.
	streamWindowSize = 127 << 10
	// maxUnsentSocketBytes keeps a client that does not read from filling megabytes of the kernel's memory.
	maxUnsentSocketBytes = 64 << 10

	// maxHeaderSize includes the request line, in which a key takes up to 3 KiB.
	maxHeaderSize      = 8 << 10
	maxResolveBodySize = 8 << 10
	// maxIgnoredBodySize applies to a request that changes something and needs no body, such as DELETE.
	maxIgnoredBodySize = 8 << 10
	// maxSmallWriteSize and maxMediumValueSize separate the classes that have budgets of their own.
	maxSmallWriteSize  = 16 << 10
	maxMediumValueSize = 128 << 10
	// maxFetchBytes limits the values of one class that are on their way from their holders. With its reserve, it
	// takes a link of 1 Gbit/s 90 ms.
	maxFetchBytes = 8 << 20

	// A request that has used half of its timeout before it starts is refused.
	maxReadAge  = api.ReadTimeout / 2
	maxWriteAge = api.WriteTimeout / 2
	maxSlotWait = 100 * time.Millisecond

	handshakeTimeout = 5 * time.Second
	// transferTimeout applies to receiving a whole request, and to sending a whole response.
	transferTimeout = 15 * time.Second
	idleTimeout     = 60 * time.Second
	// backendTimeout is longer than the timeout of any operation. It expires only if the event loop stalls.
	backendTimeout = 15 * time.Second
)

var (
	// authorizationAdmission counts the lookups of unknown tokens, by client address. Each lookup brings the whole
	// catalog up to date, so a flood of them makes a new, valid token known too.
	authorizationAdmission = admission.Config{Capacity: 192, Reserve: 64, ReserveThreshold: 2}
	// importAdmission counts import requests, by token. Each holds its body, and the copies that it sends.
	importAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
	// scanAdmission counts list and scan requests until their responses are sent, by token.
	scanAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
)

// GetDefaultMaxConnections returns the number of public connections that memoryLimit allows.
func GetDefaultMaxConnections(memoryLimit int64) int {
	return int(cmp.Or(memoryLimit, defaultMemoryLimit) / memoryPerConnection)
}

// memoryLimits are the limits on requests that follow Config.MemoryLimit.
type memoryLimits struct {
	readCount, streamCount                        int
	mediumValueBytes, largeValueBytes, batchBytes int
	smallWriteBytes, largeWriteBytes              int
}

// newMemoryLimits caps each limit where more requests would only queue for the event loop or the network.
func newMemoryLimits(memoryLimit int64) memoryLimits {
	size := int(min(cmp.Or(memoryLimit, defaultMemoryLimit), 1<<30))
	return memoryLimits{
		readCount:        min(size/(128<<10), 4096),
		streamCount:      size / (256 << 10),
		mediumValueBytes: size / 32,
		largeValueBytes:  size / 32 * 3,
		batchBytes:       size / 16,
		smallWriteBytes:  min(size/16, 32<<20),
		largeWriteBytes:  min(size/8, 32<<20),
	}
}

// newByteLimiter adds a reserve of a third, for clients that have nothing in progress.
func newByteLimiter(capacity int) *admission.Limiter[clientAddress] {
	return admission.NewLimiter[clientAddress](admission.Config{Capacity: capacity, Reserve: capacity / 3, ReserveThreshold: 1, MaxWait: maxReadAge, IsMemoryShort: isMemoryShort})
}

func newLargeWritePool(capacity int) *admission.Pool[wire.Digest, wire.ShardID] {
	pool := admission.NewPool[wire.Digest, wire.ShardID](capacity)
	pool.IsMemoryShort = isMemoryShort
	return pool
}
