package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestReassemblyToleratesReorderingAndDuplicates(t *testing.T) {
	r, message := newReassembler(new(atomicCounters)), generatePayload(maxFragmentedSize)
	order := rand.New(rand.NewPCG(1, 2)).Perm(maxFragmentCount)
	lastFragment := getFragment(message, 5, order[0])
	for _, index := range append(order[1:], order[1:]...) {
		fragment := getFragment(message, 5, index)
		if r.addFragment(1, &fragment, 0) != nil {
			t.Fatal("an incomplete message was returned")
		}
	}
	if r.addFragment(2, &lastFragment, 0) != nil {
		t.Fatal("a fragment from another node completed the message")
	}
	if !bytes.Equal(r.addFragment(1, &lastFragment, 0), message) {
		t.Fatal("the last fragment did not return the original message")
	}
}

func TestReassemblyBoundsMemoryAndExpiresMessages(t *testing.T) {
	r, message := newReassembler(new(atomicCounters)), generatePayload(maxFragmentedSize)
	for id := range uint64(2 * maxReassemblyByteCount / maxFragmentedSize) {
		fragment := getFragment(message, id, 0)
		r.addFragment(1, &fragment, 0)
		if r.byteCount > maxReassemblyByteCount {
			t.Fatalf("byteCount is %d, above the limit", r.byteCount)
		}
	}
	fragment := getFragment(message, 0, 0)
	r.addFragment(2, &fragment, reassemblyTimeout+1)
	if len(r.elements) != 1 || r.byteCount != len(message) {
		t.Fatalf("%d messages with %d bytes remain, expected only the newest", len(r.elements), r.byteCount)
	}
}
