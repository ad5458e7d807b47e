package publichandler

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

func (handler *Handler) updateRestoreRecord(token wire.Token, change func(*wire.Restore) error) (wire.Restore, error) {
	ctx, cancel := context.WithTimeout(handler.node.Lifetime, listener.BackendTimeout)
	defer cancel()
	service := admin.Service{Backend: handler.node.Backend}
	return service.UpdateRestoreRecord(ctx, token, change)
}

func describeRestoreRun(record wire.Restore) publicapi.RestoreRun {
	return publicapi.RestoreRun{Generation: uint64(record.Generation), ID: record.RunID, Job: record.Job, Phase: record.Phase}
}

func newRestoreResponse(record wire.Restore, clusterTime wire.Timestamp, isDiskFull, areHoldersUnavailable bool, err error) listener.Response {
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.ToProblem(err))
	}
	return listener.NewJSONResponse(publicapi.RestoreResponse{
		Run: describeRestoreRun(record), ReplacedRuns: record.ReplacedRuns,
		MaxGeneration: uint64(record.MaxGeneration), ClusterTime: clusterTime, IsDiskFull: isDiskFull, AreHoldersUnavailable: areHoldersUnavailable,
	})
}

// serveRestoreRun handles GET /v1/restore.
func (handler *Handler) serveRestoreRun(*listener.Request, wire.Token, *queryParameters) listener.Response {
	clusterTime, err := nodeaccess.CallWithTimeout(handler.node, api.Operations.MeasureClusterTime)
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.ToProblem(err))
	}
	isDiskFull, probeErr := nodeaccess.CallWithTimeout(handler.node, api.Operations.ProbeDiskSpace) // Aborting a restore must work without holders.
	catalog, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	return newRestoreResponse(catalog.Restore, clusterTime, isDiskFull, probeErr != nil, cmp.Or(err, admin.CheckRestoreAllowed(catalog.Succession)))
}

// serveUpdateRestoreRun handles POST /v1/restore. A delayed or repeated request never takes a run back.
func (handler *Handler) serveUpdateRestoreRun(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	return handler.serveGenerationChange(request, token, query, func(change generationChange) listener.Response {
		runID, job, deletesExtraKeys := query.values.Get("id"), query.values.Get("job"), query.getBoolean("delete_extra_keys")
		phase := wire.RestorePhase(query.getPositiveInteger("phase", int64(wire.RestoreEnded)))
		if runID == "" || max(len(runID), len(job)) > publicapi.MaxRestoreIDSize {
			query.recordMalformed("id must not be empty, and id and job must have at most %d bytes", publicapi.MaxRestoreIDSize)
		}
		sourceIDs, err := publicapi.ParseClusterIDs(strings.Fields(query.values.Get("source")))
		if err != nil {
			query.recordMalformed("invalid source: %v", err)
		}
		sourceChangeCount, err := strconv.ParseUint(cmp.Or(query.values.Get("source_change_count"), "0"), 10, 64)
		if err != nil {
			query.recordMalformed("source_change_count must be an unsigned integer of 64 bits")
		}
		if query.problem != nil {
			return listener.NewProblemResponse(query.problem)
		}
		record, err := handler.updateRestoreRecord(token, func(record *wire.Restore) error {
			switch {
			case change.generation > record.MaxGeneration && query.values.Get("previous") == describeRestoreRun(*record).GetRevision():
				record.Generation, record.RunID, record.Job, record.Phase = change.generation, runID, job, phase
				record.SourceIDs, record.SourceChangeCount = strings.Join(sourceIDs, " "), 0
				record.RaiseGeneration(change.generation, change.clusterTime)
			case change.generation == record.Generation && runID == record.RunID && (record.Phase != wire.RestoreEnded || phase == wire.RestoreEnded):
				if record.Phase < wire.RestoreOpening && phase == wire.RestoreOpening {
					record.SourceChangeCount = wire.ChangeCount(sourceChangeCount)
				}
				record.AdvancePhase(phase, deletesExtraKeys)
			default:
				return publicapi.ErrPreconditionFailed.WithDetail("the restore in generation %d has ended, or another restore has started or advanced", change.generation)
			}
			return nil
		})
		return newRestoreResponse(record, change.clusterTime, false, false, err)
	})
}
