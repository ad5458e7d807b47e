package publichandler

import (
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// admitAttempt sets request.IsRepeat. It returns false for an early hedge of a read while peers are congested, because
// slow answers make every client hedge at once. See journal/hedge-storms.md.
func (handler *Handler) admitAttempt(request *listener.Request) bool {
	kind, _ := request.Headers.GetHeader(publicapi.AttemptHeader)
	if request.IsRepeat = len(kind) > 0; hedging.AttemptKind(kind) != hedging.EarlyHedge || !request.IsKeyRead() || request.IsRefused {
		return true
	}
	shedder := request.Connection.GetShedder()
	isCongested, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(bool, error)) {
		isCongested := operations.ShouldDeclineHedge()
		if isCongested {
			// This returns the slot of the request.
			updateShedder(shedder, operations)
		}
		done(isCongested, nil)
	})
	return err == nil && !isCongested
}
