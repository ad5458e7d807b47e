package firewall

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/jorvik-press/shiftkv/internal/lab/namespace"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// silenceTimeout is how long a test waits before it concludes that a packet was dropped.
const silenceTimeout = 100 * time.Millisecond

// TestMain runs the tests in a network namespace, so they never change the host's firewall.
func TestMain(m *testing.M) {
	var code int
	var err error
	if !namespace.IsInside() {
		code, err = namespace.Reexecute(os.Args[1:], nil)
	} else if err = namespace.EnableLoopback(); err == nil {
		code = m.Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		code = 1
	}
	os.Exit(code)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFirewall(t *testing.T) *Firewall {
	firewall, err := Open()
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, firewall.Close())
		if tables, err := new(nftables.Conn).ListTables(); err != nil || len(tables) != 0 {
			t.Errorf("%d tables remain after Close: %v", len(tables), err)
		}
	})
	return firewall
}

// countDeliveries fails the test if a send fails, because a sender must not learn of a block.
func countDeliveries(t *testing.T, source, destination netip.AddrPort, packetCount int) (deliveredCount int) {
	t.Helper()
	sender, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(source))
	requireNoError(t, err)
	receiver, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(destination))
	requireNoError(t, err)
	for range packetCount {
		_, err := sender.WriteToUDPAddrPort([]byte{1}, destination)
		requireNoError(t, err)
	}
	for ; deliveredCount < packetCount; deliveredCount++ {
		requireNoError(t, receiver.SetReadDeadline(time.Now().Add(silenceTimeout)))
		if _, err := receiver.Read(make([]byte, 1)); err != nil {
			break
		}
	}
	requireNoError(t, sender.Close())
	requireNoError(t, receiver.Close())
	return deliveredCount
}

func canConnect(t *testing.T, source netip.Addr, destination netip.AddrPort) bool {
	t.Helper()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(destination))
	requireNoError(t, err)
	defer func() { requireNoError(t, listener.Close()) }()
	dialer := net.Dialer{Timeout: 3 * silenceTimeout, LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}
	connection, err := dialer.Dial("tcp", destination.String())
	if netErr, isNetError := errors.AsType[net.Error](err); isNetError && netErr.Timeout() {
		return false
	}
	requireNoError(t, err)
	requireNoError(t, connection.Close())
	return true
}

func TestEachModeDropsItsPackets(t *testing.T) {
	firewall, layout := openFirewall(t), topology.NewSingleMachine(3)
	victim, peer, other := layout.Nodes[0], layout.Nodes[1], layout.Nodes[2]
	clientAddress := layout.GetClientAddresses()[0][0]
	type reachability struct{ inbound, outbound, outboundStream, client, admin, others bool }
	measureReachability := func() reachability {
		return reachability{
			inbound:        countDeliveries(t, peer.Peer, victim.Peer, 1) == 1,
			outbound:       countDeliveries(t, victim.Peer, peer.Peer, 1) == 1,
			outboundStream: canConnect(t, victim.Peer.Addr(), peer.Peer),
			client:         canConnect(t, clientAddress, victim.Public),
			admin:          canConnect(t, clientAddress, victim.Admin),
			others:         countDeliveries(t, peer.Peer, other.Peer, 1) == 1 && canConnect(t, peer.Peer.Addr(), other.Peer),
		}
	}
	for mode, expected := range map[scenario.AttackMode]reachability{
		scenario.ModeBlock:        {admin: true, others: true},
		scenario.ModeBlockInbound: {outbound: true, admin: true, others: true},
		scenario.ModeBlockPeers:   {client: true, admin: true, others: true},
	} {
		requireNoError(t, firewall.SetBlocks([]Block{{victim, mode, 100}}))
		if actual := measureReachability(); actual != expected {
			t.Errorf("mode %s: reachability is %+v, expected %+v", mode, actual, expected)
		}
	}
	requireNoError(t, firewall.SetBlocks(nil))
	if actual := measureReachability(); actual != (reachability{true, true, true, true, true, true}) {
		t.Errorf("with no block, reachability is %+v", actual)
	}
}

