package tstore

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// installGrace is how long a new member waits for its own install before it accepts a leader's snapshot.
	installGrace = 2 * time.Second
	// sourceRetryDelay separates the attempts to fetch the source of a reset.
	sourceRetryDelay = 200 * time.Millisecond
)

// installer gives a member a whole state: the one from which its group starts, or a leader's snapshot. Each reaches
// the log as a MsgSnap, so Raft rejects one that is older than what the member has.
type installer struct {
	*membership
	raft     *raftNode
	machine  *stateMachine
	recovery *recovery
	replicas *statetransfer.Replicas
	probes   *probeServer

	snapshotTransfer *statetransfer.Transfer
	// hasRequestedSource is set once fetchResetSource has started.
	hasRequestedSource bool
	// leaderAppliedIndex is the highest index that a leader has reported as applied.
	leaderAppliedIndex uint64
	// isGroupStalled is set once a request has waited for missingTimeout without a commit, which may need this member.
	isGroupStalled bool
}

// acceptsState reports whether the member stores a state of stateSize bytes now. Until then it is a member without the
// state, and the leader repeats its snapshot.
func (i *installer) acceptsState(stateSize int) bool {
	return i.machine.hasState() || i.probes.acceptsState(i.address.Shard, stateSize, i.recovery.hasRestarted, i.isGroupStalled)
}

func (i *installer) recordLeaderProgress(applied wire.Checkpoint) {
	i.leaderAppliedIndex = max(i.leaderAppliedIndex, applied.Position.Index)
}

// expectCommit repeats an install that acceptsState has postponed, unless a leader applies an entry within missingTimeout.
func (i *installer) expectCommit() {
	if i.acceptsState(0) {
		return
	}
	appliedIndex := i.leaderAppliedIndex
	i.endpoint.Clock.RunAfter(missingTimeout, func() {
		if i.leaderAppliedIndex == appliedIndex && !i.isRetired {
			i.isGroupStalled = true
			i.startInstall(i.endpoint.Self)
		}
	})
}

// isInstalling reports that the first state is probably on its way.
func (i *installer) isInstalling() bool {
	isExpected := i.getAge() < installGrace || i.replicas.IsAdvancing(i.address.Shard)
	return isExpected && !i.machine.hasState()
}

// startInstall obtains the predecessor's state at exactly its seal, preferably from source. A reset group
// has no predecessor. It does nothing for a member that has a state, and may be repeated.
func (i *installer) startInstall(source wire.NodeID) {
	switch {
	case i.machine.hasState():
	case i.descriptor.IsReset():
		i.installResetState()
	case !i.snapshotTransfer.IsRunning() && i.acceptsState(0):
		i.replicas.FetchInitialState(i.descriptor, source, func(state *index.State) {
			if i.acceptsState(estimateRecentStateSize(state)) {
				i.installState(state.Clone())
			}
		})
	}
}

// installState gives an empty log the state from which the group starts. A MsgSnap without a term or a
// sender keeps the member's term and vote.
func (i *installer) installState(state *index.State) {
	if !i.machine.hasState() {
		i.raft.stepSnapshot(&pb.Message{Type: pb.MsgSnap.Enum()}, state.AdoptFormat(i.descriptor))
	}
}

// installResetState installs the first state of a reset group, only on the disk that its descriptor names.
// Any other disk may replace one that held restored keys.
func (i *installer) installResetState() {
	switch source := i.descriptor.Source; {
	case !i.hasListedDisk():
	case source == nil:
		i.installState(index.NewResetState(i.descriptor))
	case len(source.Nodes) > 0 && !i.hasRequestedSource:
		i.hasRequestedSource = true
		i.fetchResetSource()
	}
}

// fetchResetSource asks random nodes of the descriptor's source, until this member has a state from one or from its leader.
func (i *installer) fetchResetSource() {
	if i.machine.hasState() || i.isRetired {
		return
	}
	source := i.descriptor.Source
	statetransfer.Start(i.endpoint, source.Nodes[i.endpoint.Random.IntN(len(source.Nodes))], source.Group, wire.Checkpoint{}, func(state *index.State) {
		if state != nil && !i.isRetired && source.HasCheckpoint(state.GetCheckpoint()) {
			i.installState(state.StartReset(i.descriptor))
		}
		i.endpoint.Clock.RunAfter(sourceRetryDelay, i.fetchResetSource)
	})
}

// fetchSnapshot steps a MsgSnap once its state has arrived from the sender, which is only a delay to Raft.
func (i *installer) fetchSnapshot(sender int, message *pb.Message, checkpoint wire.Checkpoint) {
	if i.snapshotTransfer.IsRunning() || i.isInstalling() || !i.acceptsState(0) {
		return
	}
	i.snapshotTransfer = statetransfer.Start(i.endpoint, i.nodes[sender], i.address, checkpoint, func(state *index.State) {
		if state != nil && !i.recovery.isRecovering && i.acceptsState(estimateRecentStateSize(state)) {
			i.raft.stepSnapshot(message, state)
		}
	})
}

func (i *installer) cancelSnapshot() { i.snapshotTransfer.Cancel() }

// handlePrecopy accepts only a request for this process, because the successor's descriptor will name its incarnation.
func (s *Store) handlePrecopy(caller rpc.Caller, request *wire.PrecopyRequest) {
	g, shard := s.findGroup(request.Group), request.Group.Shard
	isMemberWithState, isMemberWithoutState := g != nil && g.machine.hasState(), g != nil && !g.machine.hasState()
	switch {
	case request.Incarnation != s.endpoint.Incarnation || len(request.Sources) == 0 || !s.directory.HasShard(shard):
		caller.Refuse(wire.RefusalUnavailable)
	case s.directory.GetDescriptor(shard).Group.Epoch > request.Group.Epoch:
		caller.Reply(getRedirect(s.directory, shard))
	case isMemberWithState && g.recovery.checkActive() == nil:
		caller.Reply(&wire.Acknowledgement{})
	// The pre-copy would cancel the install, which uses the same replica.
	case isMemberWithoutState && s.replicas.IsInstalling(request.Group):
		caller.Refuse(wire.RefusalInProgress)
	default:
		s.replicas.ServePrecopy(caller, request)
	}
}
