package httpapi

import (
	"math"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// maxRestoreClockSkew bounds the difference between the clocks of a restoring client and of the cluster.
const maxRestoreClockSkew = 5 * time.Minute

// serveGeneration handles GET /v1/shards/generation.
func (handler *publicHandler) serveGeneration(_ *request, _ wire.Token, query *queryParameters) response {
	shard := handler.getShardParameter(query)
	if query.problem != nil {
		return newProblemResponse(query.problem)
	}
	status, err := callWithTimeout(handler.node, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(publicapi.GenerationResponse{Generation: new(uint64(status.Version) >> publicapi.GenerationShift)})
}

// serveStartGeneration handles POST /v1/shards/generation. It needs the write role too, so that a restore
// that could not import fails before it has changed anything.
func (handler *publicHandler) serveStartGeneration(request *request, token wire.Token, query *queryParameters) response {
	if problem := admin.CheckRestoreToken(token); problem != nil {
		return newProblemResponse(problem)
	}
	if request.isBodyWithheld {
		return response{status: http.StatusContinue}
	}
	if _, problem := request.readBody(maxIgnoredBodySize); problem != nil {
		return newProblemResponse(problem)
	}
	clusterTime, err := callWithTimeout(handler.node, api.Operations.MeasureClusterTime)
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	shard, now := handler.getShardParameter(query), clusterTime.ToTime()
	generation := uint64(query.getPositiveInteger("generation", publicapi.MaxGeneration))
	if err := publicapi.ValidateGeneration(generation, now); err != nil {
		query.recordMalformed("%v", err)
	}
	clientTime := wire.Timestamp(query.getPositiveInteger("time", math.MaxInt64))
	if now.Sub(clientTime.ToTime()).Abs() > maxRestoreClockSkew {
		query.recordMalformed("time is %d, more than %v from the cluster's %d; correct the clock", clientTime, maxRestoreClockSkew, now.UnixMilli())
	}
	if query.problem != nil {
		return newProblemResponse(query.problem)
	}
	// A floor in the future would refuse every write until then, so it takes the earlier of two clocks.
	floors := api.Floors{Version: handler.node.genesis.GetGenerationStart(wire.Generation(generation)), WriteIDTime: min(clientTime, clusterTime)}
	_, err = callWithTimeout(handler.node, func(operations api.Operations, done func(struct{}, error)) {
		operations.RaiseFloors(shard, floors, func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(publicapi.GenerationResponse{Generation: &generation})
}
