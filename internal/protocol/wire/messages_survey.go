package wire

//msgp:tuple PingRequest DemandRequest Demand

// PingRequest asks for an immediate Acknowledgement. One with Padding is its own reply.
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
