package httpapi

import (
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// serveLossCheck handles GET /v1/shards/salvage.
func (handler *publicHandler) serveLossCheck(_ *request, token wire.Token, query *queryParameters) response {
	if token.Prefix != "" {
		return newProblemResponse(publicapi.ErrForbidden.WithDetail("the token must have no key prefix"))
	}
	if err := handler.node.confirmToken(token, api.SourceSystemShard); err != nil {
		return newProblemResponse(getProblem(err))
	}
	return handler.salvagePage(query, 0)
}

// serveSalvage handles POST /v1/shards/salvage.
func (handler *publicHandler) serveSalvage(request *request, token wire.Token, query *queryParameters) response {
	return handler.serveGenerationChange(request, token, query, func(change generationChange) response {
		return handler.salvagePage(query, change.generation)
	})
}

func (handler *publicHandler) salvagePage(query *queryParameters, generation wire.Generation) response {
	step := api.SalvageRequest{Shard: handler.getShardParameter(query), Start: query.getKey("start"), RestoreGeneration: generation}
	if query.problem != nil {
		return newProblemResponse(query.problem)
	}
	result, err := callWithTimeout(handler.node, func(operations api.Operations, done func(api.SalvageResult, error)) {
		operations.SalvagePage(step, done)
	})
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	salvage := &publicapi.Salvage{
		KeepsRecords: result.Salvage.KeepsRecords, LostRanges: publicapi.DescribeKeyRanges(result.Salvage.LostRanges),
		UndecidedCount: result.Salvage.UndecidedCount, UndecidedRanges: publicapi.DescribeKeyRanges(result.UndecidedRanges),
	}
	return newJSONResponse(publicapi.SalvageResponse{NextStart: []byte(result.NextStart), IsComplete: result.IsComplete, Salvage: salvage})
}
