package wire

//msgp:tuple StateRequest StateReply
//msgp:vartuple StatePiece

// StatePiece holds consecutive pages, records, results and copy sequences of a state, in the encoding of package index.
type StatePiece struct {
	Items []byte
}

// StateRequest asks a member for one piece of a committed state of Group.
type StateRequest struct {
	Group GroupAddress
	// Checkpoint names a state that the member has pinned. If it is zero, the member pins its current state.
	Checkpoint Checkpoint
	PieceIndex uint32
}

// StateReply answers a StateRequest. A piece after the last one is empty.
type StateReply struct {
	// Header and Checkpoint are set only with the first piece.
	Header     *State
	Checkpoint Checkpoint
	Piece      StatePiece
	HasMore    bool
}
