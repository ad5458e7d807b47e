package core

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// SalvagePage implements api.Operations.
func (n *Node) SalvagePage(request api.SalvageRequest, done func(api.SalvageResult, error)) {
	if request.Shard == wire.SystemShard || !n.directory.HasShard(request.Shard) {
		done(api.SalvageResult{}, api.ErrUnknownShard)
		return
	}
	n.maintainer.SalvagePage(request, done)
}

// isAwaitingSource reports that the members of a reset group may still lack the state of its source.
func isAwaitingSource(descriptor *wire.Descriptor) bool {
	return descriptor.Source != nil && !descriptor.IsEstablished
}

// findResetSource passes done the state that a reset keeps, or nil if none is as new as the backup.
func (n *Node) findResetSource(request api.ResetRequest, done func(*wire.ResetSource, error)) {
	lost := n.directory.GetDescriptor(request.Shard)
	n.store.FindSurvivors(request.Shard, func(survivors tstore.Survivors) {
		source, hasMajority := survivors.Source, n.hasMajorityInRoster(request.Shard)
		switch {
		case n.directory.GetDescriptor(request.Shard).Group != lost.Group:
			done(nil, api.ErrUnavailable)
		case hasMajority && !isAwaitingSource(lost):
			done(nil, api.ErrMembersRemain)
		// A reset group with a majority is replaced only if it can never get its state.
		case hasMajority && source != nil && (source.Group == lost.Group || source.Checkpoint == lost.Source.Checkpoint):
			done(nil, api.ErrResetInProgress)
		case len(survivors.SilentNodes) > 0 && (hasMajority || request.RequiresAllSurvivors):
			done(nil, fmt.Errorf("%w: %v", api.ErrSurvivorsSilent, survivors.SilentNodes))
		case source != nil && source.Version < request.BackupVersion:
			done(nil, nil)
		default:
			done(source, nil)
		}
	})
}
