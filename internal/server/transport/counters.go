package transport

import "sync/atomic"

// DropCause is the reason for discarding a datagram, a frame, a message or a stream connection.
type DropCause uint8

// The causes of a drop.
const (
	// DropMalformed counts input with an invalid version, type or length.
	DropMalformed DropCause = iota
	// DropUnknownSource counts input whose node ID and source address are not in the roster.
	DropUnknownSource
	// DropUnknownSession counts input for a session or a challenge that this node does not have.
	DropUnknownSession
	// DropAuthentication counts invalid signatures, authentication tags and stream handshakes.
	DropAuthentication
	// DropReplay counts datagrams that are duplicates, or older than the replay window.
	DropReplay
	// DropReassembly counts incomplete fragmented messages that expired or were evicted.
	DropReassembly
	// DropUnknownDestination counts messages for a node that is not a peer.
	DropUnknownDestination
	// DropOversize counts messages larger than env.MaxMessageSize.
	DropOversize
	// DropQueueFull counts messages, frames and streams that exceeded a count or byte limit.
	DropQueueFull
	// DropHandshakeTimeout counts frames that expired while they waited for a session.
	DropHandshakeTimeout
	// DropSocketError counts datagrams that the kernel refused to send.
	DropSocketError
	// DropStreamFailure counts outbound messages whose stream failed.
	DropStreamFailure
	// DropCauseCount is the number of causes.
	DropCauseCount
)

var dropCauseNames = [DropCauseCount]string{
	DropMalformed:          "malformed",
	DropUnknownSource:      "unknown_source",
	DropUnknownSession:     "unknown_session",
	DropAuthentication:     "authentication",
	DropReplay:             "replay",
	DropReassembly:         "reassembly",
	DropUnknownDestination: "unknown_destination",
	DropOversize:           "oversize",
	DropQueueFull:          "queue_full",
	DropHandshakeTimeout:   "handshake_timeout",
	DropSocketError:        "socket_error",
	DropStreamFailure:      "stream_failure",
}

// String returns a stable name for use as a metric label.
func (cause DropCause) String() string { return dropCauseNames[cause] }

// Counters are totals since Listen.
type Counters struct {
	// PacketsIn and PacketsOut count UDP datagrams, including those of handshakes.
	PacketsIn, PacketsOut uint64
	// BytesIn and BytesOut count UDP payloads and the messages on streams.
	BytesIn, BytesOut uint64
	// Handshakes counts established sessions.
	Handshakes uint64
	// HellosForOtherKeys counts the hellos that accept no current or retired key of this node. They may be spoofed.
	HellosForOtherKeys uint64
	// StreamsIn and StreamsOut count authenticated stream connections.
	StreamsIn, StreamsOut uint64
	// Drops is indexed by DropCause.
	Drops [DropCauseCount]uint64
}

type atomicCounters struct {
	packetsIn, packetsOut atomic.Uint64
	bytesIn, bytesOut     atomic.Uint64
	handshakes            atomic.Uint64
	hellosForOtherKeys    atomic.Uint64
	streamsIn, streamsOut atomic.Uint64
	drops                 [DropCauseCount]atomic.Uint64
}

func (c *atomicCounters) addDrops(cause DropCause, count int) { c.drops[cause].Add(uint64(count)) }

// GetCounters returns the current totals.
func (t *Transport) GetCounters() Counters {
	counters := Counters{
		PacketsIn:          t.counters.packetsIn.Load(),
		PacketsOut:         t.counters.packetsOut.Load(),
		BytesIn:            t.counters.bytesIn.Load(),
		BytesOut:           t.counters.bytesOut.Load(),
		Handshakes:         t.counters.handshakes.Load(),
		HellosForOtherKeys: t.counters.hellosForOtherKeys.Load(),
		StreamsIn:          t.counters.streamsIn.Load(),
		StreamsOut:         t.counters.streamsOut.Load(),
	}
	for cause := range counters.Drops {
		counters.Drops[cause] = t.counters.drops[cause].Load()
	}
	return counters
}
