package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFirstContactAddsTwoDatagrams(t *testing.T) {
	proxy := startProxy(t)
	recording := proxy.startRecording()
	requireDelivery(t, proxy.first, proxy.second, 1024+200)
	requireDelivery(t, proxy.second, proxy.first, 1024+200)
	var kinds []packetType
	for _, datagram := range recording() {
		kinds = append(kinds, packetType(datagram[1]))
	}
	if expected := []packetType{packetHello, packetOffer, packetAccept, packetData}; !slices.Equal(kinds, expected) {
		t.Fatalf("packet types are %v, expected %v", kinds, expected)
	}
	if !readState(proxy.first, func() bool { return proxy.first.peers[2].current.unconfirmedBlock == nil }) {
		t.Error("the answer has not confirmed the session")
	}
}

func TestSecondUnansweredMessageConfirmsTheSession(t *testing.T) {
	proxy := startProxy(t)
	requireDelivery(t, proxy.first, proxy.second, 10)
	requireDelivery(t, proxy.first, proxy.second, 10)
	waitUntil(t, "the session is confirmed", func() bool {
		return readState(proxy.first, func() bool { return proxy.first.peers[2].current.unconfirmedBlock == nil })
	})
}

func TestSimultaneousInitiationCreatesOneSession(t *testing.T) {
	first, second := listenNode(t, newTestConfig(t, 1)), listenNode(t, newTestConfig(t, 2))
	connectNodes(first, second)
	first.sendNow(2, []byte("from first"))
	second.sendNow(1, []byte("from second"))
	first.startCollecting()
	second.startCollecting()
	first.requireMessage(t, 2, []byte("from second"))
	second.requireMessage(t, 1, []byte("from first"))
	first.requireHandshakeCount(t, 1)
	second.requireHandshakeCount(t, 1)
}

func TestRestartOfReceiverLosesNoMessage(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	requireNoError(t, second.Close())
	restarted := startNode(t, second.config)
	connectNodes(first, restarted)
	expected := make(map[string]bool)
	for _, size := range []int{100, 1200, 16 << 10, 100, streamMessageSize} {
		payload := generatePayload(size)
		expected[string(payload)] = true
		first.sendNow(2, payload)
	}
	for len(expected) > 0 {
		payload := string(restarted.receiveMessage(t).Payload)
		if !expected[payload] {
			t.Fatalf("received an unexpected or duplicate payload of %d bytes", len(payload))
		}
		delete(expected, payload)
	}
	restarted.requireHandshakeCount(t, 1)
}

func TestRestartOfSenderReplacesSession(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	requireNoError(t, first.Close())
	restarted := startNode(t, first.config)
	connectNodes(restarted, second)
	requireDelivery(t, restarted, second, 10)
	requireDelivery(t, second, restarted, 10)
	restarted.requireHandshakeCount(t, 1)
}

func TestLostHandshakePacketIsRetransmitted(t *testing.T) {
	for name, lostKind := range map[string]packetType{"hello": packetHello, "offer": packetOffer} {
		t.Run(name, func(t *testing.T) {
			proxy := startProxy(t)
			proxy.dropFirstPacket(lostKind)
			requireDelivery(t, proxy.first, proxy.second, 10)
		})
	}
}

func TestLostAcceptLosesOnlyItsOwnFrames(t *testing.T) {
	proxy := startProxy(t)
	proxy.dropFirstPacket(packetAccept)
	proxy.first.Send(2, make([]byte, maxUnfragmentedSize))
	requireDelivery(t, proxy.first, proxy.second, 10)
	proxy.first.requireHandshakeCount(t, 1)
}

// The sender repeats its message, as the layers above do.
func TestDeliveryUnderInboundLoss(t *testing.T) {
	for _, lossPercent := range []int{40, 90} {
		for _, isSenderLossy := range []bool{false, true} {
			t.Run(fmt.Sprintf("loss=%d/isSenderLossy=%t", lossPercent, isSenderLossy), func(t *testing.T) {
				t.Parallel()
				proxy, random := startProxy(t), rand.New(rand.NewPCG(1, 2))
				proxy.setFilter(func(to *testNode, _ []byte) bool {
					return (to == proxy.first) != isSenderLossy || random.IntN(100) >= lossPercent
				})
				payload := generatePayload(1000)
				waitUntil(t, "a message arrives", func() bool {
					proxy.first.sendNow(2, payload)
					return len(proxy.second.received) > 0
				})
				proxy.second.requireMessage(t, 1, payload)
				proxy.second.requireHandshakeCount(t, 1)
			})
		}
	}
}

func TestUnreachablePeerHasBoundedQueueAndLeavesNoTimer(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t)
	proxy.setFilter(func(*testNode, []byte) bool { return false })
	sender := proxy.first
	for range maxWaitingFrameCount + 7 {
		sender.Send(2, []byte("waiting"))
	}
	sender.Flush()
	sender.waitForDrops(t, DropHandshakeTimeout, maxWaitingFrameCount)
	if counters := sender.GetCounters(); counters.Drops[DropQueueFull] != 7 || counters.PacketsOut > 2 {
		t.Errorf("counters are %+v, expected 7 queue_full drops and at most 2 hellos", counters)
	}
	if !readState(sender, func() bool { return sender.sender.retryAt == 0 && sender.sender.queuedFrameCount == 0 }) {
		t.Error("a timer or a frame remains after every frame expired")
	}
	proxy.setFilter(nil)
	requireDelivery(t, sender, proxy.second, 10)
}

func TestSendCountLimitStartsNewSession(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	first.mutex.Lock()
	exhausted := first.peers[2].current
	exhausted.sendCount = maxSendCount - 1
	first.mutex.Unlock()
	requireDelivery(t, first, second, 16<<10)
	second.requireHandshakeCount(t, 2)
	if count := readState(first, func() uint32 { return exhausted.sendCount }); count != maxSendCount {
		t.Fatalf("sendCount of the old session is %d, expected %d", count, maxSendCount)
	}
}

func TestExpiredIdentityIsReplaced(t *testing.T) {
	first, _ := startPair(t)
	first.mutex.Lock()
	defer first.mutex.Unlock()
	now := first.getTime()
	initial := first.getPendingHandshake(first.peers[2], now)
	if first.getPendingHandshake(first.peers[2], now+identityLifetime) != initial {
		t.Error("the pending handshake changed within identityLifetime")
	}
	later := first.getPendingHandshake(first.peers[2], now+identityLifetime+1)
	if later.challenge == initial.challenge || bytes.Equal(later.identity.ephemeralKey.Bytes(), initial.identity.ephemeralKey.Bytes()) {
		t.Error("the challenge or the X25519 key outlived identityLifetime")
	}
}

func TestPingIsAnsweredAfterTheSendCountLimit(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	requireDelivery(t, second, first, 10)
	second.mutex.Lock()
	second.peers[1].current.sendCount = maxSendCount
	second.mutex.Unlock()
	requireDelivery(t, first, second, streamMessageSize)
}
