package restore

import (
	"errors"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxUndecidedKeyBytes bounds ResetSource.UndecidedRanges, which every node receives with the descriptor.
const maxUndecidedKeyBytes = 32 << 10

// errLaterGroup means that the survivors know a later group, which checkReset has not seen.
var errLaterGroup = errors.New("the shard has a later group than the one that was checked")

// isAwaitingSource reports that the members of a reset group may still lack the state of its source.
func isAwaitingSource(descriptor *wire.Descriptor) bool {
	return descriptor.Source != nil && !descriptor.IsEstablished
}

// selectAwaitedNodes returns the silentNodes without whose states a reset must not start.
func selectAwaitedNodes(catalog *directory.Catalog, silentNodes, waivedNodes []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(silentNodes, func(node wire.NodeID) bool { return slices.Contains(waivedNodes, node) || !catalog.HasJoined(node) })
}

// getUndecidedRanges returns those of the last reset of shard.
func getUndecidedRanges(catalog *directory.Catalog, shard wire.ShardID) []wire.KeyRange {
	if reset := catalog.FindReset(shard); reset != nil && reset.Source != nil {
		return reset.Source.UndecidedRanges
	}
	return nil
}

// listUndecidedRanges returns those of source, and those of an earlier reset whose restore is not complete.
func listUndecidedRanges(shards *directory.Directory, source *wire.ResetSource) []wire.KeyRange {
	shard := source.Group.Shard
	isRestoringReset := source.IsRestoring && source.Group.Epoch.GetGeneration() == source.Version.GetGeneration()
	if isRestoringReset || isAwaitingSource(shards.GetDescriptor(shard)) {
		return slices.Concat(source.UndecidedRanges, getUndecidedRanges(shards.Catalog, shard))
	}
	return source.UndecidedRanges
}

// canInstallState reports that a member of reset has the state newest, or that its members ask a node that has it.
func canInstallState(reset *wire.Descriptor, newest *wire.ResetSource) bool {
	isSource := newest.Group == reset.Source.Group && reset.Source.HasCheckpoint(newest.Checkpoint)
	isAsked := slices.ContainsFunc(newest.Nodes, func(node wire.NodeID) bool { return slices.Contains(reset.Source.Nodes, node) })
	return newest.Group == reset.Group || isSource && isAsked
}

// hasReachedSeal reports that newest, which may be nil, is the sealed state from which successor starts, or a later one.
func hasReachedSeal(successor *wire.Descriptor, newest *wire.ResetSource) bool {
	if newest == nil || successor.IsReset() {
		return false
	}
	isSealedPredecessor := newest.Group == successor.Predecessor && newest.Checkpoint.Position.Index >= successor.Seal.Index
	return isSealedPredecessor || newest.Group == successor.Group
}

// isSuperseded reports that source, which may be nil, precedes backupVersion or a restore that replaced
// all keys. Keeping its records would undo those.
func isSuperseded(source *wire.ResetSource, backupVersion wire.Version, catalog *directory.Catalog) bool {
	return source == nil || source.Version < backupVersion || source.PrecedesRestore(catalog.Restore.ReplacedGeneration)
}

// findSource passes done the state that a reset keeps, or nil if the backup or the last restore that replaced all keys
// supersedes every state.
func (r *Resetter) findSource(request api.ResetRequest, done func(*wire.ResetSource, error)) {
	lost := r.directory.GetDescriptor(request.Shard)
	r.store.FindSurvivors(request.Shard, nil, func(survivors tstore.Survivors) {
		source, hasMajority := survivors.Source, r.hasMajorityInRoster(lost.GetNodes())
		isInstallingSource := source != nil && isAwaitingSource(lost) && canInstallState(lost, source)
		awaitedNodes := selectAwaitedNodes(r.directory.Catalog, survivors.SilentNodes, request.WaivedNodes)
		switch {
		case r.directory.GetDescriptor(request.Shard).Group != lost.Group:
			done(nil, errLaterGroup)
		// A group with a majority is replaced only if it can never get its state.
		case hasMajority && (!r.mayLackState(lost) || hasReachedSeal(lost, source)):
			done(nil, api.ErrMembersRemain)
		case hasMajority && isInstallingSource:
			done(nil, api.ErrResetInProgress)
		// A silent node may have that state, or a newer one than source.
		case len(awaitedNodes) > 0:
			done(nil, &api.SilentSurvivorsError{Nodes: awaitedNodes})
		case isSuperseded(source, request.BackupVersion, r.directory.Catalog):
			done(nil, nil)
		case source.Version < request.BackupEndVersion:
			done(nil, api.ErrBackupOrderUnknown)
		default:
			source.IsOutdated = source.PrecedesRestore(r.directory.Catalog.Restore.ImportedGeneration)
			source.UndecidedRanges = wire.MergeKeyRanges(listUndecidedRanges(r.directory, source), maxUndecidedKeyBytes)
			done(source, nil)
		}
	})
}
