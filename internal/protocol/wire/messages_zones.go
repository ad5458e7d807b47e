package wire

//msgp:tuple CheckpointSyncRequest CheckpointSyncReply RelayProbeRequest

// CheckpointSyncRequest asks a member for a CheckpointSyncReply once its disk has the entries up to Applied, and the fact
// that they are committed.
type CheckpointSyncRequest struct {
	Group   GroupAddress
	Applied Checkpoint
}

// CheckpointSyncReply confirms a CheckpointSyncRequest.
type CheckpointSyncReply struct {
	// IsDiskFull reports that the member's remaining space is only for freeing space.
	IsDiskFull bool
}

// RelayProbeRequest asks a member to probe Nodes for its leader. It forwards the first ProbeReply.
type RelayProbeRequest struct {
	Group GroupAddress
	Nodes []NodeID
}
