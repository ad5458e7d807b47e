package transport

import "time"

// Linux charges a datagram to the send buffer of its socket until ARP or neighbor discovery for its destination
// ends. For a host of the same subnet that is down, that holds up to 208 KiB for 3 s, so a few such hosts
// would fill the buffer and stop the datagrams to every other peer. Datagrams to silent peers therefore use a
// second socket with the same address. See journal/release-review.md.
const (
	// silenceTimeout is the time after which a peer that has sent nothing since a datagram to it is silent.
	silenceTimeout = 250 * time.Millisecond
	// silentProbeInterval separates the datagrams to a silent peer that still use the main socket. They reach
	// a peer that is up while the buffer of the second socket is full.
	silentProbeInterval = 500 * time.Millisecond
)

// silenceTracker selects the socket for the datagrams to one peer. An authentic datagram from the peer resets
// it to the zero value.
type silenceTracker struct {
	silentAt, nextProbeAt time.Duration
}

// recordSend reports whether the datagram that is sent at now must use the socket for silent peers.
func (s *silenceTracker) recordSend(now time.Duration) (isForSilentPeer bool) {
	switch {
	case s.silentAt == 0:
		s.silentAt = now + silenceTimeout
	case now < s.silentAt:
	case now >= s.nextProbeAt:
		s.nextProbeAt = now + silentProbeInterval
	default:
		return true
	}
	return false
}
