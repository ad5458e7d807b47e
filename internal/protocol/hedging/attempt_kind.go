package hedging

import "cmp"

// AttemptKind tells a node why a client sends a read. Its values are those of the HTTP API.
type AttemptKind string

// Only a FirstAttempt counts as demand. A node declines an EarlyHedge while its peers are congested, which independent
// clients cannot tell from an attack. Every other repeat is a Retry.
const (
	FirstAttempt AttemptKind = ""
	EarlyHedge   AttemptKind = "hedge"
	Retry        AttemptKind = "retry"
)

// GetName returns "first" for a FirstAttempt, whose value is empty.
func (k AttemptKind) GetName() string { return cmp.Or(string(k), "first") }
