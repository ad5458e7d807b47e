package transport

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/jorvik-press/shiftkv/internal/lab/namespace"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// defaultMaxBufferSize is net.core.wmem_max on a host that was not tuned.
const defaultMaxBufferSize = 212992

func addAddress(t *testing.T, link netlink.Link, prefix string) *netlink.Addr {
	t.Helper()
	address, err := netlink.ParseAddr(prefix)
	requireNoError(t, err)
	requireNoError(t, netlink.AddrAdd(link, address))
	return address
}

// enterNamespace returns false after it has run the test in a process with a network namespace of its own.
func enterNamespace(t *testing.T) (isInside bool) {
	if !namespace.IsInside() {
		if code, err := namespace.Reexecute([]string{"-test.run=^" + t.Name() + "$"}, nil); err != nil {
			t.Skip(err)
		} else if code != 0 {
			t.Fatalf("the test in the network namespace exited with code %d", code)
		}
	}
	return namespace.IsInside()
}

func TestUnresolvedNeighborsDoNotBlockOtherPeers(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	requireNoError(t, namespace.EnableLoopback())
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "local"}, PeerName: "remote"}
	requireNoError(t, netlink.LinkAdd(link))
	requireNoError(t, netlink.LinkSetUp(link))
	requireNoError(t, netlink.LinkSetUp(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: link.PeerName}}))
	addAddress(t, link, "192.0.2.100/24")
	var nodes []*testNode
	var addresses []*netlink.Addr
	for id := wire.NodeID(1); id <= 8; id++ {
		addresses = append(addresses, addAddress(t, link, fmt.Sprintf("192.0.2.%d/32", id)))
		config := newTestConfig(t, id)
		config.ListenAddress = fmt.Sprintf("192.0.2.%d:0", id)
		nodes = append(nodes, startNode(t, config))
	}
	connectNodes(nodes...)
	sender, healthy, unresolved := nodes[0], nodes[1], nodes[2:]
	requireNoError(t, sender.socket.connection.SetWriteBuffer(defaultMaxBufferSize))
	requireNoError(t, sender.socket.unresponsiveConnection.SetWriteBuffer(defaultMaxBufferSize))
	for _, node := range nodes[1:] {
		requireDelivery(t, sender, node, 10)
		requireDelivery(t, node, sender, 10)
		requireDelivery(t, sender, node, 10)
	}
	for _, address := range addresses[2:] {
		requireNoError(t, netlink.AddrDel(link, address))
	}
	time.Sleep(unresponsiveTimeout)
	initial := sender.getUnresponsiveConnection()
	for _, node := range unresolved {
		for range 6 {
			sender.sendNow(node.nodeID, generatePayload(maxFragmentedSize))
		}
	}
	waitUntil(t, "a send buffer is full", func() bool { return sender.getUnresponsiveConnection() != initial })

	// The healthy peer is unresponsive too, until the probe reaches it and it answers.
	requireDelivery(t, sender, healthy, 10)
	requireDelivery(t, healthy, sender, 10)
	requireDelivery(t, sender, healthy, maxFragmentedSize)

	// No single datagram is lost either, whichever socket the hosts that are down have filled.
	receiver, batch := listenUDP(t), new(sendBatch)
	requireNoError(t, receiver.SetReadDeadline(time.Now().Add(15*time.Second)))
	for round := range 400 {
		datagram := addressedDatagram{content: make([]byte, maxDatagramSize), isForUnresponsivePeer: round%2 == 1}
		for index, node := range unresolved {
			datagram.address = node.GetAddress()
			batch.datagrams[index] = datagram
		}
		datagram.address = receiver.LocalAddr().(*net.UDPAddr).AddrPort()
		batch.datagrams[len(unresolved)], batch.count = datagram, len(unresolved)+1
		sender.socket.writeBatch(batch, new(atomicCounters))
		if _, err := receiver.Read(datagram.content); err != nil {
			t.Fatalf("the datagram of round %d did not arrive: %v", round, err)
		}
	}
}

func (n *testNode) getUnresponsiveConnection() *net.UDPConn {
	n.socket.unresponsiveMutex.Lock()
	defer n.socket.unresponsiveMutex.Unlock()
	return n.socket.unresponsiveConnection
}

func TestMainSocketReceivesEveryDatagram(t *testing.T) {
	const sourceCount = 32
	for _, address := range []string{"127.0.0.1:0", "0.0.0.0:0", ":0"} {
		config := newTestConfig(t, 1)
		config.ListenAddress = address
		node := startNode(t, config)
		if node.socket.unresponsiveConnection == nil {
			t.Fatalf("ListenAddress %q has no socket for unresponsive peers", address)
		}
		for range sourceCount {
			_, err := listenUDP(t).WriteToUDP([]byte{0}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(node.GetAddress().Port())})
			requireNoError(t, err)
		}
		node.waitForDrops(t, DropMalformed, sourceCount)
	}
}
