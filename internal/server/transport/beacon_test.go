package transport

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyAuthenticBeaconsAreReported(t *testing.T) {
	var senders []wire.NodeID
	local := newReceiver(&Transport{beaconKey: []byte("key"), onBeacon: func(sender wire.NodeID) { senders = append(senders, sender) }})
	otherCluster := &Transport{beaconKey: []byte("other key")}
	changedSender := local.encodeBeacon(3)
	changedSender[packetPrefixSize-1]++
	for _, datagram := range [][]byte{nil, otherCluster.encodeBeacon(2), changedSender, local.encodeBeacon(5)[1:], local.encodeBeacon(7)} {
		local.handleBeacon(datagram)
	}
	if !slices.Equal(senders, []wire.NodeID{7}) {
		t.Errorf("OnBeacon received %v, expected only node 7", senders)
	}
}
