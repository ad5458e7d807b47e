package wire

import "time"

//msgp:tuple ClockRequest ClockReply ClockBaseline

// ClockRequest asks any node for its wall clock.
type ClockRequest struct{}

// ClockReply answers a ClockRequest.
type ClockReply struct {
	// WallTime is the responder's own wall clock, never its estimate of the cluster time.
	WallTime Timestamp
	Baseline ClockBaseline
}

// ClockBaseline is the measurement of the cluster time with which the sender will compare its next one. It may be zero.
type ClockBaseline struct {
	// Time is the measured time, advanced by Age of monotonic time.
	Time Timestamp
	Age  time.Duration
	// Lead is the sum of the backward steps before the measurement.
	Lead time.Duration
}
