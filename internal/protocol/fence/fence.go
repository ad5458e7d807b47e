package fence

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Delay outlasts a lease while every monotonic clock runs within 9% of the true rate.
const Delay = LeaseDuration * 6 / 5

// StopRenewals confirms that no node can create a lease without this catalog's removals and resets, if its roster
// is that of rosterVersion or later. Such leases have all expired a Delay after done receives nil.
//
// Of the nodes that are in all those rosters, more must confirm than there are other nodes, removed ones
// included, that do not. The latter are then less than half of each roster. That must still hold after k confirming
// nodes have restarted with an old or empty disk, where k is the rollback limit of the current roster's groups.
func (l *Lease) StopRenewals(rosterVersion wire.Version, done func(error)) {
	fenceVersion := l.catalog.FenceVersion
	retained, totalCount := l.catalog.CompareRoster(rosterVersion)
	requiredWeight := totalCount + 1 + 2*placement.GetRollbackLimit(l.catalog.Roster.GroupSize)
	pollNodes(l.endpoint, poll{
		nodes: l.catalog.Roster.Nodes, request: wire.LeaseRequest{NeedsSync: true}, requiredWeight: requiredWeight,
		getWeight: func(node wire.NodeID, reply *wire.LeaseReply) int {
			switch _, isRetained := slices.BinarySearch(retained, node); {
			case reply.CatalogVersion < fenceVersion:
				return 0
			case isRetained:
				return 2
			default:
				return 1
			}
		},
	}, func(hasQuorum bool) {
		if hasQuorum {
			done(nil)
		} else {
			done(api.ErrNoFenceQuorum)
		}
	})
}
