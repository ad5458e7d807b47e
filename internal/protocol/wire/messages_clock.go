package wire

//msgp:tuple ClockRequest ClockReply

// ClockRequest asks any node for its wall clock.
type ClockRequest struct{}

// ClockReply carries the responder's own wall clock, never its estimate of the cluster time.
type ClockReply struct {
	WallTime Timestamp
}
