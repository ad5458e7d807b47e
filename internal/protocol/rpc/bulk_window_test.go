package rpc

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const bulkMessageDatagramCount = 20

// bulkNetwork is a testNetwork whose client has a link of its own.
type bulkNetwork struct {
	*testNetwork
	link *simenv.Host
	// sent has the client's messages other than pings, in order.
	sent []wire.Envelope
}

func newBulkNetwork(t *testing.T, packetRate float64) *bulkNetwork {
	n := &bulkNetwork{testNetwork: newTestNetwork(t)}
	n.link = n.NewHost(packetRate, time.Minute)
	n.GetMachine(0).Host = n.link
	for peer := wire.NodeID(1); peer <= 3; peer++ {
		n.GetMachine(peer).Host = n.NewHost(math.Inf(1), time.Minute)
	}
	n.Network.Filter = func(message simenv.Message) simenv.Verdict {
		envelope, err := wire.DecodeMessage(message.Payload)
		if _, isPing := envelope.Body.(*wire.PingRequest); err == nil && message.From == 0 && !isPing {
			n.sent = append(n.sent, envelope)
		}
		return simenv.Deliver
	}
	n.runOn(0, func() { n.client.SetRoster([]wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}) })
	// The estimates start on an idle link.
	for range 20 {
		n.measureRoundTrip()
	}
	return n
}

func newBulkMessage() wire.Value {
	return &wire.GetReply{Data: make([]byte, (bulkMessageDatagramCount-1)*env.FragmentSize+100)}
}

func (n *bulkNetwork) sendBurst(class wire.Class, messageCount int) {
	n.runOn(0, func() {
		for index := range messageCount {
			n.client.Notify(wire.NodeID(1+index%3), class, newBulkMessage())
		}
	})
}

// measureRoundTrip returns the time that a read's request and reply take, or pingTimeout.
func (n *bulkNetwork) measureRoundTrip() time.Duration {
	startedAt, roundTrip := n.Now(), pingTimeout
	n.runOn(0, func() { n.client.pingPeer(1, func() { roundTrip = n.Now() - startedAt }) })
	for roundTrip == pingTimeout && n.Now() < startedAt+pingTimeout {
		n.RunFor(5 * time.Millisecond)
	}
	return roundTrip
}

func TestBurstOfBulkMessagesLeavesAShortQueueAndArrivesWhole(t *testing.T) {
	const packetRate, messageCount = 4000, 100
	// The window of writes keeps trying twice its minimum size.
	for class, limit := range map[wire.Class]time.Duration{wire.ClassWrite: 75 * time.Millisecond, wire.ClassMaintenance: 50 * time.Millisecond} {
		n := newBulkNetwork(t, packetRate)
		startedAt, maxRoundTrip := n.Now(), time.Duration(0)
		for n.sendBurst(class, messageCount); n.Now() < startedAt+3*time.Second; {
			maxRoundTrip = max(maxRoundTrip, n.measureRoundTrip())
		}
		// The burst occupies the link for 500 ms.
		if maxRoundTrip > limit || len(n.sent) != messageCount {
			t.Errorf("class %d: a round trip took %v and %d messages left, expected at most %v and %d", class, maxRoundTrip, len(n.sent), limit, messageCount)
		}
	}
}

func TestBulkWindowGrowsOnAFastLink(t *testing.T) {
	const messageCount = 300
	n := newBulkNetwork(t, 1e6)
	n.Network.Conditions.Latency = simenv.Latency{Min: time.Millisecond, Max: time.Millisecond}
	// A constant window would need 75 round trips.
	n.sendBurst(wire.ClassMaintenance, messageCount)
	if n.RunFor(30 * time.Millisecond); len(n.sent) != messageCount {
		t.Errorf("%d messages left in 15 round trips, expected %d", len(n.sent), messageCount)
	}
}

func TestOnlyMaintenanceYieldsToANewDelay(t *testing.T) {
	const messageCount = 120
	for class, expectsAll := range map[wire.Class]bool{wire.ClassWrite: true, wire.ClassMaintenance: false} {
		n := newBulkNetwork(t, 1e6)
		n.Network.Conditions.Latency = simenv.Latency{Min: 60 * time.Millisecond, Max: 80 * time.Millisecond}
		n.sendBurst(class, messageCount)
		if n.RunFor(2 * time.Second); (len(n.sent) == messageCount) != expectsAll {
			t.Errorf("class %d: %d of %d messages left in 2 s, and expectsAll is %t", class, len(n.sent), messageCount, expectsAll)
		}
	}
}

