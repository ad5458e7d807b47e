package wire

//msgp:ignore Waits
//msgp:tuple WaitNotice

// WaitCause is what a read has waited for. It affects only counters and logs.
type WaitCause uint8

// The causes. docs/monitoring.md describes them.
const (
	WaitQueue WaitCause = iota
	WaitTransit
	WaitSilentMember
	WaitSilentRelay
	WaitRefusals
	WaitRelayBatch
	WaitBarrier
	WaitPage
	WaitValue
	WaitDisk
	// WaitShardDown takes no time: the read fails at once, because earlier reads of its shard are unanswered.
	WaitShardDown
	WaitCauseCount
)

func (c WaitCause) String() string {
	return [WaitCauseCount]string{
		"queue", "transit", "silent_member", "silent_relay", "refusals", "relay_batch", "barrier", "page", "value", "disk", "shard_down",
	}[c]
}

// Waits holds the milliseconds for which a request has waited at its receiver, by cause.
type Waits [WaitCauseCount]uint16

// GetLongestCause returns the first of the causes with the longest wait.
func (w Waits) GetLongestCause() (longest WaitCause) {
	for cause := range WaitCauseCount {
		if w[cause] > w[longest] {
			longest = cause
		}
	}
	return longest
}

// WaitNotice tells the sender of a read what it still waits for. A refusal might come after its deadline, and a hedge's answer
// would hide the cause.
type WaitNotice struct {
	RequestID uint64
	Cause     WaitCause
}
