package adminhandler

import (
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// serveStopCheck handles POST /v1/nodes/check-stop. An unavailable system shard is a negative verdict, and no error.
func (handler *Handler) serveStopCheck(request *listener.Request, token wire.Token) listener.Response {
	check, _, problem := readAction[adminapi.StopCheck](request, token)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	// The check costs a request to every node, which a revoked token must not cause.
	if _, err := handler.confirmReader(token); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	verdict, err := handler.service.CheckStop(ctx, token, check)
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	isConfirmed, err := handler.node.TryConfirmToken(token, api.SourceSystemShard)
	if !isConfirmed {
		verdict = adminapi.StopVerdict{Obstacle: "shard 0 is unavailable"}
	}
	return nodeaccess.NewResultResponse(verdict, err)
}