func TestFloodDropsItsShareButNotTheAttackersPackets(t *testing.T) {
	const batchCount, batchSize = 4, 200
	firewall, layout := openFirewall(t), topology.NewSingleMachine(2)
	victim, peer := layout.Nodes[0], layout.Nodes[1]
	requireNoError(t, firewall.SetBlocks([]Block{{victim, scenario.ModeFloodInbound, 70}}))
	deliveredCount := 0
	for range batchCount {
		deliveredCount += countDeliveries(t, peer.Peer, victim.Peer, batchSize)
	}
	// The standard deviation is 13.
	if deliveredCount < 160 || deliveredCount > 320 {
		t.Errorf("%d of 800 packets were delivered, expected about 240", deliveredCount)
	}
	for _, path := range [][2]netip.AddrPort{{netip.AddrPortFrom(layout.GetAttackerAddresses()[0], 0), victim.Public}, {victim.Peer, peer.Peer}} {
		if count := countDeliveries(t, path[0], path[1], 50); count != 50 {
			t.Errorf("%d of 50 packets were delivered on path %v", count, path)
		}
	}
}

func TestPeerLossDropsItsShareOfPeerPacketsOnly(t *testing.T) {
	firewall, layout := openFirewall(t), topology.NewSingleMachine(2)
	sender, receiver := layout.Nodes[0], layout.Nodes[1]
	requireNoError(t, firewall.StartPeerLoss(50))
	requireNoError(t, firewall.SetBlocks([]Block{{receiver, scenario.ModeFlood, 0}}))
	// The standard deviation is 10.
	if count := countDeliveries(t, sender.Peer, receiver.Peer, 200) + countDeliveries(t, receiver.Peer, sender.Peer, 200); count < 145 || count > 255 {
		t.Errorf("%d of 400 peer packets were delivered, expected about 200", count)
	}
	if count := countDeliveries(t, sender.Public, receiver.Public, 50); count != 50 {
		t.Errorf("%d of 50 other packets were delivered", count)
	}
}

func TestNodesThatShareAnAddressAreBlockedSeparately(t *testing.T) {
	firewall, address := openFirewall(t), netip.MustParseAddr("127.0.0.9")
	layout, err := topology.NewMultiMachine(2000, topology.MachineRoles{Nodes: []netip.Addr{address}}, 0)
	requireNoError(t, err)
	var blocks []Block
	for _, node := range layout.Nodes[2:] {
		blocks = append(blocks, Block{node, scenario.ModeBlock, 100})
	}
	requireNoError(t, firewall.SetBlocks(blocks))
	first, second, victim := layout.Nodes[0], layout.Nodes[1], layout.Nodes[1999]
	if countDeliveries(t, first.Peer, victim.Peer, 1) != 0 || countDeliveries(t, victim.Peer, first.Peer, 1) != 0 {
		t.Error("a packet of a blocked node was delivered")
	}
	if countDeliveries(t, first.Peer, second.Peer, 1) != 1 || !canConnect(t, address, second.Peer) {
		t.Error("a packet between unblocked nodes was dropped")
	}
	originalGroupID := os.Getegid()
	if err := syscall.Setegid(int(victim.UnixGroupID)); err != nil {
		t.Skipf("outbound streams can be tested only as root: %v", err)
	}
	defer func() { requireNoError(t, syscall.Setegid(originalGroupID)) }()
	if canConnect(t, address, second.Peer) {
		t.Error("a blocked node opened a stream")
	}
}

func TestOneTransactionBlocksEveryNodeAtFullScale(t *testing.T) {
	firewall, layout := openFirewall(t), topology.NewSingleMachine(4096)
	var blocks []Block
	for _, node := range layout.Nodes[1:] {
		blocks = append(blocks, Block{node, scenario.ModeBlock, 100})
	}
	requireNoError(t, firewall.SetBlocks(blocks))
	if countDeliveries(t, layout.Nodes[0].Peer, layout.Nodes[4095].Peer, 1) != 0 {
		t.Error("a packet to a blocked node was delivered")
	}
}
