package wire

//msgp:tuple CheckpointSyncRequest

// CheckpointSyncRequest asks a member for an Acknowledgement once its disk has the entries up to Applied, and the fact
// that they are committed.
type CheckpointSyncRequest struct {
	Group   GroupAddress
	Applied Checkpoint
}
