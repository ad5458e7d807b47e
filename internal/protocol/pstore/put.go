package pstore

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// MinSyncDelay lets the copies of one bundle share a sync.
	MinSyncDelay = time.Millisecond
	// maxTargetFactor bounds the nodes that one put contacts, as a multiple of the copy count.
	maxTargetFactor = 4
	// zoneRoundCount bounds the rounds that a put waits for more than one copy in other zones, which may be down.
	zoneRoundCount = 3
	// maxZoneDrawCount draws all miss 1/64 of the nodes with odds of 1e-14.
	maxZoneDrawCount = 2048
)

// put is one object that is being stored.
type put struct {
	distribution
	syncWait
	store     *Store
	race      rpc.Race
	request   *wire.PutRequest
	reference *wire.Reference
	sequence  *placement.HolderSequence
	holderSet *placement.HolderSet
	// targets is in sequence order. It includes suspected nodes, which are contacted only as a last resort.
	targets []*target
	// The put ends at copyCount synced copies, or at requiredCount once no other is expected.
	copyCount     int
	requiredCount int
	syncedCount   int
	fullCount     int
	round         int
	// pendingByteCount is this put's part of Store.outbound.
	pendingByteCount int
	// copySequences has an entry for each synced target.
	copySequences []wire.CopySequence
	done          func(*wire.Reference, error)
}

type target struct {
	node        wire.NodeID
	isContacted bool
	isSynced    bool
	isFull      bool
	// isPushed is set if the node counts in distribution.pushCount.
	isPushed bool
	// isSource is set once the node has been added to distribution.sources.
	isSource bool
	// isExpected is set until the node answers or misses its round.
	isExpected bool
}

// Put stores data under a fresh seed, around the roots of name. It uses spares for nodes that are
// suspected, unresponsive or overloaded, and the reference lists the holders that synced. Each command that proposes
// the reference must carry the copy sequences, and no other command may: a later one could follow a restart of a holder.
func (s *Store) Put(operation Operation, name string, data []byte, done func(*wire.Reference, []wire.CopySequence, error)) {
	roster, descriptor := s.directory.Catalog.Roster, s.directory.GetDescriptor(operation.Shard)
	reference := &wire.Reference{
		Digest: sha256.Sum256(data), Size: uint32(len(data)), Seed: s.DrawSeed(),
		Epoch: descriptor.Group.Epoch, PlacedAt: s.endpoint.GetPlacementTime(descriptor.DrawnAt),
	}
	reference.Seed.SetFeedValue(operation.IsFeedValue)
	copyCount := min(roster.CopyCount, cmp.Or(operation.MaxCopyCount, roster.CopyCount))
	p := &put{
		store: s, reference: reference, holderSet: roster.Holders,
		request: &wire.PutRequest{
			Object: getObjectID(operation.Shard, reference), Data: data, FreesSpace: operation.FreesSpace,
			SyncDelayMillis: uint16(operation.SyncDelay.Milliseconds()),
		},
		sequence:  roster.Order.NewHolderSequence(name, reference.Seed),
		copyCount: copyCount, requiredCount: placement.GetRequiredCopyCount(len(roster.Order), copyCount),
	}
	p.race = rpc.Race{
		Class: operation.Class, Deadline: operation.Deadline + operation.SyncDelay, RunRound: p.runRound,
		OnTimeout: p.reportTimeout,
	}
	if p.isDistributed() {
		s.distributions[reference.Seed] = p
		p.startedAt = s.endpoint.Clock.Now()
		p.syncDeadline = p.startedAt + (p.race.Deadline-p.startedAt)/4*3
	}
	p.done = func(reference *wire.Reference, err error) {
		delete(s.distributions, p.reference.Seed)
		p.countPendingBytes(-p.pendingByteCount)
		p.cancelSpares()
		done(reference, p.copySequences, err)
	}
	if isLargeTransfer(p.request.Msgsize()*p.copyCount, &s.putLatency) || p.isDistributed() || operation.SyncDelay > 0 {
		p.race.Delay, p.race.GetTransferTime = s.putLatency.GetTimeout(), p.getTransferTime
	} else {
		p.race.Latency = &s.putLatency
	}
	s.endpoint.StartRace(&p.race)
}

