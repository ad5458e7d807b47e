package wire

//msgp:tuple ClockRequest ClockReply

// ClockRequest asks any node for its wall clock.
type ClockRequest struct{}

// ClockReply answers a ClockRequest.
type ClockReply struct {
	// WallTime is the responder's own wall clock, never its estimate of the cluster time.
	WallTime Timestamp
}
