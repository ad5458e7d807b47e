package transport

import "time"

// Linux charges a datagram to the send buffer of its socket until ARP or neighbor discovery for its destination
// ends. For a host of the same subnet that is down, that holds up to 208 KiB for 3 s, so a few such hosts
// would fill the buffer and stop the datagrams to every other peer. Datagrams to unresponsive peers therefore use a
// second socket with the same address. See journal/release-review.md.
const (
	// unresponsiveTimeout is the time after which a peer that has sent nothing since a datagram to it is unresponsive.
	unresponsiveTimeout = 250 * time.Millisecond
	// unresponsiveProbeInterval separates the datagrams to an unresponsive peer that still use the main socket. They reach
	// a peer that is up while the buffer of the second socket is full.
	unresponsiveProbeInterval = 500 * time.Millisecond
)

// responseTracker selects the socket for the datagrams to one peer. An authentic datagram from the peer resets
// it to the zero value.
type responseTracker struct {
	unresponsiveAt, nextProbeAt time.Duration
}

// recordSend reports whether the datagram that is sent at now must use the socket for unresponsive peers.
func (s *responseTracker) recordSend(now time.Duration) (isForUnresponsivePeer bool) {
	switch {
	case s.unresponsiveAt == 0:
		s.unresponsiveAt = now + unresponsiveTimeout
	case now < s.unresponsiveAt:
	case now >= s.nextProbeAt:
		s.nextProbeAt = now + unresponsiveProbeInterval
	default:
		return true
	}
	return false
}
