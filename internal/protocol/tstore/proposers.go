package tstore

import (
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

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

// proposerTable matches applied entries with the nodes that wait for their results. All attempts of one proposal
// share a nonce, so the group appends it once.
type proposerTable struct {
	*membership
	// sentResults is shared by the groups of a Store.
	sentResults *simplelru.LRU[proposalID, *wire.Result]
	// callers holds each node's newest attempt for each nonce.
	callers map[uint64][]rpc.Caller
}

func (t *proposerTable) isFull() bool { return len(t.callers) >= maxPendingProposals }

func (t *proposerTable) isWaiting(nonce uint64) bool { return t.callers[nonce] != nil }

// addCaller reports whether an earlier attempt with nonce is already pending.
func (t *proposerTable) addCaller(nonce uint64, caller rpc.Caller) (isPending bool) {
	if t.callers == nil {
		t.callers = map[uint64][]rpc.Caller{}
	}
	callers, isPending := t.callers[nonce]
	t.callers[nonce] = append(slices.DeleteFunc(callers, func(earlier rpc.Caller) bool { return earlier.Node == caller.Node }), caller)
	return isPending
}

// sendResult needs the lease, because a group that a reset has replaced must not report a write as saved.
func (t *proposerTable) sendResult(effect index.Effect) {
	if refusal := t.checkLease(); refusal != nil {
		t.sendReply(effect.Nonce, refusal)
		return
	}
	result := new(effect.Result)
	t.sentResults.Add(proposalID{t.address, effect.Nonce}, result)
	t.sendReply(effect.Nonce, result)
}

func (t *proposerTable) sendReply(nonce uint64, reply wire.Value) {
	for _, caller := range t.callers[nonce] {
		caller.Reply(reply)
	}
	delete(t.callers, nonce)
}

func (t *proposerTable) refuseAll(refusal *wire.Refusal) {
	for _, nonce := range slices.Sorted(maps.Keys(t.callers)) {
		t.sendReply(nonce, refusal)
	}
	t.callers = nil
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
	case properties.IsFromClient && s.IsClosedByDivergence(g.machine.state), isWrite && g.confirmer.refusesWrites():
		caller.Refuse(wire.RefusalUnavailable)
	// A coordinator with a later catalog may know that the restore has ended.
	case isWrite && s.directory.Catalog.Restore.RefusesWrites() && write.CatalogVersion <= s.directory.Catalog.Version:
		caller.Reply(&wire.Result{Status: wire.StatusRestoring})
	case request.Command.GetKind() == wire.KindCancel && g.mayOverlapLostGroup():
		caller.Reply(&wire.Result{Status: wire.StatusRestoring})
	case isWrite && g.proposals.refusesInlineValue(write):
		caller.Reply(&wire.Result{Status: wire.StatusDiskFull})
	case g.proposers.isFull():
		caller.Refuse(wire.RefusalOverloaded)
	default:
		if request.IsLeaderUnresponsive && !g.raft.isLeader() {
			g.wakeGroup()
		}
		if request.NeedsForwarding && g.forwarder.canForward() {
			g.forwarder.forwardProposal(caller, request)
		} else {
			g.proposals.queueProposal(&request.Command, &caller)
		}
	}
}
