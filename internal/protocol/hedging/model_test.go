package hedging

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	millisecond                  = time.Millisecond
	readDeadline                 = 2 * time.Second
	faultStart, measuredDuration = 10 * time.Second, 5 * time.Second
	// A node refuses a read that would wait for longer than maxQueueDelay.
	maxQueueDelay = 200 * millisecond
	// refusalCost is a share of the cost of a read.
	refusalCost = 0.1
	lostShard   = 1
)

// model describes independent clients and a cluster, in virtual time.
type model struct {
	nodeCount, clientCount int
	// readRate is the sum over all clients, of which coldShare comes from new ones.
	readRate, coldShare float64
	// A node's latency is log-normal around medianLatency. A request adds one round trip, and a new connection two.
	medianLatency, roundTrip time.Duration
	// capacity is the number of reads a second that a node completes. Zero is unlimited.
	capacity float64
	// utilization, unless zero, selects the network model. It is the share of the packet rate that readRate needs without repeats.
	utilization float64
	// poolCount, unless zero, is the number of connection pools that the warm clients share.
	poolCount int
	// clientUtilization, unless zero, puts all clients on one machine. It is the share of that machine which readRate needs without repeats.
	clientUtilization float64
	// resendsPackets gives that machine's link the deep queue of a tunnel, and the clients TCP's retransmissions.
	resendsPackets bool
	// linkUtilization, unless zero, puts all clients behind one link, with TCP's packets. It is the share that readRate needs without repeats.
	linkUtilization float64
	// isProcessorBound makes that machine's limit its processor, whose queue delays timers too, and not its link.
	isProcessorBound bool

	// zoneRoundTrips, unless nil, is added between a client and a node by their zones. The nodes that fail first are in zone 0.
	zoneRoundTrips [][]time.Duration
	// isBrowser hides the state of their connections from the clients.
	isBrowser bool

	// The fault. A lossy node answers a fifth of its requests on time, and the others after retransmissions.
	unresponsiveShare, refusingShare, lossyShare float64
	addedLatency                                 time.Duration
	addedReadRate                                float64
	// stolenShare is the part of its time that the clients' machine loses.
	stolenShare float64
	// onsetRefusalShare of the attempts at healthy nodes are refused in the fault's first onsetDuration, in which all hedges are declined.
	onsetRefusalShare float64
	// floodRate is the attacker's reads a second at each refusing node of the network model.
	floodRate float64
	// lostShardShare of the reads are refused by every node, and are not measured.
	lostShardShare float64
	// The fault starts with outageDuration in which no packet of a client arrives.
	outageDuration time.Duration
	// The fault starts with linkStall in which the clients' link only queues, or with surgeDuration of three times the reads.
	linkStall, surgeDuration time.Duration
	// The fault lasts for settlingDuration, and then while reads are measured.
	settlingDuration time.Duration
	// recoveryDuration, unless zero, moves the measurement to that long after the end of the fault.
	recoveryDuration time.Duration
}

type measurement struct {
	readCount, missCount int
	median, p999         time.Duration
	// attempts, handshakes and dials are means for each read. loadRatio is the busiest healthy node's attempts over their mean.
	attempts, handshakes, dials, loadRatio float64
}

