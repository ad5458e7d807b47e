package wire

//msgp:tuple ChangesRequest ChangesReply

// ChangesRequest asks a member, behind a barrier, for the changes after Position.
type ChangesRequest struct {
	Group GroupAddress
	// Position is zero for the member's own position.
	Position ChangePosition
	// Prefixes has the form of Token.GetPrefixes. The reply omits the tail's changes of other keys.
	Prefixes PrefixList
	// NeedsView asks for a view from ViewKey on, if the reply reaches the member's position.
	NeedsView bool
	ViewKey   string
	// MaxSize is the approximate limit on the bytes of the segments and changes, and separately of the view's values.
	MaxSize uint32
}

// ChangesReply has Segments and then Changes, which cover the sequences after the request's, up to LastSequence. If
// the request's position is of another generation, or outside ExpiredSequence and Position, it has neither.
type ChangesReply struct {
	Position        ChangePosition
	ExpiredSequence uint64
	// Version is the version counter at Position.
	Version     Version
	IsRestoring bool

	Segments     []Segment
	Changes      []Change
	LastSequence uint64
	View         *View
}
