package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	testTimeout = 20 * time.Second
	// streamMessageSize is the smallest size that needs a stream.
	streamMessageSize = maxFragmentedSize + 1
)

var testClusterID = wire.ClusterID{1}

// testNode is a started transport on loopback that collects what it receives.
type testNode struct {
	*Transport
	config   Config
	received chan Message
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateKey(t testing.TB) ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	return key
}

func getPublicKey(key ed25519.PrivateKey) wire.PublicKey {
	return wire.PublicKey(key.Public().(ed25519.PublicKey))
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.Read(payload)
	return payload
}

// getTestAddress returns a loopback address with port 0. On Linux the IP address is unique to the process,
// so that no other process binds the port of a node while it restarts.
func getTestAddress() *net.TCPAddr {
	if runtime.GOOS != "linux" {
		return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	}
	processID := os.Getpid()
	return &net.TCPAddr{IP: net.IPv4(127, 128|byte(processID>>16), byte(processID>>8), byte(processID))}
}

func newTestConfig(t testing.TB, id wire.NodeID) Config {
	return Config{ClusterID: testClusterID, NodeID: id, PrivateKey: generateKey(t), ListenAddress: getTestAddress().String()}
}

// listenNode returns a node that is not started.
func listenNode(t testing.TB, config Config) *testNode {
	t.Helper()
	transport, err := Listen(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, transport.Close()) })
	config.ListenAddress = transport.GetAddress().String()
	return &testNode{Transport: transport, config: config, received: make(chan Message, 1<<14)}
}

func (n *testNode) startCollecting() {
	n.Start(func(batch []Message) {
		for _, message := range batch {
			n.received <- message
		}
	})
}

func startNode(t testing.TB, config Config) *testNode {
	node := listenNode(t, config)
	node.startCollecting()
	return node
}

func (n *testNode) getRosterEntry() wire.Node {
	return wire.Node{ID: n.nodeID, Address: n.config.ListenAddress, PublicKeys: []wire.PublicKey{getPublicKey(n.config.PrivateKey)}}
}

func connectNodes(nodes ...*testNode) []wire.Node {
	var roster []wire.Node
	for _, node := range nodes {
		roster = append(roster, node.getRosterEntry())
	}
	for _, node := range nodes {
		node.SetRoster(roster)
	}
	return roster
}

func startPair(t testing.TB) (first, second *testNode) {
	first, second = startNode(t, newTestConfig(t, 1)), startNode(t, newTestConfig(t, 2))
	connectNodes(first, second)
	return first, second
}

func (n *testNode) sendNow(to wire.NodeID, payload []byte) {
	n.Send(to, payload)
	n.Flush()
}

func (n *testNode) receiveMessage(t testing.TB) Message {
	t.Helper()
	select {
	case message := <-n.received:
		return message
	case <-time.After(testTimeout):
		t.Fatalf("node %d received no message; counters: %+v", n.nodeID, n.GetCounters())
		return Message{}
	}
}

func (n *testNode) requireMessage(t testing.TB, from wire.NodeID, expected []byte) {
	t.Helper()
	if message := n.receiveMessage(t); message.From != from || !bytes.Equal(message.Payload, expected) {
		t.Fatalf("received %d bytes from node %d, expected a different payload of %d bytes from node %d",
			len(message.Payload), message.From, len(expected), from)
	}
}

// requireDelivery sends a random payload once, and requires that it is the next message of receiver.
func requireDelivery(t testing.TB, sender, receiver *testNode, size int) {
	t.Helper()
	payload := generatePayload(size)
	sender.sendNow(receiver.nodeID, payload)
	receiver.requireMessage(t, sender.nodeID, payload)
}

func (n *testNode) requireNoMessage(t testing.TB) {
	t.Helper()
	if count := len(n.received); count != 0 {
		t.Fatalf("node %d received %d unexpected messages", n.nodeID, count)
	}
}

func (n *testNode) requireHandshakeCount(t testing.TB, expected uint64) {
	t.Helper()
	if actual := n.GetCounters().Handshakes; actual != expected {
		t.Fatalf("node %d completed %d handshakes, expected %d", n.nodeID, actual, expected)
	}
}

