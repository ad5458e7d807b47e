package httpapi

import (
	"fmt"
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
		IsReset: status.IsRestoring && admin.IsResetGeneration(status.Epoch, status.Version), NewestWriteTime: status.NewestWriteTime,
		WriteIDFloor: status.WriteIDFloor,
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

// generationChange holds the parameters "generation" and "time", and the cluster time with which they were compared.
type generationChange struct {
	generation              wire.Generation
	clientTime, clusterTime wire.Timestamp
}

// serveGenerationChange calls serve, which must check query.problem. It needs the write role too, so that a restore
// that could not import fails before it has changed anything.
func (handler *publicHandler) serveGenerationChange(request *request, token wire.Token, query *queryParameters, serve func(generationChange) response) response {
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
	now := clusterTime.ToTime()
	generation := uint64(query.getPositiveInteger("generation", publicapi.MaxGeneration))
	if err := publicapi.ValidateGeneration(generation, now); err != nil {
		query.recordMalformed("%v", err)
	}
	clientTime := wire.Timestamp(query.getPositiveInteger("time", math.MaxInt64))
	if now.Sub(clientTime.ToTime()).Abs() > maxRestoreClockSkew {
		query.recordMalformed("time is %d, more than %v from the cluster's %d; correct the clock", clientTime, maxRestoreClockSkew, now.UnixMilli())
	}
	if query.problem == nil {
		detail := fmt.Sprintf("generation=%d shard_step=%.20s phase=%.20s", generation, query.values.Get("restore"), query.values.Get("phase"))
		if err := handler.auditRestore(request, token, detail); err != nil {
			return newProblemResponse(getAdminProblem(err))
		}
	}
	return serve(generationChange{generation: wire.Generation(generation), clientTime: clientTime, clusterTime: clusterTime})
}

// serveStartGeneration handles POST /v1/shards/generation.
func (handler *publicHandler) serveStartGeneration(request *request, token wire.Token, query *queryParameters) response {
	return handler.serveGenerationChange(request, token, query, func(change generationChange) response {
		shard, step := handler.getShardParameter(query), query.values.Get("restore")
		if step != "" && step != publicapi.RestoreStart && step != publicapi.RestoreFinish {
			query.recordMalformed("restore must be %s or %s", publicapi.RestoreStart, publicapi.RestoreFinish)
		}
		if query.problem != nil {
			return newProblemResponse(query.problem)
		}
		if err := handler.changeGeneration(token, shard, step, change); err != nil {
			return newProblemResponse(getAdminProblem(err))
		}
		return newJSONResponse(publicapi.GenerationResponse{Generation: new(uint64(change.generation)), IsRestoring: step == publicapi.RestoreStart})
	})
}

func (handler *publicHandler) changeGeneration(token wire.Token, shard wire.ShardID, step string, change generationChange) error {
	// A floor in the future would refuse every write until then, so it takes the earlier of two clocks.
	floors := api.Floors{Version: handler.node.genesis.GetGenerationStart(change.generation), WriteIDTime: min(change.clientTime, change.clusterTime)}
	switch step {
	case publicapi.RestoreStart:
		floors.RestoringGeneration = change.generation
	case publicapi.RestoreFinish:
		floors = api.Floors{RestoredGeneration: change.generation}
	}
	if problem := handler.checkGenerationChange(shard, floors); problem != nil {
		return problem
	}
	if step != publicapi.RestoreFinish {
		// The reset of a lost shard cannot read its counter, so the catalog must have the generation first.
		record, err := handler.node.updateRestoreRecord(token, func(record *wire.Restore) error {
			if step == publicapi.RestoreStart && (change.generation < record.Generation || change.generation == record.Generation && !record.RefusesWrites()) {
				return api.ErrRestoreEnded
			}
			record.RaiseGeneration(change.generation, change.clusterTime)
			return nil
		})
		if err != nil {
			return err
		}
		// A slow client clock must not keep an earlier write ID valid.
		if record.MaxGeneration == change.generation {
			floors.WriteIDTime = max(floors.WriteIDTime, min(record.RaisedAt, change.clusterTime))
		}
	}
	_, err := callWithTimeout(handler.node, func(operations api.Operations, done func(struct{}, error)) {
		operations.RaiseFloors(shard, floors, func(err error) { done(struct{}{}, err) })
	})
	return err
}
