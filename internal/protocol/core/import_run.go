package core

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// UpdateImportRun implements api.Operations.
func (n *Node) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	n.recordWriteIDLead(append([]wire.WriteID{request.Command.Run.ID}, request.Command.PreviousIDs...), func(err error) {
		switch {
		case err != nil:
			done(api.ImportRunResult{}, err)
		case request.Command.Parts.Count > 1 && request.Command.Action == wire.ImportComplete:
			n.completePartRun(request, done)
		case request.Command.Parts.Count > 1 && request.Command.Action == wire.ImportPrepare:
			n.updateAllShards(request, wire.ImportPrepare, done)
		case request.Command.Parts.Count > 1:
			n.updatePartRun(request, done)
		default:
			n.maintainer.UpdateImportRun(request, done)
		}
	})
}

// completePartRun completes a part only once every shard has prepared it. The system shard is last, after the request
// with the last data shard, so that it refuses new parts for as long as only some shards have ended the import.
func (n *Node) completePartRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	completeShards := func(err error) {
		if err != nil {
			done(api.ImportRunResult{}, err)
			return
		}
		n.maintainer.UpdateImportRun(request, func(result api.ImportRunResult, err error) {
			if err != nil || !slices.Contains(request.Shards, wire.ShardID(n.directory.GetShardCount())) {
				done(result, err)
				return
			}
			n.updateSystemRun(request, func(_ api.ImportRunResult, err error) { done(result, err) })
		})
	}
	n.updateAllShards(request, wire.ImportPrepare, func(result api.ImportRunResult, err error) {
		if err != nil {
			done(api.ImportRunResult{}, err)
			return
		}
		request.StartCatalogVersion = result.StartCatalogVersion
		n.RefreshCatalog(completeShards)
	})
}

// updateAllShards commits action in every data shard and, if all accept it, in the system shard.
func (n *Node) updateAllShards(request api.ImportRunRequest, action wire.ImportAction, done func(api.ImportRunResult, error)) {
	request.Command.Action, request.Shards = action, nil
	for shard := range n.directory.GetShardCount() {
		request.Shards = append(request.Shards, wire.ShardID(shard+1))
	}
	n.maintainer.UpdateImportRun(request, func(result api.ImportRunResult, err error) {
		if err != nil {
			done(result, err)
			return
		}
		n.updateSystemRun(request, func(systemResult api.ImportRunResult, err error) {
			result.StartCatalogVersion = systemResult.StartCatalogVersion
			done(result, err)
		})
	})
}

func (n *Node) updateSystemRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	request.Shards, request.Command.RefusesPrepared = []wire.ShardID{wire.SystemShard}, true
	n.maintainer.UpdateImportRun(request, done)
}

// openAfterPreparedImport handles a part that the system shard has refused because all parts of its import are prepared.
func (n *Node) openAfterPreparedImport(request api.ImportRunRequest, importID uint64, done func(api.ImportRunResult, error)) {
	if request.Command.ReimportID == 0 || request.Command.ReimportID != importID {
		done(api.ImportRunResult{}, api.PreparedImportError{ImportID: importID})
		return
	}
	n.updateAllShards(request, wire.ImportEndPrepared, func(_ api.ImportRunResult, err error) {
		if err != nil {
			done(api.ImportRunResult{}, err)
			return
		}
		request.Command.ReimportID = 0
		n.updatePartRun(request, done)
	})
}

// updatePartRun commits the command in the system shard first. A reset shard has no record of a divided import, but
// the import's start version in the system shard tells whether it preceded that reset.
func (n *Node) updatePartRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	updateDataShards := func(systemError error) {
		if systemError != nil && request.Command.Action == wire.ImportOpen {
			done(api.ImportRunResult{}, systemError)
			return
		}
		n.maintainer.UpdateImportRun(request, func(result api.ImportRunResult, err error) { done(result, cmp.Or(systemError, err)) })
	}
	n.updateSystemRun(request, func(result api.ImportRunResult, err error) {
		switch {
		// The system shard has abandoned the run, because an abort would add it to a prepared import.
		case errors.Is(err, api.ErrImportUnconfirmed) && request.Command.Action == wire.ImportAbort:
			request.Command.Action, request.StartCatalogVersion = wire.ImportAbandon, result.StartCatalogVersion
			n.RefreshCatalog(updateDataShards)
		case errors.Is(err, api.ErrImportUnconfirmed):
			n.openAfterPreparedImport(request, uint64(result.StartVersions[wire.SystemShard]), done)
		// Only the data shards have a run of format 3.
		case errors.Is(err, api.ErrImportEnded), errors.Is(err, api.ErrWriteIDExpired):
			updateDataShards(nil)
		case err != nil:
			updateDataShards(err)
		default:
			request.StartCatalogVersion = result.StartCatalogVersion
			if request.Command.Action == wire.ImportOpen && request.Command.Parts.InputDigest != 0 {
				request.AssumedCatalogVersion = result.StartVersions[wire.SystemShard]
			}
			n.RefreshCatalog(updateDataShards)
		}
	})
}