func (p *put) runRound(round int) {
	if p.round = round; round == 1 && getSyncDelay(p.request) > MinSyncDelay {
		// A message that was sent must not be modified.
		p.request = new(*p.request)
		p.request.SyncDelayMillis = uint16(MinSyncDelay.Milliseconds())
	}
	p.restartDistribution()
	for _, target := range p.targets {
		target.isExpected, target.isPushed = slices.Contains(p.waiting, target), false
	}
	if p.syncedCount >= p.requiredCount {
		if round < zoneRoundCount {
			p.contactOtherZones()
		}
		if !p.finishIfStored() {
			p.retryOtherZones()
			p.startWaitingCopies()
		}
		return
	}
	missingCount := p.copyCount - p.syncedCount
	if round > 0 {
		// One further spare covers the odds that a spare is blocked too.
		missingCount = p.requiredCount - p.syncedCount - len(p.waiting) - p.countSyncingTargets() + 1
		p.scheduleSpares()
	}
	p.startWaitingCopies()
	for missingCount > 0 && p.contactNextNode() {
		missingCount--
	}
	p.contactOtherZones()
	for _, target := range p.targets {
		if missingCount > 0 && !target.isSynced && !target.isExpected && !p.isSyncing(target) {
			p.sendCopy(target)
		}
	}
}

// drawNewNode returns the next node of the sequence that has no target, as retryOtherZones adds targets out of order.
// With two targets for one node, the put would list its copy for one, and delete it for the other.
func (p *put) drawNewNode() (wire.NodeID, bool) {
	for {
		if node, exists := p.sequence.DrawNext(); !exists || p.findTargetIndex(node) < 0 {
			return node, exists
		}
	}
}

func (p *put) findTargetIndex(node wire.NodeID) int {
	return slices.IndexFunc(p.targets, func(existing *target) bool { return existing.node == node })
}

// contactNextNode sends a copy to the next node of the sequence that is not suspected.
func (p *put) contactNextNode() bool {
	for len(p.targets) < maxTargetFactor*p.copyCount {
		node, exists := p.drawNewNode()
		if !exists {
			break
		}
		next := &target{node: node}
		p.targets = append(p.targets, next)
		if !p.store.endpoint.IsSuspected(node) {
			next.isExpected = true
			p.sendCopy(next)
			return true
		}
	}
	return false
}

// contactOtherZones sends further copies while too many of the expected ones are in one zone. They replace no
// copy, because an attacker can block the whole of a small zone.
func (p *put) contactOtherZones() {
	var holders []wire.NodeID
	for _, target := range p.targets {
		if target.isSynced || target.isExpected {
			holders = append(holders, target.node)
		}
	}
	for drawCount := 0; drawCount < maxZoneDrawCount && p.holderSet.GetZoneDeficit(holders) > 0; drawCount++ {
		if node, exists := p.drawNewNode(); exists && p.holderSet.ReducesZoneDeficit(holders, node) && !p.store.endpoint.IsSuspected(node) {
			next := &target{node: node, isExpected: true}
			holders, p.targets = append(holders, node), append(p.targets, next)
			p.sendCopy(next)
		}
	}
}

func (p *put) listSyncedNodes() []wire.NodeID {
	nodes := make([]wire.NodeID, 0, p.syncedCount+1)
	for _, target := range p.targets {
		if target.isSynced {
			nodes = append(nodes, target.node)
		}
	}
	return nodes
}

// retryOtherZones sends copies to random nodes of other zones, even suspected ones, while one zone has every copy.
func (p *put) retryOtherZones() {
	const maxRequestCount = 2
	holders, order := p.listSyncedNodes(), p.store.directory.Catalog.Roster.Order
	if !p.holderSet.NeedsOtherZone(holders) {
		return
	}
	var candidates []wire.NodeID
	for _, position := range p.store.endpoint.Random.Perm(len(order)) {
		if !p.holderSet.NeedsOtherZone(append(holders, order[position])) {
			candidates = append(candidates, order[position])
		}
	}
	for _, node := range p.store.endpoint.OrderCandidates(candidates, 0)[:min(len(candidates), maxRequestCount)] {
		index := p.findTargetIndex(node)
		if index < 0 {
			index, p.targets = len(p.targets), append(p.targets, &target{node: node})
		}
		if !p.targets[index].isExpected {
			p.sendCopy(p.targets[index])
		}
	}
}

