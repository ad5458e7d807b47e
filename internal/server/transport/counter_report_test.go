package transport

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
)

// changeSession applies change to the current session with peer.
func (n *testNode) changeSession(peer *testNode, change func(*session)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(n.peers[peer.nodeID].current)
}

func (n *testNode) requireNoFailure(t *testing.T) {
	t.Helper()
	if len(n.Failures()) > 0 {
		t.Fatalf("node %d has failed: %v", n.nodeID, <-n.Failures())
	}
}

func (n *testNode) requireRollback(t *testing.T, reporter *testNode) {
	t.Helper()
	waitUntil(t, "the rollback is reported", func() bool { return len(n.Failures()) > 0 })
	if rollback, _ := errors.AsType[*CounterRollbackError](<-n.Failures()); rollback == nil || rollback.Peer != reporter.nodeID {
		t.Fatalf("got %v, expected the report of node %d", rollback, reporter.nodeID)
	}
	reporter.requireNoFailure(t)
}

// resumeFromSnapshot makes proxy.first send count datagrams, and then restores its session from before them.
func resumeFromSnapshot(t *testing.T, proxy *testProxy, count int) {
	first, second := proxy.first, proxy.second
	requireDelivery(t, first, second, 10)
	requireDelivery(t, second, first, 10)
	requireDelivery(t, first, second, 10)
	var snapshot session
	first.changeSession(second, func(s *session) { snapshot = *s })
	for range count {
		requireDelivery(t, first, second, 10)
	}
	first.changeSession(second, func(s *session) { *s = snapshot })
}

func TestNodeLearnsThatItsCounterHasGoneBack(t *testing.T) {
	for _, count := range []int{1, 2, 2 * replayWindowSize} {
		proxy := startProxy(t)
		resumeFromSnapshot(t, proxy, count)
		proxy.first.sendNow(2, []byte("after the snapshot"))
		proxy.first.requireRollback(t, proxy.second)
		proxy.second.requireNoMessage(t)
	}
}

func TestRollbackIsReportedAfterTheCounterHasCaughtUp(t *testing.T) {
	const count = 5
	proxy := startProxy(t)
	resumeFromSnapshot(t, proxy, count)
	proxy.setFilter(func(to *testNode, _ []byte) bool { return to == proxy.second })
	for range 2 * count {
		proxy.first.sendNow(2, []byte("while the reports are lost"))
	}
	proxy.second.waitForDrops(t, DropReplay, 2*count)
	proxy.setFilter(nil)
	waitUntil(t, "a report has arrived", func() bool {
		proxy.first.sendNow(2, []byte("with a new counter"))
		return len(proxy.first.Failures()) > 0
	})
	proxy.first.requireRollback(t, proxy.second)
	proxy.second.requireNoMessage(t)
}

// disturbDatagrams makes the proxy follow each datagram with a duplicate, a replay of a random earlier one, and copies
// of that replay: with a higher counter, with a flipped bit, reflected to its sender, and as a returned packet. It also
// withholds some datagrams, which then arrive only as late replays.
func (p *testProxy) disturbDatagrams() {
	random, history := rand.New(rand.NewPCG(1, 2)), map[*testNode][][]byte{}
	p.setFilter(func(to *testNode, datagram []byte) bool {
		from := p.first
		if to == from {
			from = p.second
		}
		history[to] = append(history[to], datagram)
		replay := history[to][random.IntN(len(history[to]))]
		p.injectDatagram(to, replay)
		injectChanged := func(target *testNode, change func([]byte)) {
			changed := append([]byte(nil), replay...)
			change(changed)
			p.injectDatagram(target, changed)
		}
		injectChanged(to, func(changed []byte) {
			binary.BigEndian.PutUint32(changed[packetPrefixSize+sessionIDSize:], maxSendCount-1)
		})
		injectChanged(to, func(changed []byte) {
			changed[len(changed)-1-random.IntN(tagSize+counterReportSize)%len(changed)] ^= 0x80
		})
		injectChanged(from, func(changed []byte) { appendPacketPrefix(changed[:0], packetType(replay[1]), to.nodeID) })
		if random.IntN(500) == 0 {
			injectChanged(from, func(changed []byte) {
				appendPacketPrefix(changed[:0], packetType(replay[1])|packetReturnedFlag, to.nodeID)
			})
		}
		if random.IntN(10) == 0 {
			return false
		}
		p.injectDatagram(to, datagram)
		return true
	})
}

func TestNoDisturbanceOfDatagramsLooksLikeARollback(t *testing.T) {
	proxy := startProxy(t)
	proxy.disturbDatagrams()
	nodes := []*testNode{proxy.first, proxy.second}
	waitUntil(t, "each node has refused many replays and forgeries, on several sessions", func() bool {
		isComplete := true
		for index, node := range nodes {
			node.sendNow(nodes[1-index].nodeID, []byte("message"))
			for len(node.received) > 0 {
				<-node.received
			}
			// Every replay is then answered with a report.
			node.mutex.Lock()
			if s := node.peers[nodes[1-index].nodeID].current; s != nil {
				s.received.nextReportAt = 0
			}
			node.mutex.Unlock()
			node.requireNoFailure(t)
			counters := node.GetCounters()
			isComplete = isComplete && counters.Drops[DropReplay] > 3000 && counters.Drops[DropAuthentication] > 1000 && counters.Handshakes > 2
		}
		return isComplete
	})
}

func TestReportOfAnotherSessionOrOfASentCounterIsIgnored(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	requireDelivery(t, second, first, 10)
	requireDelivery(t, first, second, 10)
	sent := readState(first, func() session { return *first.peers[2].current })
	sendReport := func(id sessionID, counter uint32) {
		second.mutex.Lock()
		second.enqueueFrame(second.peers[1], frame{kind: frameCounterReport, payload: binary.BigEndian.AppendUint32(id[:], counter)})
		second.mutex.Unlock()
		requireDelivery(t, second, first, 10)
	}
	sendReport(sessionID{}, maxSendCount)
	sendReport(sent.id, sent.sendCount-1)
	first.requireNoFailure(t)
	sendReport(sent.id, sent.sendCount)
	first.requireRollback(t, second)
}
