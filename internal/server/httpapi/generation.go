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
	current, err := handler.getGeneration(shard)
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(current)
}

func (handler *publicHandler) getGeneration(shard wire.ShardID) (publicapi.GenerationResponse, error) {
	status, err := callWithTimeout(handler.node, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	return publicapi.GenerationResponse{
		Generation: new(uint64(status.Version.GetGeneration())), IsRestoring: status.IsRestoring,
		IsReset: status.IsRestoring && admin.IsResetGeneration(status.Epoch, status.Version),
	}, err
}

// checkGenerationChange leaves a reset shard to the administration API, which fences its old group before it opens it.
func (handler *publicHandler) checkGenerationChange(shard wire.ShardID, floors api.Floors) *publicapi.Problem {
	switch current, err := handler.getGeneration(shard); {
	case err != nil:
		return getProblem(err)
	case current.IsReset:
		return publicapi.ErrPreconditionFailed.WithDetail("shard %d is being restored alone", shard)
	case floors.RestoredGeneration != 0 && uint64(floors.RestoredGeneration) != *current.Generation:
		return getProblem(api.ErrRestoreEnded)
	}
	return nil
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
	// A client can withhold the body until after its revocation.
	if err := handler.node.confirmToken(token, api.SourceSystemShard); err != nil {
		return newProblemResponse(getProblem(err))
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
	switch query.values.Get("restore") {
	case "":
	case publicapi.RestoreStart:
		floors.RestoringGeneration = wire.Generation(generation)
	case publicapi.RestoreFinish:
		floors = api.Floors{RestoredGeneration: wire.Generation(generation)}
	default:
		return newProblemResponse(publicapi.ErrMalformedRequest.WithDetail("restore must be %s or %s", publicapi.RestoreStart, publicapi.RestoreFinish))
	}
	if problem := handler.checkGenerationChange(shard, floors); problem != nil {
		return newProblemResponse(problem)
	}
	_, err = callWithTimeout(handler.node, func(operations api.Operations, done func(struct{}, error)) {
		operations.RaiseFloors(shard, floors, func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(publicapi.GenerationResponse{Generation: &generation, IsRestoring: floors.RestoringGeneration != 0})
}
