package transport

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRoundTripAtEverySize(t *testing.T) {
	sizes := []int{0, 1, 1224, maxUnfragmentedSize, maxUnfragmentedSize + 1, 2 * fragmentSize, 16 << 10, 64 << 10,
		maxFragmentedSize, streamMessageSize, 1 << 20, env.MaxMessageSize}
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t)
			requireDelivery(t, first, second, size)
			requireDelivery(t, second, first, size)
			first.requireHandshakeCount(t, 1)
			if hasStream := first.GetCounters().StreamsOut > 0; hasStream != (size >= streamMessageSize) {
				t.Fatalf("hasStream is %t for %d bytes", hasStream, size)
			}
		})
	}
}

func TestRoundTripOverIPv6(t *testing.T) {
	probe, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		t.Skipf("IPv6 loopback is unavailable: %v", err)
	}
	closeSocket(probe)
	first, second := startPairAt(t, "[::1]:0", "[::1]:0")
	requireDelivery(t, first, second, 16<<10)
	requireDelivery(t, second, first, streamMessageSize)
}

func TestSocketErrorDropsOnlyItsDatagram(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	// The kernel refuses destination port 0.
	first.SetRoster([]wire.Node{second.getRosterEntry(), {ID: 3, Address: "127.0.0.1:0"}})
	first.Send(3, nil)
	requireDelivery(t, first, second, 10)
	first.waitForDrops(t, DropSocketError, 1)
}

func startPairAt(t *testing.T, firstAddress, secondAddress string) (first, second *testNode) {
	firstConfig, secondConfig := newTestConfig(t, 1), newTestConfig(t, 2)
	firstConfig.ListenAddress, secondConfig.ListenAddress = firstAddress, secondAddress
	first, second = startNode(t, firstConfig), startNode(t, secondConfig)
	connectNodes(first, second)
	return first, second
}

func TestFlushPacksMessagesIntoSharedDatagrams(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 1)
	requireDelivery(t, second, first, 1)
	getSentCount := func() uint64 {
		first.flushMutex.Lock() // Waits until a concurrent flush has updated the counters.
		defer first.flushMutex.Unlock()
		return first.GetCounters().PacketsOut
	}
	countPackets := func(payloads ...[]byte) uint64 {
		initialCount := getSentCount()
		for _, payload := range payloads {
			first.Send(2, payload)
		}
		first.Flush()
		for _, payload := range payloads {
			second.requireMessage(t, 1, payload)
		}
		return getSentCount() - initialCount
	}
	if count := countPackets(slices.Repeat([][]byte{generatePayload(50)}, 20)...); count != 1 {
		t.Errorf("20 small messages took %d datagrams, expected 1", count)
	}
	if count := countPackets(generatePayload(1024 + 200)); count != 1 {
		t.Errorf("a message of 1,224 bytes took %d datagrams, expected 1", count)
	}
	if count := countPackets(slices.Repeat([][]byte{generatePayload(1000)}, sendBatchSize+1)...); count != sendBatchSize+1 {
		t.Errorf("%d large messages took %d datagrams", sendBatchSize+1, count)
	}
}

func TestSendCountsUndeliverableMessages(t *testing.T) {
	first, _ := startPair(t)
	first.Send(2, make([]byte, env.MaxMessageSize+1))
	for range maxOutboxMessageCount + 1 {
		first.Send(3, nil)
	}
	first.Flush()
	var expected Counters
	expected.Drops[DropOversize] = 1
	expected.Drops[DropQueueFull] = 1
	expected.Drops[DropUnknownDestination] = maxOutboxMessageCount
	if actual := first.GetCounters(); actual != expected {
		t.Fatalf("counters are %+v, expected %+v", actual, expected)
	}
}

