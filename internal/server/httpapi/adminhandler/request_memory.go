package adminhandler

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const (
	// requestMemoryDivisor gives the share of the memory limit for the large requests in progress.
	requestMemoryDivisor = 4
	// A request of up to maxUnchargedSize never waits. Only the connections of the listener limit those.
	maxUnchargedSize = 128 << 10
	// decodedBodyFactor and tokenCopySize estimate the memory for a byte of a body, and for a token besides twice its encoding.
	decodedBodyFactor, tokenCopySize = 4, 600
	// maxTransferDuration is how long a request may wait for its client while another needs its memory. A stolen token could
	// otherwise delay its own revocation.
	maxTransferDuration = 3 * time.Second
	memoryWaitTimeout   = 10 * time.Second
)

// requestMemory limits the requests with a large body, and those that copy the tokens. See journal/bug-token-catalog-exceeds-memory-limit.md.
type requestMemory struct {
	capacity int
	// limiter is indexed by token. All tokens with a prefix count as one, so that their number delays no other.
	limiter *admission.Limiter[wire.Digest]
	// charges has a key of type *memoryCharge for each request in progress.
	charges sync.Map
}

// memoryCharge is an admitted request, and the reader of its body.
type memoryCharge struct {
	body       io.Reader
	connection *listener.Connection
	hasPrefix  bool
	// transferStartedAt is nil unless the request waits for its client.
	transferStartedAt atomic.Pointer[time.Time]
}

// Read implements io.Reader.
func (charge *memoryCharge) Read(buffer []byte) (int, error) {
	charge.transferStartedAt.CompareAndSwap(nil, new(time.Now()))
	count, err := charge.body.Read(buffer)
	if err != nil {
		charge.transferStartedAt.Store(nil)
	}
	return count, err
}

func newRequestMemory(memoryLimit int64) *requestMemory {
	capacity := listener.GetRequestMemorySize(memoryLimit) / requestMemoryDivisor
	return &requestMemory{capacity: capacity, limiter: admission.NewLimiter[wire.Digest](admission.Config{Capacity: capacity, MaxWait: memoryWaitTimeout})}
}

// limitMemory makes serve wait for the memory of its request, which it holds until its response is sent.
func (handler *Handler) limitMemory(path string, serve adminRouteFunc) adminRouteFunc {
	return func(request *listener.Request, token wire.Token) listener.Response {
		size, err := handler.estimateRequestSize(request, token, path)
		if err != nil {
			return nodeaccess.NewResultResponse(nil, err)
		}
		if size <= maxUnchargedSize {
			return serve(request, token)
		}
		charge := &memoryCharge{body: request.Body, connection: request.Connection, hasPrefix: token.Prefix != ""}
		release := handler.memory.acquireMemory(charge, token, size)
		if release == nil {
			return listener.NewProblemResponse(publicapi.ErrOverloaded.WithDetail("other large requests take this node's memory"))
		}
		request.Body = charge
		return serveAndRelease(request, token, release, func(request *listener.Request, token wire.Token) listener.Response {
			defer func() { charge.transferStartedAt.Store(new(time.Now())) }()
			return serve(request, token)
		})
	}
}

// serveAndRelease calls release once the response is sent, or after a panic of serve, from which the listener recovers.
func serveAndRelease(request *listener.Request, token wire.Token, release func(), serve adminRouteFunc) (response listener.Response) {
	hasResponse := false
	defer func() {
		if !hasResponse {
			release()
		}
	}()
	response = serve(request, token)
	onSent := response.OnSent
	response.OnSent, hasResponse = func() {
		if release(); onSent != nil {
			onSent()
		}
	}, true
	return response
}

func (handler *Handler) estimateRequestSize(request *listener.Request, token wire.Token, path string) (size int, _ error) {
	if size = decodedBodyFactor * min(request.ContentLength, adminapi.MaxActionSize); size < 0 {
		size = decodedBodyFactor * adminapi.MaxActionSize
	}
	isListing := path == adminapi.TokensPath
	if !isListing && path != adminapi.RevokeTokens.Path && path != adminapi.ReviewAccess.Path {
		return size, nil
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	catalog, err := handler.service.GetCatalog(ctx, false)
	if err != nil {
		return 0, err
	}
	for stored := range catalog.Tokens {
		if !isListing || token.CoversToken(&stored) {
			size += tokenCopySize + 2*stored.Msgsize()
		}
	}
	return size, nil
}

// acquireMemory returns nil after memoryWaitTimeout. A request that needs more than the capacity runs alone.
func (memory *requestMemory) acquireMemory(charge *memoryCharge, token wire.Token, size int) (release func()) {
	key := token.Hash
	if size = min(size, memory.capacity); charge.hasPrefix {
		key = wire.Digest{}
	}
	waitEnded := make(chan struct{})
	defer close(waitEnded)
	go memory.interruptTransfers(charge, waitEnded)
	if !memory.limiter.Acquire(key, size) {
		return nil
	}
	memory.charges.Store(charge, nil)
	return func() {
		memory.charges.Delete(charge)
		memory.limiter.Release(key, size)
	}
}

// interruptTransfers applies maxTransferDuration until waitEnded is closed.
func (memory *requestMemory) interruptTransfers(waiter *memoryCharge, waitEnded <-chan struct{}) {
	for {
		select {
		case <-waitEnded:
			return
		case <-time.After(maxTransferDuration / 10):
		}
		for key := range memory.charges.Range {
			charge := key.(*memoryCharge)
			if startedAt := charge.transferStartedAt.Load(); startedAt != nil && time.Since(*startedAt) >= maxTransferDuration && (charge.hasPrefix || !waiter.hasPrefix) {
				charge.connection.Interrupt()
			}
		}
	}
}
