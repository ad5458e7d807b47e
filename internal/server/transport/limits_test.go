package transport

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startLimitedNode returns node 1, and six peers from createPeer.
func startLimitedNode(t *testing.T, memoryLimit int64, createPeer func(testing.TB, Config) *testNode) (limited *testNode, peers []*testNode) {
	config := newTestConfig(t, 1)
	config.MemoryLimit = memoryLimit
	nodes := []*testNode{startNode(t, config)}
	for id := range wire.NodeID(6) {
		nodes = append(nodes, createPeer(t, newTestConfig(t, id+2)))
	}
	connectNodes(nodes...)
	return nodes[0], nodes[1:]
}

func TestOutboundQueuesFollowTheMemoryLimit(t *testing.T) {
	sender, unresponsivePeers := startLimitedNode(t, 16<<20, listenNode)
	for _, unresponsive := range unresponsivePeers {
		sender.Send(unresponsive.nodeID, make([]byte, 1<<20))
	}
	sender.Flush()
	if count := sender.GetCounters().Drops[DropQueueFull]; count != 2 {
		t.Errorf("%d of 6 messages were dropped, expected the 2 that exceed a quarter of MemoryLimit", count)
	}
}

func TestInboundMessagesWaitForMemory(t *testing.T) {
	receiver, senders := startLimitedNode(t, 1<<20, startNode)
	for _, sender := range senders {
		sender.sendNow(1, make([]byte, 4<<20))
	}
	waitUntil(t, "all messages have arrived", func() bool { return len(receiver.received) == len(senders) })
	if count := receiver.GetCounters().Drops[DropQueueFull]; count != 0 {
		t.Errorf("%d streams were closed for lack of memory, expected 0", count)
	}
}
