package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	probeRoundCount = 4
	// reservationDuration lasts until the second round of a pre-copy, in case the first is lost.
	reservationDuration = 3 * statetransfer.PrecopyInterval
)

// memberDraw probes nodes in a fresh random order, and selects the members of a new group from those that answer in
// that same order. So a fast reply is no advantage, and nothing that an insider knew predicts the result.
type memberDraw struct {
	directory *directory.Directory
	roster    *directory.Roster
	selection placement.Selection
	race      rpc.Race
	// probe is the request, apart from IsForZone.
	probe   wire.ProbeRequest
	minSize int
	done    func([]wire.Member)

	// replies is indexed like nodes, and grows with each round.
	nodes   []wire.NodeID
	replies []*wire.ProbeReply
	// exclusiveZones are the large zones outside which no node has accepted.
	exclusiveZones []string
}

// newMemberDraw returns the race of a memberDraw. done receives nil if fewer than minSize nodes accept.
func newMemberDraw(endpoint *rpc.Endpoint, shards *directory.Directory, minSize int, probe wire.ProbeRequest, done func([]wire.Member)) *rpc.Race {
	roster := shards.Catalog.Roster
	nodes := slices.Clone(roster.Order)
	endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	selection := placement.Selection{
		GroupSize: roster.GroupSize, HostCount: roster.HostCount, Zones: roster.Zones, Turns: roster.ZoneShares.DrawTurns(endpoint.Random),
	}
	placement.InterleaveZones(nodes, selection.Turns, roster.GetZone)
	roster.Zones.PrioritizeOtherZones(nodes, roster.GroupSize*3/2, roster.GetZone, shards.Catalog.IsStopReserved)
	d := &memberDraw{directory: shards, roster: roster, selection: selection, probe: probe, minSize: minSize, done: done, nodes: nodes}
	// The race allows for each distance once. Most probes are first contacts, which need a handshake too.
	d.race = rpc.Race{
		Class: wire.ClassMaintenance, Delay: 4*endpoint.RoundTrip.Excess.GetTimeout() + endpoint.RoundTrip.GetTypicalDistance(), Deadline: endpoint.Clock.Now() + statetransfer.PrecopyTimeout,
		RunRound: d.runRound, OnTimeout: func() { done(nil) },
	}
	return &d.race
}

func (d *memberDraw) runRound(round int) {
	if round > 0 {
		d.finishIfEnough(round == probeRoundCount)
	}
	d.replies = append(d.replies, make([]*wire.ProbeReply, min(d.roster.GroupSize*3/2, len(d.nodes)-len(d.replies)))...)
	for index, node := range d.nodes[:len(d.replies)] {
		if d.replies[index] != nil {
			continue
		}
		request := d.probe
		request.IsForZone = round >= probeRoundCount/2 && slices.ContainsFunc(d.exclusiveZones, func(zone string) bool { return d.roster.GetZone(node) != zone })
		d.race.Call(node, &request, func(body wire.Value) {
			if reply, isReply := body.(*wire.ProbeReply); isReply && reply.Member.Node == node {
				if d.replies[index] = reply; !slices.Contains(d.replies, nil) {
					d.finishIfEnough(false)
				}
			}
		})
	}
}

func (d *memberDraw) finishIfEnough(isLastRound bool) {
	roster := d.roster
	var candidates []placement.Candidate
	for index, reply := range d.replies {
		if node := roster.FindNode(d.nodes[index]); reply != nil {
			candidates = append(candidates, placement.Candidate{
				Member: reply.Member, Host: node.Host, Zone: node.Zone, IsBusy: reply.IsBusy, IsStopReserved: d.directory.Catalog.IsStopReserved(node.ID),
			})
		}
	}
	members, preferredCount := d.selection.SelectMembers(candidates)
	d.exclusiveZones = slices.DeleteFunc(slices.Clone(roster.Zones.LargeZones), func(zone string) bool {
		return slices.ContainsFunc(members, func(member wire.Member) bool { return roster.GetZone(member.Node) != zone })
	})
	// A distant zone may yet answer, so only an even group ends the draw early.
	cannotImprove := len(d.replies) == len(d.nodes) && getZoneShortfall(roster, members) == 0
	isFull := preferredCount == roster.GroupSize || cannotImprove && len(members) == roster.GroupSize
	if isLastRound || isFull && len(d.exclusiveZones) == 0 {
		d.race.Finish()
		if len(members) < d.minSize {
			members = nil
		}
		d.done(members)
	}
}

func getZoneShortfall(roster *directory.Roster, members []wire.Member) int {
	return roster.ZoneShares.GetShortfall(roster.ListZones((&wire.Descriptor{Members: members}).GetNodes()))
}

// membershipLoad describes the groups that a node already has.
type membershipLoad interface {
	GetGroupCount() int
	// estimateStateSizes returns the bytes of each shard's states on the disk.
	estimateStateSizes() map[wire.ShardID]int
	// awaitsSwitch reports that this node is a member of the current group of shard, which only a generation switch can repair.
	awaitsSwitch(shard wire.ShardID) bool
}

