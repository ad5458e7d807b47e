package publichandler

import (
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// serveLossCheck handles GET /v1/shards/salvage.
func (handler *Handler) serveLossCheck(_ *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	if token.Prefix != "" {
		return listener.NewProblemResponse(publicapi.ErrForbidden.WithDetail("the token must have no key prefix"))
	}
	if err := handler.node.ConfirmToken(token, api.SourceSystemShard); err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	return handler.salvagePage(query, 0)
}

// serveSalvage handles POST /v1/shards/salvage.
func (handler *Handler) serveSalvage(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	return handler.serveGenerationChange(request, token, query, func(change generationChange) listener.Response {
		return handler.salvagePage(query, change.generation)
	})
}

func (handler *Handler) salvagePage(query *queryParameters, generation wire.Generation) listener.Response {
	step := api.SalvageRequest{Shard: handler.getShardParameter(query), Start: query.getKey("start"), RestoreGeneration: generation}
	if query.problem != nil {
		return listener.NewProblemResponse(query.problem)
	}
	result, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.SalvageResult, error)) {
		operations.SalvagePage(step, done)
	})
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	salvage := &publicapi.Salvage{
		KeepsRecords: result.Salvage.KeepsRecords, LostRanges: publicapi.DescribeKeyRanges(result.Salvage.LostRanges),
		UndecidedCount: result.Salvage.UndecidedCount, UndecidedRanges: publicapi.DescribeKeyRanges(result.UndecidedRanges),
		SourceVersion: new(uint64(result.SourceVersion)),
	}
	return listener.NewJSONResponse(publicapi.SalvageResponse{NextStart: []byte(result.NextStart), IsComplete: result.IsComplete, Salvage: salvage})
}