func TestMaintenanceStopsYieldingToALastingDelay(t *testing.T) {
	const messageCount = 120
	n := newBulkNetwork(t, 1e6)
	n.Network.Conditions.Latency = simenv.Latency{Min: 20 * time.Millisecond, Max: 50 * time.Millisecond}
	for endAt := n.Now() + 3*routeDelayPeriod; n.Now() < endAt; {
		n.measureRoundTrip()
	}
	n.sendBurst(wire.ClassMaintenance, messageCount)
	if n.RunFor(2 * time.Second); len(n.sent) != messageCount || n.client.MeasureAvoidableDelay() > MaxBulkQueueDelay {
		t.Errorf("%d messages left in 2 s, and MeasureAvoidableDelay is %v; expected %d, and no delay", len(n.sent), n.client.MeasureAvoidableDelay(), messageCount)
	}
}

func TestOnlyBulkMessagesOfTheSameClassWaitForABacklog(t *testing.T) {
	n := newBulkNetwork(t, 1000)
	n.sendBurst(wire.ClassMaintenance, 100)
	n.sent = nil
	n.runOn(0, func() {
		n.client.Notify(1, wire.ClassRead, newBulkMessage())
		n.client.Notify(1, wire.ClassMaintenance, &wire.Acknowledgement{})
		n.client.Notify(1, wire.ClassWrite, newBulkMessage())
		n.client.Notify(1, wire.ClassMaintenance, &wire.RaftMessage{Entries: []wire.Entry{{Command: make([]byte, minBulkSize)}}})
	})
	if len(n.sent) != 4 {
		t.Errorf("%d messages passed a backlog of maintenance, expected a read, an acknowledgement, a write and an append", len(n.sent))
	}
}

func TestReplyPrecedesABacklogOfRequests(t *testing.T) {
	n := newBulkNetwork(t, 4000)
	n.sendBurst(wire.ClassMaintenance, 100)
	n.sent = nil
	n.runOn(0, func() {
		n.client.SendEnvelope(1, wire.Envelope{Class: wire.ClassMaintenance, IsReply: true, Body: newBulkMessage()})
	})
	n.RunFor(3 * time.Second)
	if index := slices.IndexFunc(n.sent, func(envelope wire.Envelope) bool { return envelope.IsReply }); index != 0 {
		t.Errorf("the reply left at index %d of the backlog, expected 0", index)
	}
}

func TestRaceDoesNotRepeatAQueuedRequest(t *testing.T) {
	// Only maintenance outlasts its deadline. The request of a write that has timed out is dropped.
	for class, expectsAnswer := range map[wire.Class]bool{wire.ClassMaintenance: true, wire.ClassWrite: false} {
		n, roundCount, isAnswered := newBulkNetwork(t, 4000), 0, false
		n.sendBurst(class, 100)
		race := &Race{Class: class, Latency: &n.client.RoundTrip.Excess, Deadline: n.client.Clock.Now() + 200*time.Millisecond}
		race.RunRound = func(int) {
			roundCount++
			race.Call(1, &wire.PingRequest{Padding: make([]byte, minBulkSize)}, func(wire.Value) {
				race.Finish()
				isAnswered = true
			})
		}
		n.runOn(0, func() { n.client.StartRace(race) })
		for range 300 {
			if n.RunFor(10 * time.Millisecond); n.client.IsSuspected(1) {
				t.Fatalf("class %d: the wait in the queue raised a suspicion", class)
			}
		}
		if roundCount != 1 || isAnswered != expectsAnswer || race.IsRunning() {
			t.Errorf("class %d: %d rounds, isAnswered = %t, IsRunning = %t; expected 1, %t, false", class, roundCount, isAnswered, race.IsRunning(), expectsAnswer)
		}
	}
}

func TestBulkQueueIsBoundedWhileNoPeerAnswers(t *testing.T) {
	n := newBulkNetwork(t, 1e6)
	n.Network.Block([]wire.NodeID{1, 2, 3}, []wire.NodeID{0})
	n.sendBurst(wire.ClassMaintenance, 1000)
	if byteCount := n.client.maintenanceQueue.byteCount; byteCount == 0 || byteCount > maxBulkByteCount {
		t.Fatalf("%d bytes are queued, expected 1 to %d", byteCount, maxBulkByteCount)
	}
	if n.RunFor(maxBulkWait + 2*pingTimeout); n.client.maintenanceQueue.hasBacklog() {
		t.Errorf("%d bytes are queued after maxBulkWait", n.client.maintenanceQueue.byteCount)
	}
}

