package lease

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ExpiryDelay outlasts a lease while every monotonic clock runs within 9% of the true rate.
const ExpiryDelay = LeaseDuration * 6 / 5

// Confirmations holds the process of each node that has confirmed a catalog's removals and resets.
type Confirmations map[wire.NodeID]wire.Incarnation

// StopRenewals confirms that no node can create a lease without this catalog's removals and resets, if its roster
// is that of rosterVersion or later.
//
// A roster here has only its voters. Of the nodes that are in all those rosters, more must confirm than there are other nodes, removed ones
// included, that do not. The latter are then less than half of each roster. That must still hold after k confirming
// nodes have restarted with an old or empty disk, where k is the rollback limit of the current roster's groups.
func (l *Lease) StopRenewals(rosterVersion wire.Version, done func(Confirmations, error)) {
	confirmations := Confirmations{}
	l.pollConfirmations(rosterVersion, placement.GetRollbackLimit(l.catalog.Roster.GroupSize), func(node wire.NodeID, incarnation wire.Incarnation) bool {
		confirmations[node] = incarnation
		return true
	}, func(err error) { done(confirmations, err) })
}

// ConfirmExpiry must be called at least ExpiryDelay after StopRenewals returned confirmations. If enough of those processes
// still run, every lease without the removals and resets has expired, so a node that loses them later copies none.
func (l *Lease) ConfirmExpiry(rosterVersion wire.Version, confirmations Confirmations, done func(error)) {
	l.pollConfirmations(rosterVersion, 0, func(node wire.NodeID, incarnation wire.Incarnation) bool { return confirmations[node] == incarnation }, done)
}

func (l *Lease) pollConfirmations(rosterVersion wire.Version, spareCount int, acceptProcess func(wire.NodeID, wire.Incarnation) bool, done func(error)) {
	fenceVersion, weight := l.catalog.FenceVersion, 0
	retained, totalCount := l.catalog.CompareRoster(rosterVersion)
	pollNodes(l.endpoint, poll{
		nodes: l.catalog.ListVoters(), request: wire.LeaseRequest{NeedsSync: true},
		hasQuorum: func() bool { return weight > totalCount+2*spareCount },
		countReply: func(node wire.NodeID, reply *wire.LeaseReply) bool {
			if reply.CatalogVersion < fenceVersion || !acceptProcess(node, reply.Incarnation) {
				return false
			}
			weight++
			if _, isRetained := slices.BinarySearch(retained, node); isRetained {
				weight++
			}
			return true
		},
	}, func(hasQuorum bool) {
		if hasQuorum {
			done(nil)
		} else {
			done(api.ErrNoFenceQuorum)
		}
	})
}
