package transport

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOutboundQueuesFollowTheMemoryLimit(t *testing.T) {
	config := newTestConfig(t, 1)
	config.MemoryLimit = 16 << 20
	sender := startNode(t, config)
	nodes := []*testNode{sender}
	for id := range wire.NodeID(6) {
		nodes = append(nodes, listenNode(t, newTestConfig(t, id+2)))
	}
	connectNodes(nodes...)
	for _, unresponsive := range nodes[1:] {
		sender.Send(unresponsive.nodeID, make([]byte, 1<<20))
	}
	sender.Flush()
	if count := sender.GetCounters().Drops[DropQueueFull]; count != 2 {
		t.Errorf("%d of 6 messages were dropped, expected the 2 that exceed a quarter of MemoryLimit", count)
	}
}

func TestInboundMessagesWaitForMemory(t *testing.T) {
	config := newTestConfig(t, 1)
	config.MemoryLimit = 1 << 20
	receiver := startNode(t, config)
	nodes := []*testNode{receiver}
	for id := range wire.NodeID(6) {
		nodes = append(nodes, startNode(t, newTestConfig(t, id+2)))
	}
	connectNodes(nodes...)
	for _, sender := range nodes[1:] {
		sender.sendNow(1, make([]byte, 4<<20))
	}
	waitUntil(t, "all 6 messages have arrived", func() bool { return len(receiver.received) == 6 })
	if count := receiver.GetCounters().Drops[DropQueueFull]; count != 0 {
		t.Errorf("%d streams were closed for lack of memory, expected 0", count)
	}
}
