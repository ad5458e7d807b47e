package wire

import "time"

//msgp:tuple TrafficRequest TrafficReport ItemRate

// Rate is a number of events in 1,000 s.
type Rate uint64

// NewRate returns the rate of count events in duration.
func NewRate(count uint64, duration time.Duration) Rate {
	return Rate(1000 * float64(count) / duration.Seconds())
}

// GetPerSecond returns the number of events a second.
func (rate Rate) GetPerSecond() float64 { return float64(rate) / 1000 }

// TrafficRequest asks any node for its TrafficReport, which it answers from memory.
type TrafficRequest struct{}

// TrafficReport describes the last seconds of a node's public listener.
type TrafficReport struct {
	// RequestRate counts each key of a batch, and includes RefusalRate.
	RequestRate, RefusalRate Rate
	// DroppedConnectionRate counts the connections that the listener has refused or evicted.
	DroppedConnectionRate Rate
	// Each list has the few items with the highest rates. Tokens has token IDs, which no catalog has checked.
	Keys, Prefixes, Tokens, Clients []ItemRate
	// If HasProbe is set, IsProbedPeerServing is the result of the node's last request to the public URL of ProbedPeer.
	HasProbe, IsProbedPeerServing bool
	ProbedPeer                    NodeID
}

// ItemRate is a lower bound of the rate of a key, a prefix, a token or a client address, apart from sampling error.
type ItemRate struct {
	Name string
	// IsTruncated means that Name is only the start of the item.
	IsTruncated bool
	Rate        Rate
}
