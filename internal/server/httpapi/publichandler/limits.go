package publichandler

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// These limits bound the memory of the requests in progress. docs/http-api.md lists them for users.
const (
	maxResolveBodySize = 8 << 10
	// maxIgnoredBodySize applies to a request that changes something and needs no body, such as DELETE.
	maxIgnoredBodySize = 8 << 10
	// maxSmallWriteSize and maxMediumValueSize separate the classes that have budgets of their own.
	maxSmallWriteSize  = 16 << 10
	maxMediumValueSize = 128 << 10
	// maxFetchBytes limits the values of one class that are on their way from their holders. With its reserve, it
	// takes a link of 1 Gbit/s 90 ms.
	maxFetchBytes = 8 << 20

	maxSlotWait = 100 * time.Millisecond
)

var (
	// importAdmission counts import requests, by token. Each holds its body, and the copies that it sends.
	importAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
	// scanAdmission counts list and scan requests until their responses are sent, by token.
	scanAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
)

// memoryLimits are the limits on requests that follow Config.MemoryLimit.
type memoryLimits struct {
	readCount                                     int
	mediumValueBytes, largeValueBytes, batchBytes int
	largeEventBytes                               int
	smallWriteBytes, largeWriteBytes              int
}

func newMemoryLimits(memoryLimit int64) memoryLimits {
	size := listener.GetRequestMemorySize(memoryLimit)
	return memoryLimits{
		readCount:        min(size/(128<<10), 4096),
		mediumValueBytes: size / 32,
		largeValueBytes:  size / 32 * 3,
		batchBytes:       size / 16,
		largeEventBytes:  size / 8,
		smallWriteBytes:  min(size/16, 32<<20),
		largeWriteBytes:  min(size/8, 32<<20),
	}
}

// newByteLimiter adds a reserve of a third, for clients that have nothing in progress.
func newByteLimiter(capacity int) *admission.Limiter[listener.ClientAddress] {
	return admission.NewLimiter[listener.ClientAddress](admission.Config{Capacity: capacity, Reserve: capacity / 3, ReserveThreshold: 1, MaxWait: listener.MaxReadAge, IsMemoryShort: listener.IsMemoryShort})
}

func newLargeWritePool(capacity int) *admission.Pool[wire.Digest, wire.ShardID] {
	pool := admission.NewPool[wire.Digest, wire.ShardID](capacity)
	pool.IsMemoryShort = listener.IsMemoryShort
	return pool
}
