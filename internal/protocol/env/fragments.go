package env

import "time"

// A Network sends a message of up to MaxFragmentCount fragments as datagrams, and a larger one on a stream.
const (
	FragmentSize     = 1277
	MaxFragmentCount = 64
)

const (
	firstResendDelay      = 10 * time.Millisecond
	maxResendRequestCount = 5
)

// FullDatagramMessageSize is the size of a message whose last two fragments share a datagram of the maximum size,
// whatever else is queued for the peer.
const FullDatagramMessageSize = 2*FragmentSize + 113

// GetFragmentCount returns the number of fragments of a message of messageSize bytes.
func GetFragmentCount(messageSize int) int { return (messageSize + FragmentSize - 1) / FragmentSize }

// ResendBudget decides when the receiver of an incomplete message requests the missing fragments. It requests no
// more fragments in all than the message has, so no loss rate more than doubles the cost of a message.
type ResendBudget struct {
	RequestCount   int
	requestedCount int
}

// GetDelay returns the time from the last fragment or request to the next request.
func (b *ResendBudget) GetDelay() time.Duration { return firstResendDelay << b.RequestCount }

// TakeRequest reports whether missingCount of the message's fragmentCount fragments may be requested.
func (b *ResendBudget) TakeRequest(missingCount, fragmentCount int) bool {
	if b.RequestCount == maxResendRequestCount || b.requestedCount+missingCount > fragmentCount {
		return false
	}
	b.RequestCount++
	b.requestedCount += missingCount
	return true
}
