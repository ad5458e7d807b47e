package httpapi

import (
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// admitAttempt sets request.isRepeat. It returns false for an early hedge of a read while peers are congested, because
// slow answers make every client hedge at once. See journal/hedge-storms.md.
func (handler *publicHandler) admitAttempt(request *request) bool {
	kind, _ := request.headers.getHeader(publicapi.AttemptHeader)
	if request.isRepeat = len(kind) > 0; hedging.AttemptKind(kind) != hedging.EarlyHedge || !request.isKeyRead() || request.isRefused {
		return true
	}
	shedder := &request.connection.table.shedder
	isCongested, err := callWithTimeout(handler.node, func(operations api.Operations, done func(bool, error)) {
		isCongested := operations.ShouldDeclineHedge()
		if isCongested {
			// This returns the slot of the request.
			updateShedder(shedder, operations)
		}
		done(isCongested, nil)
	})
	return err == nil && !isCongested
}
