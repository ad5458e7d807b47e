package restore

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/lease"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// resetRunSuffix ends the ID of a restore of all shards that a reset has stopped.
const resetRunSuffix = "-reset"

// Resetter replaces the group of a data shard that has lost its majority.
//
// A reset is the only way to a new group without a seal, so the lost group may still be running. It has no quorum among
// the nodes that the roster accepts, because node IDs are never reused. Those of its members that have missed their removal
// stop answering when their leases expire, and FenceShard keeps the shard closed until then.
type Resetter struct {
	endpoint    *rpc.Endpoint
	directory   *directory.Directory
	coordinator Coordinator
	store       *tstore.Store
	lease       *lease.Lease
	hooks       ResetHooks

	// fences is indexed by reset group.
	fences map[wire.GroupAddress]*shardFence
}

// ResetHooks connects a Resetter to the rest of its node. Both fields must be set.
type ResetHooks struct {
	// MeasureClusterTime is that of api.Operations.
	MeasureClusterTime func(done func(wire.Timestamp, error))
	// GetGenerationStart returns the first version of a generation.
	GetGenerationStart func(wire.Generation) wire.Version
}

// NewResetter returns the resetter of one node.
func NewResetter(endpoint *rpc.Endpoint, shards *directory.Directory, coordinator Coordinator, store *tstore.Store, nodeLease *lease.Lease, hooks ResetHooks) *Resetter {
	return &Resetter{
		endpoint: endpoint, directory: shards, coordinator: coordinator, store: store, lease: nodeLease, hooks: hooks,
		fences: map[wire.GroupAddress]*shardFence{},
	}
}

// ResetShard implements api.Operations. The commit is conditional on the catalog that was checked, which
// has every earlier reset, so no two groups ever share an epoch.
func (r *Resetter) ResetShard(request api.ResetRequest, done func(wire.Generation, error)) {
	// The time of the reset becomes the shard's write ID floor, which never decreases.
	r.hooks.MeasureClusterTime(func(_ wire.Timestamp, err error) {
		if err != nil {
			done(0, err)
		} else {
			r.prepareReset(request, done)
		}
	})
}

// prepareReset discards nothing if the lost group could not be fenced afterwards.
func (r *Resetter) prepareReset(request api.ResetRequest, done func(wire.Generation, error)) {
	r.coordinator.RefreshCatalog(func(err error) {
		if err == nil {
			err = r.checkReset(request)
		}
		if err != nil {
			done(0, err)
			return
		}
		version := r.directory.Catalog.Version
		r.lease.StopRenewals(r.directory.GetDescriptor(request.Shard).CatalogVersion, func(_ lease.Confirmations, err error) {
			if err != nil {
				done(0, err)
				return
			}
			r.findSource(request, func(source *wire.ResetSource, err error) {
				switch {
				case errors.Is(err, errLaterGroup):
					r.prepareReset(request, done)
				case err != nil || request.IsDryRun:
					done(0, err)
				default:
					r.commitReset(request, version, source, done)
				}
			})
		})
	})
}

func (r *Resetter) commitReset(request api.ResetRequest, version wire.Version, source *wire.ResetSource, done func(wire.Generation, error)) {
	restore := r.directory.Catalog.Restore
	generation := max(request.MinGeneration, restore.MaxGeneration+1, r.directory.GetDescriptor(request.Shard).Group.Epoch.GetGeneration()+1)
	restore.RaiseGeneration(generation, r.endpoint.GetRecordedTime())
	// The shard's keys may now differ from those of the last restore's source.
	restore.SourceChangeCount = 0
	// The reset may discard keys that a running restore has stored, so that run must not reach wire.RestoreOpening.
	if restore.RefusesWrites() {
		restore.RunID = strings.TrimSuffix(restore.RunID, resetRunSuffix) + resetRunSuffix
	}
	r.store.DrawResetGroup(request.Shard, generation, source, func(descriptor *wire.Descriptor) {
		if descriptor == nil {
			done(0, api.ErrUnavailable)
			return
		}
		descriptor.FirstVersion = r.hooks.GetGenerationStart(generation)
		r.coordinator.UpdateCatalog(api.CatalogUpdate{
			ExpectedVersion: version, ChecksConflicts: true, RequiredTokens: []wire.Digest{request.TokenHash},
			ResetGroups: []*wire.Descriptor{descriptor}, Restore: &restore,
		}, func(_ wire.Version, err error) {
			if err == nil {
				r.directory.Learn(descriptor, r.endpoint.Self)
				r.directory.Announce(request.Shard, descriptor.GetNodes()...)
				// The leases then expire during the import.
				r.FenceShard(request.Shard, func(time.Duration, error) {})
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
func (r *Resetter) FenceShard(shard wire.ShardID, done func(time.Duration, error)) {
	r.coordinator.RefreshCatalog(func(err error) {
		reset := r.directory.Catalog.FindReset(shard)
		if err != nil || reset == nil {
			done(0, err)
			return
		}
		// A generation switch of the system shard may have lost the record of a lead.
		unrecordedLead := r.directory.Catalog.GetWriteIDHorizon().ToTime().Sub(reset.DrawnAt.ToTime())
		lead := max(getMaxWriteIDLead(r.directory.Catalog), min(unrecordedLead, wire.MaxWriteIDLead))
		switch progress, now := r.fences[reset.Group], r.endpoint.Clock.Now(); {
		case progress == nil:
			r.lease.StopRenewals(reset.CatalogVersion, func(confirmations lease.Confirmations, err error) {
				if err == nil {
					r.fences[reset.Group] = &shardFence{confirmations: confirmations, expiresAt: r.endpoint.Clock.Now() + lease.ExpiryDelay}
				}
				done(lease.ExpiryDelay+lead, err)
			})
		case progress.isComplete || now < progress.expiresAt:
			done(max(0, progress.expiresAt+lead-now), nil)
		default:
			r.lease.ConfirmExpiry(reset.CatalogVersion, progress.confirmations, func(err error) {
				if progress.isComplete = err == nil; err != nil {
					delete(r.fences, reset.Group)
				}
				r.FenceShard(shard, done)
			})
		}
	})
}

func (r *Resetter) checkReset(request api.ResetRequest) error {
	catalog := r.directory.Catalog
	if _, err := catalog.Authorize(request.TokenHash, wire.RoleAdmin); err != nil {
		return err
	}
	if !isDataShard(r.directory, request.Shard) {
		return api.ErrUnknownShard
	}
	if descriptor := r.directory.GetDescriptor(request.Shard); r.hasMajorityInRoster(descriptor.GetNodes()) && !r.mayLackState(descriptor) {
		return api.ErrMembersRemain
	}
	return nil
}

// mayLackState reports that the state from which a group starts may have been lost before its members fetched it.
func (r *Resetter) mayLackState(descriptor *wire.Descriptor) bool {
	isAwaitingPredecessor := !descriptor.IsEstablished && len(descriptor.PredecessorNodes) > 0
	return isAwaitingSource(descriptor) || isAwaitingPredecessor && !r.hasMajorityInRoster(descriptor.PredecessorNodes)
}

func (r *Resetter) hasMajorityInRoster(members []wire.NodeID) bool {
	catalog := r.directory.Catalog
	remaining := slices.DeleteFunc(slices.Clone(members), func(id wire.NodeID) bool { return catalog.Roster.FindNode(id) == nil })
	return len(remaining) >= placement.GetMajority(len(members))
}
