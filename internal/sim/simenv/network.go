package simenv

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Message is a payload in transit.
type Message struct {
	From, To wire.NodeID
	Payload  []byte
	// checksum detects a payload that was modified after Send.
	checksum uint64
}

func newMessage(from, to wire.NodeID, payload []byte) Message {
	return Message{From: from, To: to, Payload: payload, checksum: xxhash.Sum64(payload)}
}

// Verdict is the decision of a Filter.
type Verdict uint8

// The verdicts.
const (
	// Deliver subjects the message to the partitions and the NetworkConditions.
	Deliver Verdict = iota
	// Drop discards the message.
	Drop
	// Hold keeps the message until Network.Release.
	Hold
)

// Filter sees each message as it leaves its sender. It may crash or pause any machine.
type Filter func(Message) Verdict

// NetworkConditions apply to each message independently, and LossRate to each datagram. Unequal latencies reorder messages.
type NetworkConditions struct {
	Latency         Latency
	LossRate        float64
	DuplicationRate float64
}

// NetworkCounters count messages.
type NetworkCounters struct {
	Sent, Lost, Duplicated int
}

type link struct{ from, to wire.NodeID }

// Network carries the messages of a World.
type Network struct {
	Conditions NetworkConditions
	// RoundTrips, unless nil, is a symmetric matrix that is indexed by Machine.Site. A message takes half of its entry
	// longer than the Conditions say.
	RoundTrips [][]time.Duration
	// Filter, unless nil, decides on each message before the partitions and the conditions do.
	Filter Filter
	// IsStreamBlocked, unless nil, selects the links on which ProbeStream fails.
	IsStreamBlocked func(from, to wire.NodeID) bool
	// Describe, unless nil, formats a payload for the trace.
	Describe func(payload []byte) string
	Counters NetworkCounters

	world *World
	// blockCounts holds the number of unmatched Block calls of each blocked link.
	blockCounts map[link]int
	held        []Message
}

func newNetwork(world *World) *Network {
	return &Network{
		Conditions:  NetworkConditions{Latency: Latency{Min: 100 * time.Microsecond, Max: time.Millisecond}},
		world:       world,
		blockCounts: map[link]int{},
	}
}

// Block drops the messages that any node of senders sends to any node of receivers, in that direction
// only, until a matching Unblock or Heal. Messages that are in transit still arrive.
func (n *Network) Block(senders, receivers []wire.NodeID) { n.addToBlockCounts(senders, receivers, 1) }

// Unblock reverts one call of Block.
func (n *Network) Unblock(senders, receivers []wire.NodeID) {
	n.addToBlockCounts(senders, receivers, -1)
}

// Heal reverts every call of Block.
func (n *Network) Heal() { clear(n.blockCounts) }

func (n *Network) addToBlockCounts(senders, receivers []wire.NodeID, delta int) {
	for _, from := range senders {
		for _, to := range receivers {
			key := link{from, to}
			n.blockCounts[key] += delta
			if n.blockCounts[key] <= 0 {
				delete(n.blockCounts, key)
			}
		}
	}
}

// Release delivers the held messages that isSelected accepts, or all if it is nil, and returns their
// count. They arrive now and in order, regardless of the filter, the partitions and the conditions.
func (n *Network) Release(isSelected func(Message) bool) int {
	var remaining []Message
	for _, message := range n.held {
		if isSelected == nil || isSelected(message) {
			n.scheduleDelivery(message, 0)
		} else {
			remaining = append(remaining, message)
		}
	}
	releasedCount := len(n.held) - len(remaining)
	n.held = remaining
	return releasedCount
}

// GetRoundTrip returns the part of the round trip between two machines that their distance causes.
func (n *Network) GetRoundTrip(from, to wire.NodeID) time.Duration {
	if n.RoundTrips == nil {
		return 0
	}
	return n.RoundTrips[n.world.machines[from].Site][n.world.machines[to].Site]
}

// drawLatency returns the time that one packet takes.
func (n *Network) drawLatency(from, to wire.NodeID) time.Duration {
	extraLatency := n.world.machines[from].ExtraLatency + n.world.machines[to].ExtraLatency
	return n.GetRoundTrip(from, to)/2 + extraLatency + n.Conditions.Latency.Draw(n.world.Random)
}

func (n *Network) transmit(message Message) {
	n.Counters.Sent++
	n.world.MixIntoTraceHash(message.checksum ^ uint64(message.From)<<16 ^ uint64(message.To))
	verdict := Deliver
	if n.Filter != nil {
		verdict = n.Filter(message)
	}
	random, outcome := n.world.Random, n.applyBandwidth(message, n.drawTransmission(message))
	switch {
	case verdict == Hold:
		n.traceMessage("message held", message)
		n.held = append(n.held, message)
	case verdict == Drop || n.blockCounts[link{message.From, message.To}] > 0:
		n.traceMessage("message blocked", message)
	case n.world.machines[message.From].Host != nil:
		n.traceMessage("message queued at a host", message)
		n.transmitBetweenHosts(message, outcome)
	case !outcome.isDelivered:
		n.traceMessage("message lost", message)
		n.Counters.Lost++
	default:
		n.traceMessage("message sent", message)
		n.scheduleDelivery(message, outcome.extraDelay+n.drawLatency(message.From, message.To))
		if DrawBool(random, n.Conditions.DuplicationRate) {
			n.Counters.Duplicated++
			n.scheduleDelivery(message, n.drawLatency(message.From, message.To))
		}
	}
}

// scheduleDelivery passes message to the process that runs on the receiver after delay, if any.
func (n *Network) scheduleDelivery(message Message, delay time.Duration) {
	delivery := &event{}
	delivery.callback = func() {
		if delivery.process != nil {
			n.deliver(delivery.process, message)
		} else if process := n.world.machines[message.To].process; process != nil && !process.isInboxFull() {
			delivery.process = process
			process.enqueue(delivery)
		}
	}
	n.world.push(delay, delivery)
}

func (n *Network) deliver(receiver *Process, message Message) {
	if xxhash.Sum64(message.Payload) != message.checksum {
		n.world.Fail(fmt.Errorf("a payload from node %d to node %d was modified after Send", message.From, message.To))
		return
	}
	if receiver.hasPeer(message.From) {
		n.traceMessage("message received", message)
		receiver.chargeDatagrams(message)
		receiver.handler(message.From, message.Payload)
	}
}

func (n *Network) traceMessage(action string, message Message) {
	if n.world.isTracing && n.Describe != nil {
		n.world.Logger.Debug(action, "from", message.From, "to", message.To, "content", n.Describe(message.Payload))
	}
}
