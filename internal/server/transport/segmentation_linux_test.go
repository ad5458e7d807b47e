package transport

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/jorvik-press/shiftkv/internal/lab/namespace"
)

func TestRunsArriveAsTheOriginalDatagrams(t *testing.T) {
	sender, receivers := listenNode(t, newTestConfig(t, 1)), []*net.UDPConn{listenUDP(t), listenUDP(t)}
	if !sender.socket.segmentation.isEnabled() {
		t.Skip("the kernel has no UDP_SEGMENT")
	}
	// The sizes end a run in each way: by a smaller datagram, a larger one, maxRunSize, and another destination.
	sizes := [][]int{slices.Concat([]int{1000, 1000, 10, 10, 1000}, slices.Repeat([]int{maxDatagramSize}, 50)), {maxDatagramSize, 1}}
	batch := new(sendBatch)
	for index, receiver := range receivers {
		for _, size := range sizes[index] {
			address := receiver.LocalAddr().(*net.UDPAddr).AddrPort()
			batch.datagrams[batch.count] = addressedDatagram{content: bytes.Repeat([]byte{byte(batch.count)}, size), address: address}
			batch.count++
		}
	}
	sent := slices.Clone(batch.datagrams[:batch.count])
	if sender.socket.writeBatch(batch, &sender.counters); batch.writer.sentCount != 6 || sender.GetCounters().PacketsOut != uint64(len(sent)) {
		t.Fatalf("%d datagrams were sent in %d runs, expected %d in 6", sender.GetCounters().PacketsOut, batch.writer.sentCount, len(sent))
	}
	buffer := make([]byte, maxRunSize)
	for position, datagram := range sent {
		receiver := receivers[min(position/len(sizes[0]), 1)]
		requireNoError(t, receiver.SetReadDeadline(time.Now().Add(15*time.Second)))
		size, err := receiver.Read(buffer)
		if requireNoError(t, err); !bytes.Equal(buffer[:size], datagram.content) {
			t.Fatalf("datagram %d has %d bytes of %d, expected %d of %d", position, size, buffer[0], len(datagram.content), position)
		}
	}
}

func TestRunEndsAtAnotherSocket(t *testing.T) {
	datagram := addressedDatagram{content: make([]byte, 100), address: netip.MustParseAddrPort("127.0.0.1:1")}
	datagrams := slices.Repeat([]addressedDatagram{datagram}, 4)
	if datagrams[2].isForUnresponsivePeer = true; countSegments(datagrams) != 2 {
		t.Errorf("countSegments = %d, expected 2", countSegments(datagrams))
	}
}

// The kernel refuses a run whose datagrams need IP fragments.
func TestFragmentedMessageCrossesALinkWithASmallMTU(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	requireNoError(t, namespace.EnableLoopback())
	link, err := netlink.LinkByName("lo")
	requireNoError(t, err)
	requireNoError(t, netlink.LinkSetMTU(link, 1280))
	first, second := startPair(t)
	requireDelivery(t, first, second, maxFragmentedSize)
	if dropCount := first.GetCounters().Drops[DropSocketError]; dropCount > 0 || first.socket.segmentation.isEnabled() {
		t.Errorf("%d datagrams were dropped and isEnabled is %t, expected 0 and false", dropCount, first.socket.segmentation.isEnabled())
	}
}
