package core

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/fence"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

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
		n.lease.StopRenewals(n.directory.GetDescriptor(request.Shard).CatalogVersion, func(err error) {
			if err != nil {
				done(0, err)
			} else {
				n.commitReset(request, version, done)
			}
		})
	})
}

func (n *Node) commitReset(request api.ResetRequest, version wire.Version, done func(wire.Generation, error)) {
	generation := max(request.MinGeneration, n.directory.GetDescriptor(request.Shard).Group.Epoch.GetGeneration()+1)
	n.store.DrawResetGroup(request.Shard, generation, func(descriptor *wire.Descriptor) {
		if descriptor == nil {
			done(0, api.ErrUnavailable)
			return
		}
		n.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: version, ResetGroups: []*wire.Descriptor{descriptor}}, func(_ wire.Version, err error) {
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

// FenceShard implements api.Operations.
func (n *Node) FenceShard(shard wire.ShardID, done func(time.Duration, error)) {
	n.RefreshCatalog(func(err error) {
		reset := n.directory.Catalog.FindReset(shard)
		if err != nil || reset == nil {
			done(0, err)
			return
		}
		if fencedAt, exists := n.fencedAt[reset.Group]; exists {
			done(max(0, fencedAt-n.endpoint.Clock.Now()), nil)
			return
		}
		n.lease.StopRenewals(reset.CatalogVersion, func(err error) {
			if err == nil {
				n.fencedAt[reset.Group] = n.endpoint.Clock.Now() + fence.Delay
			}
			done(fence.Delay, err)
		})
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
	members := n.directory.GetMembers(request.Shard)
	remaining := slices.DeleteFunc(slices.Clone(members), func(id wire.NodeID) bool { return catalog.Roster.FindNode(id) == nil })
	if len(remaining) >= placement.GetMajority(len(members)) {
		return api.ErrMembersRemain
	}
	return nil
}
