package publichandler

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// An import collects permits for up to importPermitWait, because its client resends the entries that get none.
const (
	importPermitWait     = time.Second
	importPermitInterval = 100 * time.Millisecond
)

// takePermits returns how many of count writes the rate limit of the request's token admits in the whole cluster.
// That is at least one, unless there is a problem. After the first, it waits for the others for up to maxWait.
func (handler *Handler) takePermits(request *listener.Request, token wire.Token, count int, maxWait time.Duration) (takenCount int, _ *publicapi.Problem) {
	if token.RateLimit == 0 {
		return count, nil
	}
	header, _ := request.Headers.GetHeader("Authorization")
	seed := auth.DeriveKeeperSeed(header)
	for deadline := time.Now().Add(maxWait); ; time.Sleep(importPermitInterval) {
		permits := api.PermitRequest{Seed: seed, RateLimit: token.RateLimit, Count: count - takenCount}
		if token.HasLimitedCreator {
			// Each new token has a full bucket, so its creator could otherwise multiply its rate by creating and revoking them.
			permits.EmptyAt = token.CreatedAt
		}
		grantedCount, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(int, error)) {
			operations.TakePermits(permits, done)
		})
		switch takenCount += grantedCount; {
		case 0 < takenCount && takenCount < count && err == nil && time.Now().Before(deadline):
		case takenCount > 0:
			return takenCount, nil
		case err != nil:
			return 0, publicapi.ErrOverloaded.WithDetail("no node that counts the token's writes has answered")
		default:
			return 0, publicapi.ErrRateLimited.WithDetail("the limit is %d writes per second in the whole cluster", token.RateLimit)
		}
	}
}

// admitImportEntries returns the leading entries that the token's rate limit admits.
func (handler *Handler) admitImportEntries(request *listener.Request, token wire.Token, entries []entrycodec.Entry) ([]entrycodec.Entry, *publicapi.Problem) {
	if token.RateLimit == 0 || len(entries) == 0 {
		return entries, nil
	}
	if !handler.requestRates.allowRequests(token, time.Now(), 0) {
		return nil, newRequestRateProblem(token)
	}
	count, problem := handler.takePermits(request, token, min(len(entries), int(token.RateLimit)), importPermitWait)
	return entries[:count], problem
}
