package transport

import (
	"sync/atomic"
	"testing"
)

func TestConcurrentStreamProbesSucceed(t *testing.T) {
	first, second, _ := startPairWithSession(t)
	const callCount = 2 * maxPeerProbeCount
	var openCount atomic.Int32
	for range callCount {
		first.ProbeStream(second.nodeID, func() { openCount.Add(1) })
	}
	waitUntil(t, "each callback has run", func() bool { return openCount.Load() == callCount })
	if count := readState(first, func() int { return len(first.peers[second.nodeID].connections) }); count != 0 {
		t.Fatalf("%d connections are open, expected 0", count)
	}
}

func TestStreamProbeFailsWithoutAListener(t *testing.T) {
	first, second, _ := startPairWithSession(t)
	requireNoError(t, second.Close())
	var isOpen atomic.Bool
	first.ProbeStream(second.nodeID, func() { isOpen.Store(true) })
	waitUntil(t, "the probe has ended", func() bool {
		return readState(first, func() int { return len(first.peers[second.nodeID].probes) }) == 0
	})
	requireNoError(t, first.Close())
	if isOpen.Load() {
		t.Fatal("onOpen ran")
	}
}
