package wire

import "slices"

//msgp:vartuple Checkpoint
//msgp:tuple DiagnosisRequest Diagnosis

// StateDigest is a non-cryptographic hash of a shard's state. It covers the state's encoding, which differed between the
// formats up to FirstRollingFormat, so its top byte is that format. Later programs all compute the same digest for a state.
type StateDigest uint64

const stateDigestVersionShift = 56

// NewStateDigest returns the digest for hash.
func NewStateDigest(hash uint64) StateDigest {
	return FirstRollingFormat<<stateDigestVersionShift | StateDigest(hash>>(64-stateDigestVersionShift))
}

// Contradicts reports whether d and other are different digests of the same format version.
func (d StateDigest) Contradicts(other StateDigest) bool {
	return d != other && d>>stateDigestVersionShift == other>>stateDigestVersionShift
}

// Checkpoint identifies a replica's state. It is zero for a replica without one.
type Checkpoint struct {
	Position Position
	Digest   StateDigest
}

// DiagnosisRequest asks a member why Group does not serve. It needs no quorum. The reply is a Diagnosis.
type DiagnosisRequest struct {
	Group GroupAddress
	// WaivedNodes lists the nodes that the member must stop waiting for, if TokenHash names an admin token.
	WaivedNodes []NodeID
	TokenHash   Digest
	// Applied, unless zero, makes any node only compare it with its own checkpoints of Group, which may be retired.
	Applied Checkpoint
}

// Diagnosis says why a group does not serve.
type Diagnosis struct {
	// AwaitedNodes are the nodes whose replies, from their original disks, a recovery lacks.
	AwaitedNodes []NodeID
	// SilentNodes are those of AwaitedNodes that have not replied to a recovery at all.
	SilentNodes []NodeID
	// Newest is the newest entry that a responder has synced or applied, and NewestNodes are the responders that have it.
	Newest      Position
	NewestNodes []NodeID
	// DivergedEpoch, unless zero, is an epoch with different replicas that the shard has not recorded yet.
	DivergedEpoch Epoch
	// HasState reports that a responder holds a state of the group.
	HasState bool
	// HasLease reports that a responder holds a lease, or that the group needs none.
	HasLease bool
	// CommandError, unless empty, says why a responder has stopped at a committed entry.
	CommandError string
	// Applied answers DiagnosisRequest.Applied with the responder's last checkpoint, or zero.
	Applied Checkpoint
}

// LosesNewestEntry reports that a recovery without waivedNodes would have no reply from any of NewestNodes.
func (d *Diagnosis) LosesNewestEntry(waivedNodes []NodeID) bool {
	return len(d.NewestNodes) > 0 && !slices.ContainsFunc(d.NewestNodes, func(node NodeID) bool {
		return !slices.Contains(waivedNodes, node) || !slices.Contains(d.SilentNodes, node)
	})
}
