package api

import "time"

// The timeouts of a client's request, from its arrival at the machine.
const (
	// ReadTimeout leaves a client the time to receive an explicit error within 2 s.
	ReadTimeout  = 1500 * time.Millisecond
	WriteTimeout = 4 * time.Second
)

// Origin says who sent a request, and when. The zero value is a request that the node itself starts now.
type Origin struct {
	// Client is a hash of the client's IPv4 address or IPv6 /64. It is comparable only within one process.
	Client uint64
	// Age is the time since the request reached the machine, less the time that the client took to send its body.
	// It counts against the operation's timeout.
	Age time.Duration
	// ProcessorWait is the part of Age in which a read has waited only for the node's processor, or zero if that is unknown.
	ProcessorWait time.Duration
	// IsRepeat is the client's claim that the request is a hedge or a retry.
	IsRepeat bool
}
