package publichandler

import (
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// maxRestoreClockSkew bounds the difference between the clocks of a restoring client and of the cluster.
const maxRestoreClockSkew = 5 * time.Minute

// serveGeneration handles GET /v1/shards/generation.
func (handler *Handler) serveGeneration(_ *listener.Request, _ wire.Token, query *queryParameters) listener.Response {
	shard := handler.getShardParameter(query)
	if query.problem != nil {
		return listener.NewProblemResponse(query.problem)
	}
	current, err := handler.getGeneration(shard)
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	return listener.NewJSONResponse(current)
}

func (handler *Handler) getGeneration(shard wire.ShardID) (publicapi.GenerationResponse, error) {
	status, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	return publicapi.GenerationResponse{
		Generation: new(uint64(status.Version.GetGeneration())), IsRestoring: status.IsRestoring,
		IsReset: status.IsRestoring && admin.IsResetGeneration(status.Epoch, status.Version), NewestWriteTime: status.NewestWriteTime,
		WriteIDFloor: status.WriteIDFloor, Version: uint64(status.Version),
	}, err
}

// checkGenerationChange leaves a reset shard to the administration API, which fences its old group before it opens it.
// finishedGeneration is zero for the start of a restore.
func (handler *Handler) checkGenerationChange(shard wire.ShardID, finishedGeneration wire.Generation) *publicapi.Problem {
	switch current, err := handler.getGeneration(shard); {
	case err != nil:
		return nodeaccess.GetProblem(err)
	case current.IsReset:
		return publicapi.ErrPreconditionFailed.WithDetail("shard %d is being restored alone", shard)
	case finishedGeneration != 0 && uint64(finishedGeneration) != *current.Generation:
		return nodeaccess.GetProblem(api.ErrRestoreEnded)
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
func (handler *Handler) serveGenerationChange(request *listener.Request, token wire.Token, query *queryParameters, serve func(generationChange) listener.Response) listener.Response {
	if problem := admin.CheckRestoreToken(token); problem != nil {
		return listener.NewProblemResponse(problem)
	}
	if request.IsBodyWithheld {
		return listener.Response{Status: http.StatusContinue}
	}
	if _, problem := request.ReadBody(maxIgnoredBodySize); problem != nil {
		return listener.NewProblemResponse(problem)
	}
	// A client can withhold the body until after its revocation.
	if err := handler.node.ConfirmToken(token, api.SourceSystemShard); err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	clusterTime, err := nodeaccess.CallWithTimeout(handler.node, api.Operations.MeasureClusterTime)
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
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
			return listener.NewProblemResponse(nodeaccess.ToProblem(err))
		}
	}
	return serve(generationChange{generation: wire.Generation(generation), clientTime: clientTime, clusterTime: clusterTime})
}

// serveStartGeneration handles POST /v1/shards/generation.
func (handler *Handler) serveStartGeneration(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	return handler.serveGenerationChange(request, token, query, func(change generationChange) listener.Response {
		shard, step := handler.getShardParameter(query), query.values.Get("restore")
		if step != "" && step != publicapi.RestoreStart && step != publicapi.RestoreFinish {
			query.recordMalformed("restore must be %s or %s", publicapi.RestoreStart, publicapi.RestoreFinish)
		}
		if query.problem != nil {
			return listener.NewProblemResponse(query.problem)
		}
		if err := handler.changeGeneration(token, shard, step, change); err != nil {
			return listener.NewProblemResponse(nodeaccess.ToProblem(err))
		}
		return listener.NewJSONResponse(publicapi.GenerationResponse{Generation: new(uint64(change.generation)), IsRestoring: step == publicapi.RestoreStart})
	})
}

func (handler *Handler) changeGeneration(token wire.Token, shard wire.ShardID, step string, change generationChange) error {
	if step == publicapi.RestoreFinish {
		if problem := handler.checkGenerationChange(shard, change.generation); problem != nil {
			return problem
		}
		return handler.updateMetadata(shard, &wire.RestoreEnd{RestoredGeneration: change.generation})
	}
	if problem := handler.checkGenerationChange(shard, 0); problem != nil {
		return problem
	}
	// A floor in the future would refuse every write until then, so it takes the earlier of two clocks.
	start := &wire.RestoreStart{Version: handler.node.Genesis.GetGenerationStart(change.generation), WriteIDTime: min(change.clientTime, change.clusterTime)}
	if step == publicapi.RestoreStart {
		start.RestoringGeneration = change.generation
	}
	// The reset of a lost shard cannot read its counter, so the catalog must have the generation first.
	record, err := handler.updateRestoreRecord(token, func(record *wire.Restore) error {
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
		start.WriteIDTime = max(start.WriteIDTime, min(record.RaisedAt, change.clusterTime))
	}
	return handler.updateMetadata(shard, start)
}

func (handler *Handler) updateMetadata(shard wire.ShardID, update wire.MetadataUpdate) error {
	_, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(struct{}, error)) {
		operations.UpdateMetadata(shard, update, func(err error) { done(struct{}{}, err) })
	})
	return err
}
