package transport

import (
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestOnlyLostFragmentsAreResent(t *testing.T) {
	const fragmentCount = 40
	for name, isLost := range map[string]map[int64]bool{
		"first": {1: true}, "last": {fragmentCount: true}, "also when resent": {7: true, 9: true, fragmentCount + 1: true},
		"last three": {fragmentCount - 2: true, fragmentCount - 1: true, fragmentCount: true},
	} {
		t.Run(name, func(t *testing.T) {
			proxy := startProxy(t)
			requireDelivery(t, proxy.first, proxy.second, 1)
			var sentCount atomic.Int64
			proxy.setFilter(func(_ *testNode, datagram []byte) bool {
				return len(datagram) < fragmentSize || !isLost[sentCount.Add(1)]
			})
			requireDelivery(t, proxy.first, proxy.second, fragmentCount*fragmentSize)
			if count := sentCount.Load(); count >= 2*fragmentCount {
				t.Fatalf("%d fragments were sent for a message of %d", count, fragmentCount)
			}
		})
	}
}

func TestFragmentsThatMayWaitInAQueueAreNotRequested(t *testing.T) {
	for _, test := range []struct {
		fragmentCount      int
		received, expected uint64
	}{
		{6, 0b000011, 0b100000},
		{6, 0b001001, 0b100110},
		{6, 0b100011, 0b011100},
		{64, 1, 1 << 63},
		{64, 1 << 63, 1<<63 - 1},
	} {
		if requested := selectRequestedFragments(test.received, test.fragmentCount); requested != test.expected {
			t.Errorf("with %b of %d fragments, requested = %b, expected %b", test.received, test.fragmentCount, requested, test.expected)
		}
	}
}

func TestDuplicateOfResentFragmentStartsNoMessage(t *testing.T) {
	r, message := newReassembler(new(atomicCounters)), generatePayload(2*fragmentSize)
	first, second := getFragment(message, 5, 0), getFragment(message, 5, 1)
	r.addFragment(1, &first, 0)
	for partial := range r.awaited {
		partial.budget.TakeRequest(1, 2)
	}
	if r.addFragment(1, &second, 0) == nil || r.addFragment(1, &second, 0) != nil || len(r.awaited) != 0 {
		t.Fatalf("the message was not returned exactly once, or %d messages are awaited", len(r.awaited))
	}
}

func TestRetainedMessagesAreBounded(t *testing.T) {
	var retained retainedMessages
	message := outboundMessage{payload: generatePayload(maxFragmentedSize)}
	const lastID = 2 * maxRetainedByteCount / maxFragmentedSize
	for id := range uint64(lastID + 1) {
		retained.addMessage(message, id, 0)
	}
	if retained.byteCount > maxRetainedByteCount || retained.findMessage(0) != nil || retained.findMessage(lastID).id != lastID {
		t.Fatalf("%d messages with %d bytes are retained, expected only the newest", len(retained.messages), retained.byteCount)
	}
}

func TestFragmentSizeMatchesEnv(t *testing.T) {
	if fragmentSize != env.FragmentSize {
		t.Fatalf("fragmentSize is %d, and env.FragmentSize is %d", fragmentSize, env.FragmentSize)
	}
}
