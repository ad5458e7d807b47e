package tstore

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxPendingProposals bounds the proposals of one group that are queued or undecided.
const maxPendingProposals = 4096

// maxSentResultCount covers several seconds of a busy leader's proposals.
const maxSentResultCount = 2048

// proposalID identifies the attempts to commit one command in one group.
type proposalID struct {
	group wire.GroupAddress
	nonce uint64
}

// proposalState batches proposals, and matches applied entries with their proposers. A member without a
// leader queues them too, and answers once it knows the leader.
type proposalState struct {
	queue []*pb.Entry
	// seal, unless nil, ends the next batch.
	seal *wire.Descriptor
	// callers holds each node's newest attempt for each nonce.
	callers map[uint64][]rpc.Caller
	// unconfirmed holds the results that wait for confirmResults.
	unconfirmed []index.Effect
	// nextAppendAt is the earliest time of the next batch. getAppendTime returns the actual one.
	nextAppendAt   time.Duration
	lingerUntil    time.Duration
	hasUrgentEntry bool
	mergedCount    int
	timer          env.Timer
}

// mayOverlapLostGroup reports that the shard is not known to have opened since its reset. The lost group may save
// writes until then, so this one must not report any as failed. The opening expires their IDs.
func (g *group) mayOverlapLostGroup() bool {
	generation := g.address.Epoch.GetGeneration()
	return generation > 0 && (!g.machine.hasState() || g.machine.state.Metadata.RestoredGeneration < generation)
}

func (s *Store) handlePropose(caller rpc.Caller, request *wire.ProposeRequest) {
	g, refusal := s.findActiveGroup(request.Group)
	sentResult, isAnswered := s.sentResults.Peek(proposalID{request.Group, request.Command.Nonce})
	properties := request.Command.GetKind().GetProperties()
	write, isWrite := request.Command.Body.(*wire.Write)
	switch {
	case isAnswered:
		// This is equivalent to a delayed duplicate of the reply. A second entry would cost a copy for each member.
		caller.Reply(sentResult)
	case refusal != nil:
		caller.Reply(refusal)
	case properties.IsLeaderOnly || request.Command.Nonce == 0:
		caller.Reply(&wire.Result{Status: wire.StatusMalformed})
	case properties.IsFromClient && s.IsClosedByDivergence(g.machine.state), isWrite && g.refusesUnconfirmableWrite():
		caller.Refuse(wire.RefusalUnavailable)
	// A coordinator with a later catalog may know that the restore has ended.
	case isWrite && s.directory.Catalog.Restore.RefusesWrites() && write.CatalogVersion <= s.directory.Catalog.Version:
		caller.Reply(&wire.Result{Status: wire.StatusRestoring})
	case request.Command.GetKind() == wire.KindCancel && g.mayOverlapLostGroup():
		caller.Reply(&wire.Result{Status: wire.StatusRestoring})
	case isWrite && g.refusesInlineValue(write):
		caller.Reply(&wire.Result{Status: wire.StatusDiskFull})
	case len(g.proposals.callers) >= maxPendingProposals:
		caller.Refuse(wire.RefusalOverloaded)
	default:
		if request.IsLeaderUnresponsive && !g.raft.isLeader() {
			g.wakeGroup()
		}
		if request.NeedsForwarding && g.canForwardProposal() {
			g.forwardProposal(caller, request)
		} else {
			g.queueProposal(&request.Command, &caller)
		}
	}
}

func (g *group) queueProposal(command *wire.Command, caller *rpc.Caller) {
	if caller != nil {
		if g.proposals.callers == nil {
			g.proposals.callers = map[uint64][]rpc.Caller{}
		}
		callers, isPending := g.proposals.callers[command.Nonce]
		callers = slices.DeleteFunc(callers, func(earlier rpc.Caller) bool { return earlier.Node == caller.Node })
		if g.proposals.callers[command.Nonce] = append(callers, *caller); isPending {
			return
		}
	}
	if command.Token != 0 {
		command.ResultLimit = uint32(g.computeResultLimit())
	}
	g.proposals.queue = append(g.proposals.queue, &pb.Entry{Data: wire.EncodeCommand(command)})
	g.proposals.mergedCount += len(command.Merged)
	g.extendLinger(command.GetKind().GetProperties().MayLinger)
	g.raft.scheduleReady()
}

// proposeProgress makes sure that an entry is on its way to be committed.
func (g *group) proposeProgress() {
	if len(g.proposals.queue) > 0 {
		g.extendLinger(false)
		g.raft.scheduleReady()
	} else if !g.leader.hasUndecidedEntries() {
		g.queueProposal(&wire.Command{Body: &wire.NoOp{}}, nil)
	}
}

// flushProposals appends the queue as one batch. While a sync or the pacing delays it, the queue grows.
func (g *group) flushProposals() {
	switch now := g.endpoint.Clock.Now(); {
	case len(g.proposals.queue) == 0 && g.proposals.seal == nil || !g.raft.hasLeader():
	case !g.raft.isLeader():
		g.refuseProposals(&wire.Refusal{Reason: wire.RefusalNotLeader, Leader: &g.nodes[g.raft.getLeaderIndex()]})
	case now < g.getAppendTime():
		g.scheduleAppend(g.getAppendTime())
	case !g.log.isSyncing():
		g.proposals.nextAppendAt = now + getAppendInterval(len(g.nodes))
		g.proposals.lingerUntil, g.proposals.hasUrgentEntry, g.proposals.mergedCount = g.proposals.nextAppendAt, false, 0
		entries := g.proposals.queue
		if g.proposals.seal != nil {
			entries = append(entries, g.encodeSeal(g.proposals.seal, entries))
		}
		g.proposals.queue, g.proposals.seal = nil, nil
		g.leader.appendEntries(entries)
	}
}

func (g *group) completeProposal(entry wire.Entry, effect index.Effect) {
	switch {
	case g.proposals.callers[effect.Nonce] == nil:
	case g.needsZoneConfirmation(entry, &effect.Result):
		g.proposals.unconfirmed = append(g.proposals.unconfirmed, effect)
	default:
		g.sendResult(effect)
	}
}

func (g *group) sendResult(effect index.Effect) {
	if refusal := g.checkLease(); refusal != nil {
		g.answerProposal(effect.Nonce, refusal)
		return
	}
	result := new(effect.Result)
	g.store.sentResults.Add(proposalID{g.address, effect.Nonce}, result)
	g.answerProposal(effect.Nonce, result)
}

func (g *group) answerProposal(nonce uint64, reply wire.Value) {
	for _, caller := range g.proposals.callers[nonce] {
		caller.Reply(reply)
	}
	delete(g.proposals.callers, nonce)
}

// refuseProposals tells every proposer to try elsewhere. An entry that is in the log may still commit.
func (g *group) refuseProposals(refusal *wire.Refusal) {
	for _, nonce := range slices.Sorted(maps.Keys(g.proposals.callers)) {
		g.answerProposal(nonce, refusal)
	}
	g.proposals = proposalState{}
}
