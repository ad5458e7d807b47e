package core

import (
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/lease"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// resetRunSuffix ends the ID of a restore of all shards that a reset has stopped.
const resetRunSuffix = "-reset"

// ResetShard implements api.Operations. The commit is conditional on the catalog that was checked, which
// has every earlier reset, so no two groups ever share an epoch.
func (n *Node) ResetShard(request api.ResetRequest, done func(wire.Generation, error)) {
	// The time of the reset becomes the shard's write ID floor, which never decreases.
	n.MeasureClusterTime(func(_ wire.Timestamp, err error) {
		if err != nil {
			done(0, err)
		} else {
			n.prepareReset(request, done)
		}
	})
}

// prepareReset discards nothing if the lost group could not be fenced afterwards.
func (n *Node) prepareReset(request api.ResetRequest, done func(wire.Generation, error)) {
	n.RefreshCatalog(func(err error) {
		if err == nil {
			err = n.checkReset(request)
		}
		if err != nil {
			done(0, err)
			return
		}
		version := n.directory.Catalog.Version
		n.lease.StopRenewals(n.directory.GetDescriptor(request.Shard).CatalogVersion, func(_ lease.Confirmations, err error) {
			if err != nil {
				done(0, err)
				return
			}
			n.findResetSource(request, func(source *wire.ResetSource, err error) {
				if err != nil {
					done(0, err)
				} else {
					n.commitReset(request, version, source, done)
				}
			})
		})
	})
}

func (n *Node) commitReset(request api.ResetRequest, version wire.Version, source *wire.ResetSource, done func(wire.Generation, error)) {
	restore := n.directory.Catalog.Restore
	generation := max(request.MinGeneration, restore.MaxGeneration+1, n.directory.GetDescriptor(request.Shard).Group.Epoch.GetGeneration()+1)
	restore.RaiseGeneration(generation, n.endpoint.GetTimestamp())
	// The reset may discard keys that a running restore has stored, so that run must not reach wire.RestoreOpening.
	if restore.RefusesWrites() {
		restore.RunID = strings.TrimSuffix(restore.RunID, resetRunSuffix) + resetRunSuffix
	}
	n.store.DrawResetGroup(request.Shard, generation, source, func(descriptor *wire.Descriptor) {
		if descriptor == nil {
			done(0, api.ErrUnavailable)
			return
		}
		descriptor.FirstVersion = n.getGenerationStart(generation)
		n.UpdateCatalog(api.CatalogUpdate{
			ExpectedVersion: version, ChecksConflicts: true, RequiredTokens: []wire.Digest{request.TokenHash},
			ResetGroups: []*wire.Descriptor{descriptor}, Restore: &restore,
		}, func(_ wire.Version, err error) {
			if err == nil {
				n.directory.Learn(descriptor, n.endpoint.Self)
				n.directory.Announce(request.Shard, descriptor.GetNodes()...)
				// The leases then expire during the import.
				n.FenceShard(request.Shard, func(time.Duration, error) {})
			}
			done(generation, err)
		})
	})
}

// shardFence is the progress of FenceShard for one reset group.
type shardFence struct {
	confirmations lease.Confirmations
	expiresAt     time.Duration
	isComplete    bool
}

// FenceShard implements api.Operations.
func (n *Node) FenceShard(shard wire.ShardID, done func(time.Duration, error)) {
	n.RefreshCatalog(func(err error) {
		reset := n.directory.Catalog.FindReset(shard)
		if err != nil || reset == nil {
			done(0, err)
			return
		}
		lead := n.getMaxWriteIDLead()
		switch progress, now := n.fences[reset.Group], n.endpoint.Clock.Now(); {
		case progress == nil:
			n.lease.StopRenewals(reset.CatalogVersion, func(confirmations lease.Confirmations, err error) {
				if err == nil {
					n.fences[reset.Group] = &shardFence{confirmations: confirmations, expiresAt: n.endpoint.Clock.Now() + lease.ExpiryDelay}
				}
				done(lease.ExpiryDelay+lead, err)
			})
		case progress.isComplete || now < progress.expiresAt:
			done(max(0, progress.expiresAt+lead-now), nil)
		default:
			n.lease.ConfirmExpiry(reset.CatalogVersion, progress.confirmations, func(err error) {
				if progress.isComplete = err == nil; err != nil {
					delete(n.fences, reset.Group)
				}
				n.FenceShard(shard, done)
			})
		}
	})
}

func (n *Node) checkReset(request api.ResetRequest) error {
	catalog := n.directory.Catalog
	if _, err := catalog.Authorize(request.TokenHash, wire.RoleAdmin); err != nil {
		return err
	}
	if request.Shard == wire.SystemShard || !n.directory.HasShard(request.Shard) {
		return api.ErrUnknownShard
	}
	if descriptor := n.directory.GetDescriptor(request.Shard); n.hasMajorityInRoster(descriptor.GetNodes()) && !n.mayLackState(descriptor) {
		return api.ErrMembersRemain
	}
	return nil
}

// mayLackState reports that the state from which a group starts may have been lost before its members fetched it.
func (n *Node) mayLackState(descriptor *wire.Descriptor) bool {
	return isAwaitingSource(descriptor) || !descriptor.IsEstablished && len(descriptor.PredecessorNodes) > 0 && !n.hasMajorityInRoster(descriptor.PredecessorNodes)
}

func (n *Node) hasMajorityInRoster(members []wire.NodeID) bool {
	catalog := n.directory.Catalog
	remaining := slices.DeleteFunc(slices.Clone(members), func(id wire.NodeID) bool { return catalog.Roster.FindNode(id) == nil })
	return len(remaining) >= placement.GetMajority(len(members))
}
