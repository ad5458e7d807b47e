package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxBackupClockLag is how far the clock that set ResetRequest.BackupFinishedAt may be behind the cluster's.
const maxBackupClockLag = 5 * time.Minute

// maxUndecidedKeyBytes bounds ResetSource.UndecidedRanges, which every node receives with the descriptor.
const maxUndecidedKeyBytes = 32 << 10

// SalvagePage implements api.Operations.
func (n *Node) SalvagePage(request api.SalvageRequest, done func(api.SalvageResult, error)) {
	if request.Shard == wire.SystemShard || !n.directory.HasShard(request.Shard) {
		done(api.SalvageResult{}, api.ErrUnknownShard)
		return
	}
	n.maintainer.SalvagePage(request, func(result api.SalvageResult, err error) {
		if err != nil || !result.Salvage.HasResetSource {
			done(result, err)
			return
		}
		n.RefreshCatalog(func(err error) {
			result.UndecidedRanges = n.getUndecidedRanges(request.Shard)
			done(result, err)
		})
	})
}

// getUndecidedRanges returns those of the last reset of shard.
func (n *Node) getUndecidedRanges(shard wire.ShardID) []wire.KeyRange {
	if reset := n.directory.Catalog.FindReset(shard); reset != nil && reset.Source != nil {
		return reset.Source.UndecidedRanges
	}
	return nil
}

// listUndecidedRanges returns those of source, and those of an earlier reset whose restore is not complete.
func (n *Node) listUndecidedRanges(source *wire.ResetSource) []wire.KeyRange {
	shard := source.Group.Shard
	if isAwaitingSource(n.directory.GetDescriptor(shard)) || source.IsRestoring && source.Group.Epoch.GetGeneration() == source.Version.GetGeneration() {
		return slices.Concat(source.UndecidedRanges, n.getUndecidedRanges(shard))
	}
	return source.UndecidedRanges
}

// isAwaitingSource reports that the members of a reset group may still lack the state of its source.
func isAwaitingSource(descriptor *wire.Descriptor) bool {
	return descriptor.Source != nil && !descriptor.IsEstablished
}

// canInstallState reports that a member of reset has the state newest, or that its members ask a node that has it.
func canInstallState(reset *wire.Descriptor, newest *wire.ResetSource) bool {
	isAsked := func(node wire.NodeID) bool { return slices.Contains(reset.Source.Nodes, node) }
	return newest.Group == reset.Group || newest.Group == reset.Source.Group && reset.Source.HasCheckpoint(newest.Checkpoint) && slices.ContainsFunc(newest.Nodes, isAsked)
}

// hasReachedSeal reports that newest is the sealed state from which successor starts, or a later one.
func hasReachedSeal(successor *wire.Descriptor, newest *wire.ResetSource) bool {
	return !successor.IsReset() && (newest.Group == successor.Group || newest.Group == successor.Predecessor && newest.Checkpoint.Position.Index >= successor.Seal.Index)
}

// isOlderThanBackup reports that source may lack a write that the backup has.
func isOlderThanBackup(source *wire.ResetSource, request api.ResetRequest) bool {
	if request.BackupVersion == 0 && request.BackupFinishedAt != 0 {
		return source.DrawnAt < request.BackupFinishedAt.Add(maxBackupClockLag)
	}
	return source.Version < request.BackupVersion
}

// findResetSource passes done the state that a reset keeps, or nil if none is as new as the backup and the last restore
// that replaced all keys.
func (n *Node) findResetSource(request api.ResetRequest, done func(*wire.ResetSource, error)) {
	lost := n.directory.GetDescriptor(request.Shard)
	n.store.FindSurvivors(request.Shard, func(survivors tstore.Survivors) {
		source, hasMajority := survivors.Source, n.hasMajorityInRoster(lost.GetNodes())
		switch {
		case n.directory.GetDescriptor(request.Shard).Group != lost.Group:
			done(nil, api.ErrUnavailable)
		case hasMajority && (!n.mayLackState(lost) || source != nil && hasReachedSeal(lost, source)):
			done(nil, api.ErrMembersRemain)
		// A reset group with a majority is replaced only if it can never get its state.
		case hasMajority && source != nil && isAwaitingSource(lost) && canInstallState(lost, source):
			done(nil, api.ErrResetInProgress)
		case len(survivors.SilentNodes) > 0 && (hasMajority || request.RequiresAllSurvivors):
			done(nil, fmt.Errorf("%w: %v", api.ErrSurvivorsSilent, survivors.SilentNodes))
		case source == nil || source.Version < request.BackupVersion || source.PrecedesRestore(n.directory.Catalog.Restore.ReplacedGeneration):
			done(nil, nil)
		// Without a BackupVersion, the comparison of times can prove only that the state is newer.
		case isOlderThanBackup(source, request):
			done(nil, api.ErrBackupOrderUnknown)
		default:
			source.IsOutdated = source.PrecedesRestore(n.directory.Catalog.Restore.ImportedGeneration)
			source.UndecidedRanges = wire.MergeKeyRanges(n.listUndecidedRanges(source), maxUndecidedKeyBytes)
			done(source, nil)
		}
	})
}
