package core

import (
	"cmp"
	"errors"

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
		case request.Command.Parts.Count > 1:
			n.updatePartRun(request, done)
		default:
			n.maintainer.UpdateImportRun(request, done)
		}
	})
}

// completePartRun changes no shard while any must wait for another part. A part that gives up waiting is repeated, and
// would be a new import in each shard that had counted it as complete.
func (n *Node) completePartRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	check := request
	check.Command.Action, check.Shards = wire.ImportCheckSkips, nil
	for shard := range n.directory.GetShardCount() {
		check.Shards = append(check.Shards, wire.ShardID(shard+1))
	}
	n.maintainer.UpdateImportRun(check, func(result api.ImportRunResult, err error) {
		if err != nil {
			done(result, err)
		} else {
			n.updatePartRun(request, done)
		}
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
	systemRequest := request
	systemRequest.Shards = []wire.ShardID{wire.SystemShard}
	n.maintainer.UpdateImportRun(systemRequest, func(result api.ImportRunResult, err error) {
		switch {
		// Only the data shards have a run of format 3.
		case errors.Is(err, api.ErrImportEnded), errors.Is(err, api.ErrWriteIDExpired):
			updateDataShards(nil)
		case err != nil:
			updateDataShards(err)
		default:
			request.StartCatalogVersion = result.StartVersions[wire.SystemShard]
			n.RefreshCatalog(updateDataShards)
		}
	})
}
