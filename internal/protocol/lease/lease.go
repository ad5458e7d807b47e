// Package lease keeps the old group of a reset shard from serving, even if its members never learn of the reset.
//
// A node serves data shards only while it holds a lease: proof that its catalog had every node removal and shard
// reset at some time in the last LeaseDuration. The proof is a read of the system shard, or the agreement of half
// of the roster. It names no node, so nodes copy it from each other. A reset shard opens only after every lease that
// lacks the reset has expired. That assumes a bound on clock rates (journal/fencing.md).
//
// A reset stops only the rosters from that of the lost group on, so a group uses no lease from an earlier roster.
package lease

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// LeaseDuration is about twice what a lease needs to reach the last of 4,096 nodes.
const LeaseDuration = 30 * time.Second

// A node copies a random peer's lease each renewalInterval, and each urgentRenewalInterval while isRenewalUrgent holds.
const (
	renewalInterval       = time.Second
	urgentRenewalInterval = 200 * time.Millisecond
	copyTimeout           = 5 * time.Second
	// systemReaderCount is the expected number of nodes that read the system shard in one urgentRenewalInterval, if all need to.
	systemReaderCount = 32
	// demandDuration is how long a group's need for a missing lease keeps the renewals urgent.
	demandDuration = 5 * time.Second
	// While no group needs the expired leases, the cluster starts one poll of the roster in idlePollDivisor renewalIntervals.
	idlePollDivisor = 4
	// While one does, its members poll at 1/expiredPollDivisor of the urgent rate.
	expiredPollDivisor = 2
)

// Hooks connects the system shard and the refill.
type Hooks struct {
	// RefreshCatalog brings the catalog up to a barrier that starts after the call.
	RefreshCatalog func(done func(error))
	IsSystemLeader func() bool
	// HasNewDisk gives wire.LeaseReply.HasNewDisk.
	HasNewDisk func() bool
	// OnConfirmation, unless nil, runs before this node confirms its catalog for a reset.
	OnConfirmation func()
}

// Lease is one process's lease.
type Lease struct {
	endpoint *rpc.Endpoint
	catalog  *directory.Catalog
	hooks    Hooks

	// The lease lasts for duration from startedAt.
	startedAt instant
	duration  time.Duration
	// proofVersion is the version of the catalog that created the lease, or zero until this process has held one.
	proofVersion wire.Version

	// neededUntil is demandDuration after the last failed CoversRoster.
	neededUntil time.Duration

	isRefreshing, isPolling bool
	renewalTimer            env.Timer
}

// instant includes the wall clock, because the monotonic clock stops while a machine is suspended.
type instant struct {
	monotonic time.Duration
	wall      wire.Timestamp
}

// NewLease registers the handler of a lease that is not held yet.
func NewLease(endpoint *rpc.Endpoint, catalog *directory.Catalog, hooks Hooks) *Lease {
	l := &Lease{endpoint: endpoint, catalog: catalog, hooks: hooks}
	rpc.Handle(endpoint, l.handleRequest)
	return l
}

// IsHeld reports whether this node has a lease now.
func (l *Lease) IsHeld() bool { return l.getRemaining() > 0 }

// CoversRoster reports whether this node may now serve a group that was drawn from the roster of rosterVersion.
// It starts a renewal if the lease is from an earlier roster, or has expired while no group needed it.
func (l *Lease) CoversRoster(rosterVersion wire.Version) bool {
	if l.proofVersion < rosterVersion {
		l.renewFromSystemShard()
		return false
	}
	if l.IsHeld() {
		return true
	}
	wasUrgent := l.isRenewalUrgent()
	if l.neededUntil = l.endpoint.Clock.Now() + demandDuration; !wasUrgent {
		l.renewalTimer.Stop()
		l.StartRenewals()
	}
	return false
}

// isRenewalUrgent holds in the second half of a lease. After its expiry, this node is probably in a minority, where no
// renewal succeeds. So it then holds only while a group has a majority, and lacks just the lease.
func (l *Lease) isRenewalUrgent() bool {
	if l.proofVersion == 0 || !l.hasCurrentRoster() {
		return true
	}
	remaining := l.getRemaining()
	return remaining < LeaseDuration/2 && (remaining > 0 || l.endpoint.Clock.Now() < l.neededUntil)
}

func (l *Lease) hasCurrentRoster() bool { return l.proofVersion >= l.catalog.RosterVersion }

func (l *Lease) getInstant() instant {
	return instant{l.endpoint.Clock.Now(), l.endpoint.GetLocalTimestamp()}
}

func (l *Lease) getElapsed(since instant) time.Duration {
	now := l.getInstant()
	return max(now.monotonic-since.monotonic, now.wall.ToTime().Sub(since.wall.ToTime()))
}

func (l *Lease) getRemaining() time.Duration { return max(0, l.duration-l.getElapsed(l.startedAt)) }

func (l *Lease) extend(startedAt instant, duration time.Duration, proofVersion wire.Version) {
	remaining := duration - l.getElapsed(startedAt)
	if proofVersion >= l.catalog.RosterVersion && remaining > 0 && (remaining > l.getRemaining() || !l.hasCurrentRoster()) {
		l.startedAt, l.duration, l.proofVersion = startedAt, duration, proofVersion
	}
}

