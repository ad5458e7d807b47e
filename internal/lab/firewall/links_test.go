package firewall

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/packetdelay"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

func TestLinkLimitsBothDirectionsTogetherAndDropsItsExcess(t *testing.T) {
	const queueLength, packetRate, queueNumber = 50, 250, 301
	firewall, nodes := openFirewall(t), topology.NewSingleMachine(2).Nodes
	link, err := packetdelay.OpenLink(queueNumber, packetdelay.LinkConfig{PacketRate: packetRate, QueueLength: queueLength})
	requireNoError(t, err)
	defer func() { requireNoError(t, link.Close()) }()
	requireNoError(t, firewall.QueueLinkTraffic([]netip.Addr{nodes[0].Peer.Addr()}, queueNumber))
	var sockets [2]*net.UDPConn
	for index := range sockets {
		sockets[index], err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(nodes[index].Peer))
		requireNoError(t, err)
		defer func() { requireNoError(t, sockets[index].Close()) }()
	}
	for index := range 2 * queueLength {
		_, err := sockets[index%2].WriteToUDPAddrPort([]byte{0}, nodes[1-index%2].Peer)
		requireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	startedAt, stopped := time.Now(), make(chan error)
	go func() { stopped <- link.Run(ctx, rand.New(rand.NewPCG(1, 1)), func(packetdelay.LinkPoll) {}) }()
	for index := 0; index < queueLength && err == nil; index++ {
		if err = sockets[index%2].SetReadDeadline(startedAt.Add(time.Minute)); err == nil {
			_, err = sockets[index%2].Read(make([]byte, 1))
		}
	}
	elapsed := time.Since(startedAt)
	cancel()
	dropCount, dropErr := link.CountDrops()
	requireNoError(t, errors.Join(err, dropErr, <-stopped))
	if minDuration := queueLength * time.Second / packetRate; dropCount != queueLength || elapsed < minDuration {
		t.Errorf("the link dropped %d packets and sent the others in %v, expected %d and at least %v", dropCount, elapsed, queueLength, minDuration)
	}
}