type event struct {
	at  time.Duration
	run func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(item any)     { *q = append(*q, item.(event)) }
func (q *eventQueue) Pop() (item any) {
	item, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return item
}

type outcome int

const (
	outcomeAnswered outcome = iota
	outcomeOverloaded
	outcomeClusterOverloaded
	outcomeDeclined
	outcomeUnsent
)

type modelNode struct {
	networkNode
	overloadState
	// rank is uniform in [0, 1), and selects the node's fault.
	rank         float64
	zoneIndex    int
	busyUntil    time.Duration
	attemptCount int
}

type modelClient struct {
	selector  *Selector
	class     Class
	zoneIndex int
	// idleCounts has the number of idle connections to each node.
	idleCounts map[string]int
	// connections replaces idleCounts in a model with a linkUtilization.
	connections map[string][]*tcpConnection
	isCold      bool
}

type modelRead struct {
	timerCount                            int
	client                                *modelClient
	call                                  Call
	startedAt                             time.Duration
	isMeasured, isInLostShard, isFinished bool
	latencyFactor                         float64
}

type modelRun struct {
	model
	random      *rand.Rand
	now         time.Duration
	events      eventQueue
	names       []string
	namesByZone [][]string
	nodes       map[string]*modelNode
	latencies   []time.Duration

	machineBusyUntil []time.Duration
	clientsBusyUntil time.Duration
	link             sharedLink
	demand           Rate

	callCount, attemptCount, handshakeCount, dialCount int
}

func (m model) measureReads(seed uint64) measurement {
	run := &modelRun{model: m, random: rand.New(rand.NewPCG(seed, 0)), nodes: map[string]*modelNode{}}
	run.machineBusyUntil, run.demand.Window = make([]time.Duration, max(m.nodeCount/nodesPerMachine, 1)), 250*millisecond
	for index := range m.nodeCount {
		run.names = append(run.names, fmt.Sprintf("%04d", index))
		run.nodes[run.names[index]] = &modelNode{rank: (float64(index) + 0.5) / float64(m.nodeCount), networkNode: networkNode{
			machineIndex: index % len(run.machineBusyUntil), answers: Rate{Window: 200 * millisecond}, roundTrip: Latency{Maximum: time.Second},
		}, overloadState: overloadState{recentRefusals: Rate{Window: refusalRateWindow}, recentAnswers: Rate{Window: refusalRateWindow}}}
	}
	run.assignZones()
	if m.floodRate > 0 {
		run.scheduleEvent(faultStart, run.sendFlood)
	}
	clients := make([]*modelClient, m.clientCount)
	for index := range clients {
		if clients[index] = run.newClient(); m.poolCount > 0 {
			clients[index].idleCounts = clients[index%m.poolCount].idleCounts
		}
	}
	measuredFrom := faultStart + m.settlingDuration
	if m.recoveryDuration > 0 {
		measuredFrom += measuredDuration + m.recoveryDuration
	}
	for arrival := time.Duration(0); arrival < measuredFrom+measuredDuration; {
		run.advanceTime(arrival)
		client, rate := clients[run.random.IntN(len(clients))], m.readRate
		if run.random.Float64() < m.coldShare {
			client = run.newClient()
			client.isCold = true
		}
		run.startRead(client, arrival >= measuredFrom)
		if run.hasFault() {
			rate += m.addedReadRate
		}
		if arrival >= faultStart && arrival < faultStart+m.surgeDuration {
			rate *= 3
		}
		arrival += time.Duration(run.random.ExpFloat64() / rate * float64(time.Second))
	}
	run.advanceTime(time.Hour)
	return run.summarizeReads()
}

func (r *modelRun) newClient() *modelClient {
	client := &modelClient{selector: NewSelector(r.names, r.random), class: NewReadClass(), idleCounts: map[string]int{}, connections: map[string][]*tcpConnection{}}
	if r.zoneRoundTrips != nil {
		client.selector.SetNodes(r.names, r.namesByZone)
		client.zoneIndex = r.random.IntN(len(r.namesByZone))
	}
	return client
}

func (r *modelRun) hasFault() bool {
	return r.now >= faultStart && r.now < faultStart+r.settlingDuration+measuredDuration
}

func (r *modelRun) scheduleEvent(at time.Duration, run func()) { heap.Push(&r.events, event{at, run}) }

func (r *modelRun) advanceTime(until time.Duration) {
	for len(r.events) > 0 && r.events[0].at <= until {
		next := heap.Pop(&r.events).(event)
		r.now = next.at
		next.run()
	}
	r.now = until
}

func (r *modelRun) startRead(client *modelClient, isMeasured bool) {
	if isMeasured {
		r.callCount++
	}
	read := &modelRead{
		client: client, call: NewCall(client.selector, &client.class, 0, r.now), startedAt: r.now,
		isMeasured: isMeasured, isInLostShard: r.hasFault() && r.random.Float64() < r.lostShardShare,
	}
	read.call.SetWakeHandler(func() { r.scheduleWake(read, r.now) })
	r.wakeRead(read)
}

func (r *modelRun) wakeRead(read *modelRead) {
	switch {
	case read.isFinished:
	case r.now >= read.startedAt+readDeadline:
		r.finishRead(read)
	default:
		r.startAttempts(read)
		r.scheduleWake(read, read.call.GetWakeTime(r.now))
	}
}

// scheduleWake replaces the timer of read.
func (r *modelRun) scheduleWake(read *modelRead, wakeAt time.Duration) {
	read.timerCount++
	deadline, timerNumber := read.startedAt+readDeadline, read.timerCount
	r.scheduleEvent(min(wakeAt, deadline), func() {
		r.runClientTimer(deadline, func() {
			if timerNumber == read.timerCount {
				r.wakeRead(read)
			}
		})
	})
}

func (r *modelRun) finishRead(read *modelRead) {
	read.call.Finish(r.now)
	if read.isFinished = true; read.isMeasured && !read.isInLostShard {
		r.latencies = append(r.latencies, r.now-read.startedAt)
	}
}

func (r *modelRun) startAttempts(read *modelRead) {
	for name, isDue := read.call.StartAttempt(r.now); isDue; name, isDue = read.call.StartAttempt(r.now) {
		index, isConnected, sentAt := len(read.call.attempts)-1, read.client.idleCounts[name] > 0, r.now
		if read.isMeasured {
			r.attemptCount++
			if r.nodes[name].attemptCount++; !isConnected {
				r.handshakeCount++
			}
		}
		if r.linkUtilization > 0 {
			r.sendLinkAttempt(read, index)
			continue
		}
		sendRequest := func(name string) {
			r.sendRequest(read.client, name, read, read.call.GetKind(index), isConnected, sentAt, func(result outcome) { r.receiveResponse(read, index, result) })
		}
		if isConnected {
			sendRequest(name)
		} else {
			r.openConnection(read, index, sendRequest)
		}
	}
}

// sendRequest starts with the TLS handshake unless isConnected is set. The connection is reusable only after a response
// within the attempt's timeout.
func (r *modelRun) sendRequest(client *modelClient, name string, read *modelRead, kind AttemptKind, isConnected bool, sentAt time.Duration, respond func(outcome)) {
	if r.isUnreachable(r.nodes[name]) {
		if r.outageDuration > 0 {
			delete(client.idleCounts, name)
		}
		return
	}
	serve := r.serveAttempt
	if r.utilization > 0 {
		serve = r.serveNetworkAttempt
	} else if r.clientUtilization > 0 {
		serve = r.serveSlowClientAttempt
	}
	if isConnected && r.utilization+r.clientUtilization > 0 {
		client.idleCounts[name]--
	}
	serve(r.nodes[name], read, kind, isConnected, func(result outcome) {
		if r.now-sentAt < MinAttemptDuration {
			client.idleCounts[name]++
			respond(result)
		}
	})
}

func (r *modelRun) receiveResponse(read *modelRead, index int, result outcome) {
	switch sent := read.call.attempts[index]; {
	case read.isFinished && result == outcomeAnswered:
		read.client.selector.RecordLateAnswer(sent.node, &read.client.class, sent.startedAt, r.now)
	case read.isFinished:
		read.client.selector.RecordLateContact(sent.node, &read.client.class, r.now)
	case result == outcomeAnswered:
		read.call.RecordAnswer(index, r.now)
		r.finishRead(read)
		r.probeZone(read.client)
	case result == outcomeDeclined:
		read.call.RecordDecline(index, r.now)
	case read.isInLostShard:
		read.call.RecordError(index, r.now, lostShard)
	case result == outcomeClusterOverloaded:
		read.call.RecordClusterOverload(index, r.now, time.Second)
	default:
		read.call.RecordRefusal(index, r.now, time.Second)
	}
	if !read.isFinished {
		r.startAttempts(read)
	}
}

func (r *modelRun) serveAttempt(node *modelNode, read *modelRead, kind AttemptKind, isConnected bool, respond func(outcome)) {
	queueDelay := max(node.busyUntil-r.now, 0)
	isRefused := read.isInLostShard || queueDelay > maxQueueDelay || r.hasFault() && node.rank < r.unresponsiveShare+r.refusingShare
	roundTrip := r.getRoundTrip(read.client, node)
	latency, cost, result := roundTrip+millisecond, refusalCost, outcomeOverloaded
	if !isRefused {
		result = r.admitAttempt(node, kind)
	}
	if queueDelay > maxQueueDelay {
		result = r.refuseForCongestion(node)
	}
	if result == outcomeAnswered {
		node.recentAnswers.Add(r.now, 1)
		latency, cost = roundTrip+queueDelay+r.drawLatency(node), 1
	}
	if !isConnected {
		// A handshake costs as much as a read, and closing a connection before its handshake as much as a refusal.
		latency, cost = latency+roundTrip, 2*cost
	}
	if r.capacity > 0 {
		node.busyUntil = r.now + min(queueDelay+time.Duration(cost/r.capacity*float64(time.Second)), readDeadline)
	}
	r.scheduleEvent(r.now+latency, func() { respond(result) })
}

func (r *modelRun) drawLatency(node *modelNode) time.Duration {
	latency := time.Duration(float64(r.medianLatency) * math.Exp(0.35*r.random.NormFloat64()))
	if !r.hasFault() {
		return latency
	}
	// The node's own requests to a member and to a holder meet unresponsive nodes too, and hedge.
	for range 2 {
		for r.random.Float64() < min(r.unresponsiveShare+r.lossyShare, 0.12) {
			latency += 15 * millisecond
		}
	}
	for timeout := 200 * millisecond; node.rank < r.lossyShare && timeout < time.Minute && r.random.Float64() < 0.8; timeout *= 2 {
		latency += timeout
	}
	return latency + r.addedLatency
}

func (r *modelRun) summarizeReads() measurement {
	slices.Sort(r.latencies)
	answeredCount, _ := slices.BinarySearch(r.latencies, readDeadline)
	var healthyCount, total, busiest int
	for _, node := range r.nodes {
		if node.rank >= r.unresponsiveShare+r.refusingShare+r.lossyShare {
			healthyCount, total, busiest = healthyCount+1, total+node.attemptCount, max(busiest, node.attemptCount)
		}
	}
	return measurement{
		readCount: len(r.latencies), missCount: len(r.latencies) - answeredCount, median: r.latencies[len(r.latencies)/2], p999: r.latencies[len(r.latencies)*999/1000],
		attempts: float64(r.attemptCount) / float64(r.callCount), handshakes: float64(r.handshakeCount) / float64(r.callCount),
		dials: float64(r.dialCount) / float64(r.callCount), loadRatio: float64(busiest*healthyCount) / float64(total),
	}
}
