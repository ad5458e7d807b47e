package firewall

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/packetdelay"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

func TestIsolatedZoneReachesOnlyItself(t *testing.T) {
	firewall, layout := openFirewall(t), topology.NewSingleMachine(4).AssignZones([]int{0, 1, 14, 1})
	outside, inside, distant, neighbor := layout.Nodes[0], layout.Nodes[1], layout.Nodes[2], layout.Nodes[3]
	clients := layout.GetClientAddresses()
	type reachability struct{ inbound, outbound, outsideClient, insideClient, internal, ownClient, others, admin bool }
	measureReachability := func() reachability {
		return reachability{
			inbound:       countDeliveries(t, outside.Peer, inside.Peer, 1) == 1,
			outbound:      countDeliveries(t, inside.Peer, distant.Peer, 1) == 1,
			outsideClient: canConnect(t, clients[0][0], inside.Public),
			insideClient:  canConnect(t, clients[1][4095], outside.Public),
			internal:      countDeliveries(t, inside.Peer, neighbor.Peer, 1) == 1,
			ownClient:     canConnect(t, clients[1][0], inside.Public),
			others:        countDeliveries(t, outside.Peer, distant.Peer, 1) == 1,
			admin:         canConnect(t, netip.MustParseAddr("127.0.0.1"), inside.Admin),
		}
	}
	requireNoError(t, firewall.SetIsolatedZones([]int{1}))
	if actual, expected := measureReachability(), (reachability{internal: true, ownClient: true, others: true, admin: true}); actual != expected {
		t.Errorf("during the isolation, the reachability is %+v, expected %+v", actual, expected)
	}
	requireNoError(t, firewall.SetIsolatedZones(nil))
	if actual := measureReachability(); actual != (reachability{true, true, true, true, true, true, true, true}) {
		t.Errorf("after the isolation, the reachability is %+v", actual)
	}
}

func TestQueuedPacketsArriveInOrderAfterTheirDelay(t *testing.T) {
	const delay, packetCount, queueNumber = 2 * silenceTimeout, 100, 300
	firewall, layout := openFirewall(t), topology.NewSingleMachine(2).AssignZones([]int{0, 1})
	source, destination := layout.Nodes[0].Peer, layout.Nodes[1].Peer
	input, inputWriter := io.Pipe()
	output, outputWriter := io.Pipe()
	go func() { outputWriter.CloseWithError(packetdelay.Serve(input, outputWriter)) }()
	requireNoError(t, json.NewEncoder(inputWriter).Encode([]packetdelay.QueueDelays{{queueNumber: delay}}))
	// Serve polls only once the rest of its first report is read, so that no late poll can shorten a delay.
	firstByte := make([]byte, 1)
	_, err := io.ReadFull(output, firstByte)
	requireNoError(t, err)
	requireNoError(t, firewall.QueueZoneTraffic(0, 1, queueNumber))
	if count := countDeliveries(t, destination, source, 1); count != 1 {
		t.Error("a packet in the opposite direction was queued")
	}
	sender, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(source))
	requireNoError(t, err)
	receiver, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(destination))
	requireNoError(t, err)
	sentAt := time.Now()
	for index := range byte(packetCount) {
		_, err := sender.WriteToUDPAddrPort([]byte{index}, destination)
		requireNoError(t, err)
	}
	results, statistics := json.NewDecoder(io.MultiReader(bytes.NewReader(firstByte), output)), packetdelay.Statistics{}
	requireNoError(t, results.Decode(&statistics))
	requireNoError(t, receiver.SetReadDeadline(sentAt.Add(time.Minute)))
	for index := range byte(packetCount) {
		payload := make([]byte, 1)
		if _, err := receiver.Read(payload); err != nil || payload[0] != index || time.Since(sentAt) < delay-time.Millisecond {
			t.Errorf("read %d returned packet %d after %v with error %v, expected a delay of %v", index, payload[0], time.Since(sentAt), err, delay)
			break
		}
	}
	requireNoError(t, errors.Join(inputWriter.Close(), results.Decode(&statistics)))
	if statistics.ReleasedCount != packetCount || statistics.DroppedCount != 0 {
		t.Errorf("the statistics are %+v, expected %d released packets", statistics, packetCount)
	}
	requireNoError(t, sender.Close())
	requireNoError(t, receiver.Close())
}
