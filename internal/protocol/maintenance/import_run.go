package maintenance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Authorizer checks the requests of an Importer. A coordinator implements it.
type Authorizer interface {
	CheckWriteIDs(ids ...wire.WriteID) error
	AuthorizeKeys(hash wire.Digest, keys []string, createsOnly, isRestore bool, done func(wire.Version, error))
	RefreshCatalog(done func(error))
}

// Importer implements the import methods of api.Operations.
type Importer struct {
	Maintainer *Maintainer
	Authorizer Authorizer
	// CheckRestore fails while a restore of all shards refuses writes.
	CheckRestore func(done func(error))
	// RecordWriteIDLead succeeds once any later reset of a shard will expire ids.
	RecordWriteIDLead func(ids []wire.WriteID, done func(error))
}

// UpdateImportRun implements api.Operations.
func (i *Importer) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	if i.Maintainer.endpoint.GetActiveFormat() < wire.SafetyFormat {
		// Only a renewal is a client's own announcement, which must fail rather than be lost.
		request.Command.Scope, request.Command.WritesKeys = "", request.Command.WritesKeys && request.Command.Action == wire.ImportRenew
	}
	if wire.GetRequiredFormat(&request.Command) > i.Maintainer.endpoint.GetActiveFormat() {
		done(api.ImportRunResult{}, api.ErrUnavailable)
		return
	}
	i.RecordWriteIDLead(append([]wire.WriteID{request.Command.ID}, request.Command.PreviousIDs...), func(err error) {
		if err != nil {
			done(api.ImportRunResult{}, err)
		} else {
			i.Maintainer.commitImportCommand(request, done)
		}
	})
}

// commitImportCommand continues after one shard's error, so that a run ends wherever that is possible.
func (m *Maintainer) commitImportCommand(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	total := api.ImportRunResult{StartVersions: map[wire.ShardID]wire.Version{}}
	var failure, refusal error
	rpc.RunParallel(len(request.Shards), importParallelism, func(position int, done func(error)) {
		shard, command := request.Shards[position], wire.Command{Body: &request.Command, Token: wire.GetTokenTag(request.TokenHash)}
		m.groups.Propose(shard, wire.ClassMaintenance, command, m.newOperation(shard).Deadline, func(result wire.Result, err error) {
			if err = cmp.Or(err, getImportError(shard, result.Status)); errors.Is(err, api.ErrImportRefused) {
				refusal = cmp.Or(refusal, err)
			} else {
				failure = cmp.Or(failure, err)
			}
			if result.Version != 0 {
				total.StartVersions[shard] = result.Version
			}
			if result.ImportCounts != nil {
				total.Counts = total.Counts.Add(*result.ImportCounts)
			}
			done(nil)
		})
	}, func(error) {
		// A refusal is final, so it must not hide a shard that needs the command again.
		done(total, cmp.Or(failure, refusal))
	})
}

// ListOpenImports implements api.Operations.
func (i *Importer) ListOpenImports(shards []wire.ShardID, done func([]api.OpenImport, error)) {
	m, imports := i.Maintainer, map[wire.WriteID]api.OpenImport{}
	format := m.endpoint.GetActiveFormat()
	rpc.RunParallel(len(shards), importParallelism, func(position int, done func(error)) {
		shard, request := shards[position], wire.ViewRequest{ListsImports: true, AfterVersion: math.MaxUint64}
		request.ListsFinishedJobs = format >= wire.SafetyFormat
		m.groups.RequestView(shard, request, m.newOperation(shard).Deadline, func(view *wire.View, err error) {
			if err != nil {
				done(err)
				return
			}
			for _, open := range view.Imports {
				imports[open.Run.ID] = addImportView(imports[open.Run.ID], shard, open)
			}
			done(nil)
		})
	}, func(err error) {
		// A node that has missed a finalization learns of it from the members, after it has asked for no finished jobs.
		if m.endpoint.GetActiveFormat() != format {
			i.ListOpenImports(shards, done)
			return
		}
		done(slices.SortedFunc(maps.Values(imports), func(first, second api.OpenImport) int { return bytes.Compare(first.ID[:], second.ID[:]) }), err)
	})
}

// addImportView adds to total what shard knows of the same run.
func addImportView(total api.OpenImport, shard wire.ShardID, view wire.ImportView) api.OpenImport {
	run := view.Run
	total.ID, total.Token, total.Counts, total.Fence = run.ID, run.Token, total.Counts.Add(run.Counts), max(total.Fence, run.MinFence)
	total.Scope, total.LaterChanges = cmp.Or(total.Scope, run.Scope), total.LaterChanges|run.LaterChanges
	if total.IsFinished = total.IsFinished || view.IsFinished; !view.IsFinished {
		total.ShardCount++
	}
	if view.Status != wire.StatusImportEnded {
		total.Refusal = cmp.Or(total.Refusal, getImportError(shard, view.Status))
	}
	if run.Job > total.Job {
		total.Job, total.JobShardCount = run.Job, 0
	}
	if run.Job != "" && run.Job == total.Job {
		total.JobShardCount++
	}
	if run.OverlappingRun != (wire.WriteID{}) && !slices.Contains(total.OverlappingRuns, run.OverlappingRun) {
		total.OverlappingRuns = append(total.OverlappingRuns, run.OverlappingRun)
	}
	return total
}

var importErrors = map[wire.Status]error{
	wire.StatusImportUnknown:   api.ErrImportUnknown,
	wire.StatusImportEnded:     api.ErrImportEnded,
	wire.StatusImportSuspended: api.ErrImportSuspended,
	wire.StatusImportOutdated:  api.ErrImportOutdated,
	wire.StatusImportReverted:  api.ErrImportReverted,
	wire.StatusImportLimit:     api.ErrImportLimit,
	wire.StatusCancelled:       api.ErrWriteCancelled,
	wire.StatusIDExpired:       api.ErrWriteIDExpired,
	wire.StatusFull:            api.ErrShardFull,
	wire.StatusRestoring:       api.ErrRestoring,
}

func getImportError(shard wire.ShardID, status wire.Status) error {
	if status == wire.StatusApplied {
		return nil
	}
	return fmt.Errorf("shard %d: %w", shard, cmp.Or(importErrors[status], api.ErrUnavailable))
}
