package publichandler

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxRateLimitedTokens limits the cache. An evicted token starts again with a full burst.
const maxRateLimitedTokens = 4096

// requestRates applies wire.Token.RateLimit on this node to the requests that change no key, with a burst of one second.
type requestRates struct {
	limiters *lru.Cache[tokenRate, *rate.Limiter]
}

// tokenRate includes the limit, so a token whose limit changes gets a new limiter.
type tokenRate struct {
	hash  wire.Digest
	limit uint32
}

func newRequestRates() *requestRates {
	// The only error is for a size that is not positive.
	limiters, _ := lru.New[tokenRate, *rate.Limiter](maxRateLimitedTokens)
	return &requestRates{limiters: limiters}
}

func (rates *requestRates) allowRequests(token wire.Token, now time.Time, count int) bool {
	return token.RateLimit == 0 || rates.getLimiter(token).AllowN(now, count)
}

// chargeRequests delays the token's later requests. count may exceed the burst.
func (rates *requestRates) chargeRequests(token wire.Token, now time.Time, count int) {
	for burst := int(token.RateLimit); burst > 0 && count > 0; count -= burst {
		rates.getLimiter(token).ReserveN(now, min(count, burst))
	}
}

func (rates *requestRates) getLimiter(token wire.Token) *rate.Limiter {
	key := tokenRate{hash: token.Hash, limit: token.RateLimit}
	limiter, isCached := rates.limiters.Get(key)
	if !isCached {
		limiter = rate.NewLimiter(rate.Limit(token.RateLimit), int(token.RateLimit))
		if previous, exists, _ := rates.limiters.PeekOrAdd(key, limiter); exists {
			limiter = previous
		}
	}
	return limiter
}

func newRequestRateProblem(token wire.Token) *publicapi.Problem {
	return publicapi.ErrRateLimited.WithDetail("the limit is %d bulk requests per second on each node", token.RateLimit)
}