func (p *put) sendCopy(to *target) {
	if p.isDistributed() && to.node != p.store.endpoint.Self {
		p.pingTarget(to)
	} else {
		p.sendRequest(to, p.request)
	}
}

func (p *put) sendRequest(to *target, request wire.Value) {
	to.isContacted = true
	p.countPendingBytes(request.Msgsize())
	call := p.race.Call
	if p.request.SyncDelayMillis > 0 {
		call = p.race.CallBundled
	}
	call(to.node, request, func(reply wire.Value) {
		p.countPendingBytes(-request.Msgsize())
		if p.failIfDisksAreFull(to, reply) {
			return
		}
		wasExpected := to.isExpected
		to.isExpected = false
		if copySequence, isSynced := getCopySequence(to.node, reply); isSynced && !to.isSynced {
			to.isSynced, p.copySequences = true, append(p.copySequences, copySequence)
			p.syncedCount++
			p.lowerSyncDeadline()
			p.continueDistribution(to)
		} else if !isSynced && wasExpected {
			p.continueDistribution(to)
			p.contactNextNode()
			p.contactOtherZones()
		}
		p.finishIfStored()
	})
}

func (p *put) finishIfStored() bool {
	if p.syncedCount < p.requiredCount {
		return false
	}
	holders, isAnyExpected := p.listSyncedNodes(), slices.ContainsFunc(p.targets, func(pending *target) bool { return pending.isExpected })
	if p.holderSet.NeedsOtherZone(holders) || isAnyExpected && (p.round == 0 && p.syncedCount < p.copyCount || p.holderSet.GetZoneDeficit(holders) > 0) {
		return false
	}
	// Unless a client's write waits, a running sync is cheaper than deleting its copy and repairing the object.
	if p.race.Class != wire.ClassWrite && p.syncedCount < p.copyCount && p.countSyncingTargets() > 0 {
		p.scheduleSpares()
		return false
	}
	p.race.Finish()
	p.reference.Holders = wire.NewHolders(holders)
	// A late copy is in no reference, so nothing will ever read it.
	for _, target := range p.targets {
		if target.isContacted && !target.isSynced {
			p.deleteUnlistedCopy(target)
		}
	}
	p.done(p.reference, nil)
	return true
}

func (p *put) deleteUnlistedCopy(on *target) {
	p.store.queueDeletion(on.node, wire.Deletion{Object: p.request.Object, Size: p.reference.Size, IsUnlisted: true})
}

func getSyncDelay(request *wire.PutRequest) time.Duration {
	return time.Duration(request.SyncDelayMillis) * time.Millisecond
}

// IsPlacedAround reports whether the object lies around the roots of name. Its first two holders are then among the
// first candidates of its sequence, unless most roots were unresponsive or the roster has changed.
func (s *Store) IsPlacedAround(name string, reference *wire.Reference) bool {
	const checkedHolderCount, candidateCount = 2, 4
	roster, holders := s.directory.Catalog.Roster, reference.Holders.GetNodes()
	if len(roster.Order) <= roster.CopyCount {
		return true
	}
	holders = holders[:min(len(holders), checkedHolderCount)]
	sequence := roster.Order.NewHolderSequence(name, reference.Seed)
	for range candidateCount {
		if node, exists := sequence.DrawNext(); exists && len(holders) > 0 && holders[0] == node {
			holders = holders[1:]
		}
	}
	return len(holders) == 0
}

// HasInactiveHolder reports whether reference lists a node that is draining or removed. A write that was rejected for
// its old catalog must then store its value again, because the removal does not wait for that reference.
func (s *Store) HasInactiveHolder(reference *wire.Reference) bool {
	return slices.ContainsFunc(reference.Holders.GetNodes(), func(holder wire.NodeID) bool {
		node := s.directory.Catalog.Roster.FindNode(holder)
		return node == nil || node.IsDraining
	})
}
