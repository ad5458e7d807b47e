package wire

//msgp:tuple StopNotice PingRequest DemandRequest Demand OverloadRequest OverloadReply

// StopNotice says that the process of its sender is about to end. Its reply is an Acknowledgement.
type StopNotice struct{}

// PingRequest asks for an immediate Acknowledgement. One with Padding is its own reply. With
// one byte of Padding, that reply waits until the receiver has opened a stream to the sender.
type PingRequest struct {
	Padding []byte
}

// DemandRequest asks a node for its Demand.
type DemandRequest struct{}

// Demand is what a node's clients currently request each second, whether or not the node admits it.
type Demand struct {
	ReadRate uint64
	// FetchRate counts the bytes of the values that are too large to arrive with their version.
	FetchRate uint64
	// FirstReadRate and FirstFetchRate omit hedges and retries.
	FirstReadRate  uint64
	FirstFetchRate uint64
}

// OverloadRequest asks a node for an OverloadReply.
type OverloadRequest struct{}

// OverloadReply reports whether a node currently refuses most of its clients' reads for congestion.
type OverloadReply struct {
	IsOverloaded bool
}
