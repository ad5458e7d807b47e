package wire

import "time"

//msgp:tuple Refusal RecoveringNotice WakeNotice BarrierRequest BarrierReply RecoveryRequest RecoveryReply
//msgp:tuple ProbeRequest ProbeReply PrecopyNotice PrecopyRequest FollowRequest FollowReply ProposeRequest Acknowledgement
//msgp:vartuple RaftMessage

// RefusalReason says why a node did not serve a request.
type RefusalReason uint8

// The reasons for a refusal.
const (
	// RefusalWrongGroup means that the node is not in that group, or knows a newer one.
	RefusalWrongGroup RefusalReason = iota
	// RefusalRecovering means that the member has restarted and has not recovered.
	RefusalRecovering
	RefusalNotLeader
	RefusalOverloaded
	RefusalUnavailable
	// RefusalMissingCopy means that a holder has no intact copy, or that a member reached none.
	RefusalMissingCopy
	// RefusalDiskFull means that a node has no free space for a copy.
	RefusalDiskFull
	// RefusalInProgress means that a pre-copy is not complete, and is advancing.
	RefusalInProgress
	// RefusalHotShard redirects a read to a relay.
	RefusalHotShard
	// RefusalInlineBudget means that a write relay accepts the write only with its value in the p-store.
	RefusalInlineBudget
	// RefusalOutdatedStep means that a NodeStepRequest does not apply to the current roster entry of its sender.
	RefusalOutdatedStep
)

// Refusal is a possible reply to any request.
type Refusal struct {
	Reason RefusalReason
	// Descriptor is the node's directory entry, with RefusalWrongGroup.
	Descriptor *Descriptor
	// Leader is the member's leader, if it has one, with RefusalNotLeader. See also NewLeaderOverload.
	Leader *NodeID
}

// NewLeaderOverload returns the refusal of a write that no node should repeat or send elsewhere, because the link of leader is full.
func NewLeaderOverload(leader NodeID) *Refusal {
	return &Refusal{Reason: RefusalOverloaded, Leader: &leader}
}

// IsLeaderOverload reports that r is from NewLeaderOverload.
func (r *Refusal) IsLeaderOverload() bool { return r.Reason == RefusalOverloaded && r.Leader != nil }

// Acknowledgement is the reply to a request that succeeded and has no result.
type Acknowledgement struct{}

// RaftMessage carries the fields of a raftpb.Message that members exchange.
type RaftMessage struct {
	Group      GroupAddress
	Type       int32
	Term       uint64
	Log        Position
	Commit     uint64
	IsReject   bool
	RejectHint uint64
	Entries    []Entry
	// Snapshot names the state of a MsgSnap, which the receiver fetches from the sender.
	Snapshot *Checkpoint
	// FenceSet is the sender's sorted fence set, on votes and their responses.
	FenceSet []Incarnation
	SentAt   Timestamp
	Applied  Checkpoint
	// LossyMembers, on a response, has the indexes of the members that lost a barrier request of the sender and answered a later one.
	LossyMembers []uint8
	// Recipients has the indexes of the members to which the receiver forwards this append.
	Recipients []uint8 `format:"8"`
	// Origin, on a forwarded append, is the index of its leader plus one.
	Origin uint8 `format:"8"`
}

// RecoveringNotice tells a leader that the sender has restarted since Group was drawn.
type RecoveringNotice struct {
	Group        GroupAddress
	HasRecovered bool
	// HasOtherDisk reports that the descriptor of Group names another disk for the sender.
	HasOtherDisk bool
}

// PrecopyNotice tells the members of Group which pre-copy a new leader must resume.
type PrecopyNotice struct {
	Group GroupAddress
	// Term is the term in which the sender started or resumed the pre-copy.
	Term    uint64
	Members []Member
	DrawnAt Timestamp
	Order   DrawOrder
	// Timeout is the time after which the pre-copy has failed, unless it advances.
	Timeout time.Duration
	// IsComplete reports that majority + 2k of Members have a copy.
	IsComplete bool
	// RetainedCount of Members did not answer the probe, and need no copy.
	RetainedCount uint8
}

// WakeNotice tells the members of Group that a request is waiting, so they must expect a commit soon.
type WakeNotice struct {
	Group GroupAddress
}