func (l *Lease) handleRequest(caller rpc.Caller, request *wire.LeaseRequest) {
	reply := &wire.LeaseReply{
		CatalogVersion: l.catalog.Version, FenceVersion: l.catalog.FenceVersion, Remaining: l.getRemaining(),
		ProofVersion: l.proofVersion, Incarnation: l.endpoint.Incarnation, HasNewDisk: l.hooks.HasNewDisk(),
	}
	if request.NeedsSync {
		if l.hooks.OnConfirmation != nil {
			l.hooks.OnConfirmation()
		}
		l.endpoint.Disk.Write(nil, func() { caller.Reply(reply) })
	} else {
		caller.Reply(reply)
	}
}

// StartRenewals renews the lease from now on. Normally only the system shard's leader creates leases. While it
// does not, about one node of the cluster polls the roster in each urgentRenewalInterval.
func (l *Lease) StartRenewals() {
	nodes, remaining, interval := l.catalog.Roster.Nodes, l.getRemaining(), renewalInterval
	if !l.hasCurrentRoster() {
		remaining = 0
	}
	isUrgent := l.isRenewalUrgent()
	// All leases expire together, and a change of the roster ends them all. The nodes that read the system shard pass theirs on.
	if l.hooks.IsSystemLeader() || isUrgent && remaining < LeaseDuration/4 && l.endpoint.Random.IntN(max(1, len(nodes))) < systemReaderCount {
		l.renewFromSystemShard()
	}
	if isUrgent {
		interval = urgentRenewalInterval
	}
	if len(nodes) > 0 {
		if peer := nodes[l.endpoint.Random.IntN(len(nodes))].ID; peer != l.endpoint.Self {
			l.renewFromPeer(peer)
		} else if l.drawPoll(isUrgent, remaining) {
			l.renewFromRoster()
		}
	}
	l.renewalTimer = l.endpoint.Clock.RunAfter(interval, l.StartRenewals)
}

// drawPoll reports whether a node that has drawn itself polls the roster. Once a lease of the current roster has expired, every
// poll of its second half has failed, so a further one probably fails too.
func (l *Lease) drawPoll(isUrgent bool, remaining time.Duration) bool {
	switch {
	case !isUrgent:
		return remaining == 0 && l.endpoint.Random.IntN(idlePollDivisor) == 0
	case remaining == 0 && l.proofVersion != 0 && l.hasCurrentRoster():
		return l.endpoint.Random.IntN(expiredPollDivisor) == 0
	}
	return true
}

func (l *Lease) isCatalogCurrent(reply *wire.LeaseReply) bool {
	return l.catalog.Version >= reply.FenceVersion
}

func (l *Lease) renewFromPeer(peer wire.NodeID) {
	startedAt := l.getInstant()
	race := &rpc.Race{Class: wire.ClassBackground, Delay: copyTimeout, Deadline: startedAt.monotonic + copyTimeout}
	race.RunRound = func(int) {
		race.Call(peer, &wire.LeaseRequest{}, func(body wire.Value) {
			race.Finish()
			// A node that is in no group has no other samples.
			l.endpoint.ObservePeriodicRoundTrip(peer, l.endpoint.Clock.Now()-startedAt.monotonic)
			if reply, isReply := body.(*wire.LeaseReply); isReply && l.isCatalogCurrent(reply) {
				l.extend(startedAt, min(max(0, reply.Remaining), LeaseDuration), reply.ProofVersion)
			}
		})
	}
	l.endpoint.StartRace(race)
}

func (l *Lease) renewFromSystemShard() {
	if l.isRefreshing {
		return
	}
	l.isRefreshing = true
	startedAt := l.getInstant()
	l.hooks.RefreshCatalog(func(err error) {
		if l.isRefreshing = false; err == nil {
			l.extend(startedAt, LeaseDuration, l.catalog.Version)
		}
	})
}

// renewFromRoster needs half of the voters, which shares a node with the quorum of StopRenewals. A process that has
// held no lease yet may have lost a reset with its disk, so with such processes it needs two thirds. On a new disk
// it has certainly lost any reset, and does not count.
func (l *Lease) renewFromRoster() {
	startedAt, nodes, version := l.getInstant(), l.catalog.ListVoters(), l.catalog.Version
	if l.isPolling || len(nodes) == 0 {
		return
	}
	l.isPolling = true
	replyCount, provenCount := 0, 0
	pollNodes(l.endpoint, poll{
		nodes: nodes, hasQuorum: func() bool { return 2*provenCount >= len(nodes) || 3*replyCount >= 2*len(nodes) },
		countReply: func(_ wire.NodeID, reply *wire.LeaseReply) bool {
			if reply.FenceVersion > version || reply.HasNewDisk && reply.ProofVersion == 0 {
				return false
			}
			if replyCount++; reply.ProofVersion != 0 {
				provenCount++
			}
			return true
		},
	}, func(hasQuorum bool) {
		if l.isPolling = false; hasQuorum {
			l.extend(startedAt, LeaseDuration, version)
		}
	})
}