// waitUntil polls, because real sockets cannot run in a synctest bubble.
func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (n *testNode) waitForDrops(t testing.TB, cause DropCause, minimum uint64) {
	t.Helper()
	waitUntil(t, "drops are counted as "+cause.String(), func() bool { return n.GetCounters().Drops[cause] >= minimum })
}

// readState evaluates read under the lock of the transport.
func readState[T any](n *testNode, read func() T) T {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return read()
}

func listenUDP(t testing.TB) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	requireNoError(t, socket.SetReadBuffer(socketBufferSize))
	t.Cleanup(func() { closeSocket(socket) })
	return socket
}

// testProxy forwards datagrams between two nodes. Each has a socket of the proxy as the other's roster
// address, so a test can drop and record datagrams, and inject some with a roster source address.
type testProxy struct {
	first, second *testNode
	// sockets has the socket that each node exchanges datagrams with.
	sockets map[*testNode]*net.UDPConn

	mutex sync.Mutex
	// filter reports whether to forward a datagram, which it may retain.
	filter func(to *testNode, datagram []byte) bool
}

func startProxy(t testing.TB) *testProxy {
	proxy := &testProxy{first: startNode(t, newTestConfig(t, 1)), second: startNode(t, newTestConfig(t, 2))}
	proxy.sockets = map[*testNode]*net.UDPConn{proxy.first: listenUDP(t), proxy.second: listenUDP(t)}
	for from, to := range map[*testNode]*testNode{proxy.first: proxy.second, proxy.second: proxy.first} {
		entry := to.getRosterEntry()
		entry.Address = proxy.sockets[from].LocalAddr().String()
		from.SetRoster([]wire.Node{entry})
		go proxy.forwardDatagrams(from, to)
	}
	return proxy
}

func (p *testProxy) setFilter(filter func(to *testNode, datagram []byte) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.filter = filter
}

func (p *testProxy) forwardDatagrams(from, to *testNode) {
	for {
		buffer := make([]byte, 2*maxDatagramSize)
		size, err := p.sockets[from].Read(buffer)
		if err != nil {
			return
		}
		p.mutex.Lock()
		isForwarded := p.filter == nil || p.filter(to, buffer[:size])
		p.mutex.Unlock()
		if isForwarded {
			p.injectDatagram(to, buffer[:size])
		}
	}
}

// injectDatagram ignores errors, which occur once the test has closed the socket.
func (p *testProxy) injectDatagram(to *testNode, datagram []byte) {
	_, _ = p.sockets[to].WriteToUDPAddrPort(datagram, netip.MustParseAddrPort(to.config.ListenAddress))
}

// startRecording returns a function that lists the datagrams forwarded so far, in both directions.
func (p *testProxy) startRecording() (getDatagrams func() [][]byte) {
	var datagrams [][]byte
	p.setFilter(func(_ *testNode, datagram []byte) bool {
		datagrams = append(datagrams, datagram)
		return true
	})
	return func() [][]byte {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return datagrams
	}
}

func (p *testProxy) dropFirstPacket(kind packetType) {
	hasDropped := false
	p.setFilter(func(_ *testNode, datagram []byte) bool {
		isDropped := !hasDropped && packetType(datagram[1]) == kind
		hasDropped = hasDropped || isDropped
		return !isDropped
	})
}

func (n *testNode) waitForStreamsToClose(t testing.TB) {
	t.Helper()
	waitUntil(t, "every stream is closed and its memory is released", func() bool {
		streams := readState(n, func() streamState { return n.streams })
		return streams.outboundCount == 0 && streams.outboundByteCount == 0 && streams.inboundCount == 0
	})
	if !n.inboundBytes.TryAcquire(int64(n.limits.inboundBytes)) {
		t.Fatal("inboundBytes is still reserved after every stream has closed")
	}
	n.inboundBytes.Release(int64(n.limits.inboundBytes))
}

// RunMainVariable makes the test binary act as shiftkv.
const RunMainVariable = "SHIFTKV_TEST_RUN_MAIN"