// BarrierRequest asks a member for the end of its log.
type BarrierRequest struct {
	Group   GroupAddress
	Applied Checkpoint
	// Inferred, unless zero, is an entry that a majority has acknowledged in its own term. A member that has it records that.
	Inferred Position
}

// BarrierReply describes the responder's synced log.
type BarrierReply struct {
	// Last is the newer of the last synced entry and the recovery floor.
	Last Position
	// Acknowledged is the last entry that this process synced while it was in that entry's own term.
	Acknowledged Position
	// Inferred is the newest BarrierRequest.Inferred that this process has recorded.
	Inferred Position
	Applied  Checkpoint
	// LedTerms holds terms that this process has led. Applied covers all that it has committed in them.
	LedTerms []uint64
	// Terms lists the terms of the entries after the asker's applied index. It is empty if those are compacted, or precede the floor.
	Terms []uint64
	// Keys lists the keys of the entries after the asker's applied index, unless AffectsAllKeys is set.
	Keys           []KeyHash
	AffectsAllKeys bool
	// RequestRate is the number of peer requests that the responder receives each second.
	RequestRate uint32
}

// RecoveryRequest is a Query if Term is zero, and otherwise a Raise.
type RecoveryRequest struct {
	Group       GroupAddress
	Term        uint64
	Incarnation Incarnation
	// IsUnverified reports that the current members among the Query's replies did not intersect every majority.
	IsUnverified bool
	// Applied is the newest checkpoint of the sender's disk.
	Applied Checkpoint
}

// RecoveryReply describes the responder's synced state, never its floor.
type RecoveryReply struct {
	Term uint64
	Disk DiskID
	Last Position
	// Committed is the newest entry that the responder knows to be committed.
	Committed Position
	// IsCurrent reports that Last needs no trust in the disk: the responder has not restarted, or has recovered and reached its floor.
	IsCurrent bool
	// HasUnverifiedRecovery reports that some member has recovered from disks alone.
	HasUnverifiedRecovery bool
	// IsDiverged reports that the responder's state contradicts RecoveryRequest.Applied. The other fields are then zero.
	IsDiverged bool
}

// ProbeRequest asks a node whether it can join a new group, or run a maintenance job.
type ProbeRequest struct {
	// IsForJob means that the node reserves no membership.
	IsForJob bool
	// IsForZone means that the group has no other candidate outside a large zone, so the node accepts with less free space.
	IsForZone bool
	// IsRequiredMember means that no successor can omit the node. It accepts if a further state of each shard fits on its disk.
	IsRequiredMember bool
	// Shard and StateSize, which is in bytes, are set with IsRequiredMember.
	Shard     ShardID
	StateSize int
}

// ProbeReply accepts a probe.
type ProbeReply struct {
	Member Member
	// IsBusy reports that the node has reached its limit of groups, is impaired, or has a full disk.
	IsBusy     bool
	IsDiskFull bool
}

// PrecopyRequest asks a node to copy the state of Group from Sources, which it tries in order.
type PrecopyRequest struct {
	Group   GroupAddress
	Sources []NodeID
	// MinIndex is an applied index that the copy must reach.
	MinIndex uint64
	// Incarnation is the process that answered the probe. Any other refuses.
	Incarnation Incarnation
}

// FollowRequest asks a member for the committed entries after Applied.
// The member replies once it has applied a later entry.
type FollowRequest struct {
	Group   GroupAddress
	Applied Checkpoint
	// LogEnd is the last synced entry of an asker that is a member.
	LogEnd Position
}

// FollowReply brings the asker toward the responder's applied index.
type FollowReply struct {
	// Committed, unless zero, is a committed entry that the asker's log has.
	Committed Position
	Entries   []Entry
	// NeedsState reports that the responder no longer has the entries, or that the asker's state contradicts its own.
	NeedsState bool
}

// ProposeRequest asks the leader to commit Command. The reply is its Result.
type ProposeRequest struct {
	Group   GroupAddress
	Command Command
	// IsLeaderUnresponsive reports that the leader has not answered an earlier attempt.
	IsLeaderUnresponsive bool
	// NeedsForwarding asks a follower to pass Command to its leader, which the sender may be unable to reach.
	NeedsForwarding bool
}