func TestConcurrentAllToAllTraffic(t *testing.T) {
	const nodeCount = 12
	sizes := []int{10, 1200, 16 << 10, streamMessageSize}
	var nodes []*testNode
	for id := range wire.NodeID(nodeCount) {
		nodes = append(nodes, startNode(t, newTestConfig(t, id)))
	}
	roster := connectNodes(nodes...)
	getPayload := func(from, to wire.NodeID, size int) []byte {
		return slices.Repeat([]byte{byte(from*nodeCount + to)}, size)
	}
	var senders sync.WaitGroup
	for _, node := range nodes {
		for _, size := range sizes {
			senders.Go(func() {
				for _, entry := range roster {
					node.sendNow(entry.ID, getPayload(node.nodeID, entry.ID, size))
					node.SetRoster(roster)
				}
			})
		}
	}
	senders.Wait()
	for _, node := range nodes {
		distinctMessages := make(map[[2]int]bool)
		for len(distinctMessages) < (nodeCount-1)*len(sizes) {
			message := node.receiveMessage(t)
			if !slices.Equal(message.Payload, getPayload(message.From, node.nodeID, len(message.Payload))) {
				t.Fatalf("node %d received a corrupt payload from node %d", node.nodeID, message.From)
			}
			distinctMessages[[2]int{int(message.From), len(message.Payload)}] = true
		}
	}
}

func TestRosterRemovalStopsDatagramsAndStreams(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, streamMessageSize)
	second.SetRoster(nil)
	first.waitForStreamsToClose(t)
	first.sendNow(2, []byte("after removal"))
	second.waitForDrops(t, DropUnknownSource, 1)
	second.requireNoMessage(t)
}

func TestAddressChangeCreatesNewSession(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	config := second.config
	config.ListenAddress = "127.0.0.1:0"
	moved := startNode(t, config)
	connectNodes(first, moved)
	second.sendNow(1, []byte("from the old address"))
	first.waitForDrops(t, DropUnknownSource, 1)
	requireDelivery(t, first, moved, 10)
	first.requireNoMessage(t)
	first.requireHandshakeCount(t, 2)
}

func TestKeyReplacementLosesNoMessage(t *testing.T) {
	first, second := startPair(t)
	requireBothDirections := func() {
		t.Helper()
		requireDelivery(t, first, second, 10)
		requireDelivery(t, second, first, 10)
	}
	requireBothDirections()
	newKey, entry := generateKey(t), first.getRosterEntry()
	entry.PublicKeys = append(entry.PublicKeys, getPublicKey(newKey))
	second.SetRoster([]wire.Node{entry})
	first.SetPrivateKey(newKey)
	requireBothDirections()
	requireDelivery(t, first, second, streamMessageSize)
	second.requireHandshakeCount(t, 1)

	entry.PublicKeys = entry.PublicKeys[1:]
	second.SetRoster([]wire.Node{entry})
	first.waitForStreamsToClose(t)
	requireBothDirections()
	requireDelivery(t, first, second, streamMessageSize)
	second.requireHandshakeCount(t, 2)
}

func TestListenRejectsInvalidConfig(t *testing.T) {
	withoutKey, withUsedPort := newTestConfig(t, 1), newTestConfig(t, 1)
	withoutKey.PrivateKey = nil
	withUsedPort.ListenAddress = listenUDP(t).LocalAddr().String()
	for name, config := range map[string]Config{"no key": withoutKey, "used UDP port": withUsedPort} {
		if _, err := Listen(config); err == nil {
			t.Errorf("Listen succeeded with %s", name)
		}
	}
}

func TestClosedTransportSendsNothing(t *testing.T) {
	first, second := startPair(t)
	requireNoError(t, first.Close())
	connectNodes(first, second)
	first.sendNow(2, make([]byte, 1))
	first.sendNow(2, make([]byte, streamMessageSize))
	if counters := first.GetCounters(); counters.PacketsOut != 0 || counters.Drops[DropUnknownDestination] != 2 {
		t.Fatalf("counters after Close are %+v", counters)
	}
}