// probeServer decides whether this node accepts a further membership.
type probeServer struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	replicas  *statetransfer.Replicas
	load      membershipLoad

	// reservations holds the expiry of each accepted probe.
	reservations []time.Duration
	// stateSizes holds the last wire.ProbeRequest.StateSize of each shard.
	stateSizes map[wire.ShardID]int
	// declinedShards holds the shards that need this node, and whose last probe it has declined.
	declinedShards map[wire.ShardID]bool
}

// handleProbe accepts a membership. The incarnation in the reply is valid once: a later process is recovering in that
// group, and this one never opens a group again after it has learned of a later epoch.
// A node with a full disk comes last. It must not decline, because only a rotation raises the watermark that frees its space.
func (p *probeServer) handleProbe(caller rpc.Caller, request *wire.ProbeRequest) {
	isRequired := request.IsRequiredMember && p.directory.HasShard(request.Shard)
	if isRequired {
		p.stateSizes[request.Shard] = request.StateSize
	}
	refusal := p.checkDisk(request)
	if isRequired {
		p.declinedShards[request.Shard] = refusal != nil
	} else if refusal == nil {
		clear(p.declinedShards)
	}
	if refusal != nil {
		caller.Reply(refusal)
		return
	}
	isDiskFull := p.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient
	isUnfit := isDiskFull || p.endpoint.IsImpaired() || p.endpoint.IsStopping(p.endpoint.Self)
	caller.Reply(&wire.ProbeReply{
		Member:     wire.Member{Node: p.endpoint.Self, Incarnation: p.endpoint.Incarnation, Disk: p.endpoint.Disk.GetID()},
		IsDiskFull: isDiskFull,
		IsBusy:     isUnfit || !request.IsForJob && !p.reserveMembership(),
	})
}

// checkDisk returns nil if the disk accepts a state of the group that request is drawing.
func (p *probeServer) checkDisk(request *wire.ProbeRequest) *wire.Refusal {
	switch level := p.endpoint.Disk.GetSpaceLevel(); {
	case level >= env.SpaceVeryLow && !p.mayUseLastSpace(request, level):
		return &wire.Refusal{Reason: wire.RefusalDiskFull}
	case level == env.SpaceSufficient && p.endpoint.Disk.IsOverloaded():
		return &wire.Refusal{Reason: wire.RefusalOverloaded}
	}
	return nil
}

// acceptsState reports whether this node stores a first state of stateSize bytes in a group of shard. A group may have
// retained it, although it has declined the probe, or has received none because it is draining or was down. If that group
// isStalled, the state may also use the space of compactions.
func (p *probeServer) acceptsState(shard wire.ShardID, stateSize int, hasRestarted, isStalled bool) bool {
	disk := p.endpoint.Disk
	isUnprobed := hasRestarted || p.directory.Catalog.Roster.HasDrainingNode([]wire.NodeID{p.endpoint.Self})
	if !p.declinedShards[shard] && (!isUnprobed || disk.GetSpaceLevel() < env.SpaceVeryLow) {
		return true
	}
	// A restarted member is not ready without the state.
	if isStalled || hasRestarted && disk.GetSpaceLevel() != env.SpaceSufficient {
		return disk.FitsInFreeSpace(stateSize)
	}
	return p.checkDisk(&wire.ProbeRequest{IsRequiredMember: true, Shard: shard}) == nil && disk.FitsInFreeSpace(stateSize)
}

// mayUseLastSpace reports that no other node can take this one's role in the group that sent request.
// After a waiver or a divergence, the shard is closed until it rotates, so the successor may also use the space of compactions.
func (p *probeServer) mayUseLastSpace(request *wire.ProbeRequest, level env.SpaceLevel) bool {
	disk := p.endpoint.Disk
	if request.IsRequiredMember && p.load.awaitsSwitch(request.Shard) && disk.FitsInFreeSpace(p.estimateSuccessorBytes()) {
		return true
	}
	return level != env.SpaceExhausted && (request.IsForZone || request.IsRequiredMember && disk.HasSpaceFor(p.estimateSuccessorBytes()))
}

// estimateSuccessorBytes returns the size of a further state of every group that has or needs this node,
// because all may rotate at once.
func (p *probeServer) estimateSuccessorBytes() int {
	byteCount, localSizes := 0, p.load.estimateStateSizes()
	for _, size := range localSizes {
		byteCount += size
	}
	for shard, size := range p.stateSizes {
		byteCount += max(0, size-localSizes[shard])
	}
	return byteCount
}

// reserveMembership reports whether this node is below its limit of groups, and if so counts one more
// for reservationDuration. One block makes several shards rotate at once.
func (p *probeServer) reserveMembership() bool {
	now, roster := p.endpoint.Clock.Now(), p.directory.Catalog.Roster
	p.reservations = slices.DeleteFunc(p.reservations, func(expiry time.Duration) bool { return now >= expiry })
	groupCount := p.load.GetGroupCount() + max(len(p.reservations), p.replicas.CountPrecopies(p.directory))
	if groupCount >= placement.GetMembershipLimit(len(roster.Order), p.directory.GetShardCount(), roster.GroupSize) {
		return false
	}
	p.reservations = append(p.reservations, now+reservationDuration)
	return true
}

// releaseReservation must be called when this node has opened a new group.
func (p *probeServer) releaseReservation() {
	p.reservations = p.reservations[min(1, len(p.reservations)):]
}
