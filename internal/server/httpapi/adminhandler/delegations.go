package adminhandler

import (
	"encoding/json"
	"time"

	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	// dailyDelegationBudget limits the bytes of the actions of one delegation on one node, and of their audit entries.
	dailyDelegationBudget = 16 << 20
	// delegationWaitTimeout leaves time to read the body before the listener's timeout.
	delegationWaitTimeout = 10 * time.Second
	maxDelegationCount    = 4096
	// maxDelegatedDetailLength truncates the input of an action in the audit entries of a token with a prefix.
	maxDelegatedDetailLength = 1024
)

// delegation limits a token with a prefix together with its descendants, so that they delay nobody else.
type delegation struct {
	// slot has an element while a request runs, or its response is sent.
	slot   chan struct{}
	budget *rate.Limiter
}

func (handler *Handler) getDelegation(token wire.Token) *delegation {
	id := token.GetDelegationID()
	if existing, exists := handler.delegations.Get(id); exists {
		return existing
	}
	created := &delegation{make(chan struct{}, 1), rate.NewLimiter(rate.Limit(dailyDelegationBudget/(24*time.Hour).Seconds()), dailyDelegationBudget)}
	if existing, exists, _ := handler.delegations.PeekOrAdd(id, created); exists {
		return existing
	}
	return created
}

// serveDelegation serves one request of each delegation at a time.
func (handler *Handler) serveDelegation(request *listener.Request, token wire.Token, serve adminRouteFunc) listener.Response {
	slot := handler.getDelegation(token).slot
	select {
	case slot <- struct{}{}:
		return serveAndRelease(request, token, func() { <-slot }, serve)
	case <-request.Cancelled:
	case <-time.After(delegationWaitTimeout):
	}
	return listener.NewProblemResponse(publicapi.ErrRateLimited.WithDetail("a node serves one request at a time for a token with a prefix and its descendants"))
}

// checkDelegateWaiting keeps the action of a token with a prefix from starting after its client has left.
func checkDelegateWaiting(request *listener.Request, token wire.Token) error {
	select {
	case <-request.Cancelled:
		if token.Prefix != "" {
			return adminapi.ErrOutdatedAction.WithDetail("its client has closed the connection")
		}
	default:
	}
	return nil
}

// checkDelegationBudget refuses the actions of a delegation until it has repaid the excess of its last one.
func (handler *Handler) checkDelegationBudget(token wire.Token) *publicapi.Problem {
	if token.Prefix != "" && handler.getDelegation(token).budget.Tokens() <= 0 {
		return publicapi.ErrRateLimited.WithDetail("the actions of token %s and its descendants have exceeded %d bytes a day on this node: "+
			"wait, or use another node or a token without a prefix", token.GetDelegationID(), dailyDelegationBudget)
	}
	return nil
}

// chargeDelegation counts a body of bodySize bytes, and the two audit entries of which finalEntry is the longer one.
func (handler *Handler) chargeDelegation(token wire.Token, bodySize int, finalEntry adminapi.AuditEntry) {
	if token.Prefix != "" {
		encoded, _ := json.Marshal(finalEntry) // The audit log reports an error.
		handler.getDelegation(token).budget.ReserveN(time.Now(), min(bodySize+2*len(encoded), dailyDelegationBudget))
	}
}