func TestBulkWindowDoesNotWaitForTheOnlyNearPeer(t *testing.T) {
	const messageCount = 120
	n := newSiteNetwork(t, 4, 2, 2)
	n.runWithRequests(5 * time.Second)
	n.GetMachine(2).ExtraLatency = 150 * time.Millisecond
	n.GetMachine(0).Submit(func() {
		for range messageCount {
			n.client.Notify(1, wire.ClassWrite, newBulkMessage())
		}
	})
	// Six windows are needed, and a ping of the near peer takes 300 ms.
	if n.RunFor(500 * time.Millisecond); n.client.writeQueue.hasBacklog() {
		t.Errorf("%d bytes are queued after 500 ms, expected none", n.client.writeQueue.byteCount)
	}
}

func TestDelayOfLocalPeersLimitsTheAvoidableDelay(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for name, test := range map[string]struct {
		delayedNodes, blockedNodes []wire.NodeID
		expectsDelay               bool
	}{
		"this node":                       {delayedNodes: []wire.NodeID{0}, expectsDelay: true},
		"this node, without a local peer": {delayedNodes: []wire.NodeID{0}, blockedNodes: []wire.NodeID{2}, expectsDelay: true},
		"the other zone":                  {delayedNodes: []wire.NodeID{1, 3}},
	} {
		n := newSiteNetwork(t, 4, 2, 2)
		n.runWithRequests(5 * time.Second)
		n.Network.Block(test.blockedNodes, []wire.NodeID{0})
		n.runWithRequests(localSampleLifetime)
		for _, node := range test.delayedNodes {
			n.GetMachine(node).ExtraLatency = roundTrip / 2
		}
		n.runWithRequests(time.Second)
		var delay time.Duration
		n.GetMachine(0).Submit(func() { delay = n.client.MeasureAvoidableDelay() })
		if n.RunFor(time.Millisecond); (delay > maxQueueDelay) != test.expectsDelay {
			t.Errorf("%s: MeasureAvoidableDelay is %v, and expectsDelay is %t", name, delay, test.expectsDelay)
		}
	}
}

func TestMaintenanceDoesNotPauseOnAVeryLongRoute(t *testing.T) {
	n := newBulkNetwork(t, 1e6)
	n.Network.Conditions.Latency = simenv.Latency{Min: 125 * time.Millisecond, Max: 165 * time.Millisecond}
	for endAt := n.Now() + 3*routeDelayPeriod; n.Now() < endAt; {
		n.measureRoundTrip()
	}
	if pause := n.client.maintenanceQueue.window.getPause(); pause != 0 {
		t.Errorf("getPause is %v, expected 0", pause)
	}
}

func TestSteadyJitterDoesNotFillTheQueueOfWrites(t *testing.T) {
	// Each step sends the copies of one value of 25 KB to four holders.
	const stepCount, step, messageCount = 3000, 10 * time.Millisecond, 4
	measurePeakBacklog := func(latency simenv.Latency) (peakByteCount int) {
		n := newBulkNetwork(t, 1e6)
		n.Network.Conditions.Latency = latency
		for endAt := n.Now() + time.Minute; n.Now() < endAt; {
			n.measureRoundTrip()
		}
		for index := range stepCount {
			n.sendBurst(wire.ClassWrite, messageCount)
			// The window first has to grow.
			if n.RunFor(step); index > stepCount/5 {
				peakByteCount = max(peakByteCount, n.client.writeQueue.byteCount)
			}
			n.sent = nil
		}
		return peakByteCount
	}
	const limit = maxBulkByteCount * 3 / 4
	if byteCount := measurePeakBacklog(simenv.Latency{Min: 90 * time.Millisecond, Max: 90 * time.Millisecond}); byteCount > limit {
		t.Fatalf("%d bytes were queued without jitter, expected at most %d", byteCount, limit)
	}
	var violation error
	if byteCount := measurePeakBacklog(simenv.Latency{Min: 60 * time.Millisecond, Max: 120 * time.Millisecond}); byteCount > limit {
		violation = fmt.Errorf("%d bytes were queued at the same mean latency with jitter, expected at most %d", byteCount, limit)
	}
	knownbug.ExpectFailure(t, "bug-jitter-shrinks-write-window", violation)
}
