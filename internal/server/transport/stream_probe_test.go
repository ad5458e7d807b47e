package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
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

// startStreamProxy also forwards one TCP connection from first to second, with at most maxByteCount bytes in that direction.
func startStreamProxy(t *testing.T, maxByteCount int64) *testProxy {
	proxy := startProxy(t)
	listener, err := net.Listen("tcp4", proxy.sockets[proxy.first].LocalAddr().String())
	if errors.Is(err, syscall.EADDRINUSE) {
		return startStreamProxy(t, maxByteCount)
	}
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		defer closeSocket(inbound)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
		outbound, err := dialer.Dial("tcp4", proxy.second.config.ListenAddress)
		if err != nil {
			return
		}
		defer closeSocket(outbound)
		go func() { _, _ = io.Copy(inbound, outbound) }()
		_, _ = io.CopyN(outbound, inbound, maxByteCount)
	}()
	return proxy
}

func TestStreamProbeNeedsAFullSizeSegment(t *testing.T) {
	const jumboFrameSize = 9000
	for maxByteCount, expected := range map[int64]bool{jumboFrameSize: false, 2 * jumboFrameSize: true} {
		proxy := startStreamProxy(t, maxByteCount)
		first, second := proxy.first, proxy.second
		requireDelivery(t, first, second, 1)
		requireDelivery(t, second, first, 1)
		var isOpen atomic.Bool
		first.ProbeStream(second.nodeID, func() { isOpen.Store(true) })
		waitUntil(t, "the probe has ended", func() bool {
			return readState(first, func() int { return len(first.peers[second.nodeID].probes) }) == 0
		})
		requireNoError(t, first.Close())
		if isOpen.Load() != expected {
			t.Errorf("maxByteCount=%d: isOpen is %t, expected %t", maxByteCount, isOpen.Load(), expected)
		}
	}
}
