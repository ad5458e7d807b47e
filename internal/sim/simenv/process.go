package simenv

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxBatchCallbackCount turns an endless chain of RunAfterBatch calls into a failure.
const maxBatchCallbackCount = 100_000

// Process is one process start of a machine: its event loop, env.Clock and env.Network.
type Process struct {
	machine *Machine
	world   *World
	handler Handler
	// monotonicOffset differs between processes, so that comparing their monotonic times is an error.
	monotonicOffset time.Duration
	// slew is the part of monotonicOffset that Machine.SlewClocks has added.
	slew time.Duration
	// peers is the roster, indexed by node ID. It is empty until SetRoster.
	peers []bool

	inbox            []*event
	afterBatch       []func()
	outbox           []Message
	busyUntil        time.Duration
	batchCPUTime     time.Duration
	isBatchScheduled bool
	isPaused         bool
	isStopped        bool
}

func newProcess(machine *Machine) *Process {
	world := machine.world
	return &Process{
		machine:         machine,
		world:           world,
		monotonicOffset: DrawDuration(world.Random, 1, time.Hour>>world.Random.IntN(24)) - world.now,
	}
}

func (p *Process) createEnv() env.Env {
	return env.Env{
		Clock:   p,
		Network: p,
		Disk:    &diskHandle{disk: p.machine.Disk, process: p},
		Random:  NewRandom(p.world.Random.Uint64(), p.world.Random.Uint64()),
		Logger:  p.world.Logger.With("node", p.machine.ID),
	}
}

// Now implements env.Clock.
func (p *Process) Now() time.Duration { return p.world.now + p.monotonicOffset }

// GetWallTime implements env.Clock.
func (p *Process) GetWallTime() time.Time { return p.world.GetWallTime().Add(p.machine.ClockOffset) }

// GetSlew implements env.Clock.
func (p *Process) GetSlew() time.Duration { return p.slew }

// RunAfter implements env.Clock.
func (p *Process) RunAfter(delay time.Duration, callback func()) env.Timer {
	timer := &event{process: p, callback: callback}
	p.world.push(delay, timer)
	return timer
}

// RunAfterBatch implements env.Clock.
func (p *Process) RunAfterBatch(callback func()) { p.afterBatch = append(p.afterBatch, callback) }

// Send implements env.Network. A call that violates the contract fails the world.
func (p *Process) Send(to wire.NodeID, payload []byte) {
	switch {
	case to == p.machine.ID:
		panic(fmt.Sprintf("node %d sent a message to itself", to))
	case len(payload) > env.MaxMessageSize:
		panic(fmt.Sprintf("node %d sent %d bytes, more than MaxMessageSize", p.machine.ID, len(payload)))
	case p.hasPeer(to):
		p.outbox = append(p.outbox, newMessage(p.machine.ID, to, payload))
	}
}

// ProbeStream implements env.Network.
func (p *Process) ProbeStream(to wire.NodeID, onOpen func()) {
	const handshakeRoundTripCount = 4
	network, from := p.world.Network, p.machine.ID
	if !p.hasPeer(to) || p.world.machines[to].process == nil || network.blockCounts[link{from, to}]+network.blockCounts[link{to, from}] > 0 ||
		network.IsStreamBlocked != nil && network.IsStreamBlocked(from, to) {
		return
	}
	p.machine.HandshakeCount++
	p.world.machines[to].HandshakeCount++
	p.RunAfter(2*handshakeRoundTripCount*network.drawLatency(from, to), onOpen)
}

// SetRoster implements env.Network.
func (p *Process) SetRoster(nodes []wire.Node) {
	p.peers = make([]bool, len(p.world.machines))
	for i := range nodes {
		if id := int(nodes[i].ID); id < len(p.peers) {
			p.peers[id] = true
		}
	}
}

// UpdateKeys implements env.Network. Simulated messages are not signed.
func (p *Process) UpdateKeys([]wire.Node, []int) {}

func (p *Process) hasPeer(id wire.NodeID) bool { return int(id) < len(p.peers) && p.peers[id] }

// enqueue adds a ready event to the next batch, which starts at once if the process is idle.
func (p *Process) enqueue(ready *event) {
	if p.isStopped {
		return
	}
	p.inbox = append(p.inbox, ready)
	switch {
	case p.isPaused || p.isBatchScheduled:
	case p.world.now >= p.busyUntil:
		p.runBatch()
	default:
		p.scheduleBatch()
	}
}

func (p *Process) scheduleBatch() {
	if p.isBatchScheduled {
		return
	}
	p.isBatchScheduled = true
	p.world.Schedule(p.busyUntil-p.world.now, func() {
		p.isBatchScheduled = false
		if !p.isPaused {
			p.runBatch()
		}
	})
}

func (p *Process) runBatch() {
	for _, ready := range p.inbox {
		if ready.callback != nil && !p.isStopped {
			p.batchCPUTime += eventCPUTime
			ready.callback()
		}
	}
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	p.finishBatch()
}

// finishBatch runs the RunAfterBatch callbacks, and then passes the batch's messages to the network.
func (p *Process) finishBatch() {
	for i := 0; i < len(p.afterBatch) && !p.isStopped; i++ {
		if i == maxBatchCallbackCount {
			panic(fmt.Sprintf("node %d ran %d RunAfterBatch callbacks in one batch", p.machine.ID, i))
		}
		p.afterBatch[i]()
	}
	clear(p.afterBatch)
	p.afterBatch = p.afterBatch[:0]
	for i := 0; i < len(p.outbox) && !p.isStopped; i++ {
		p.chargeDatagrams(p.outbox[i])
		p.world.Network.transmit(p.outbox[i])
	}
	clear(p.outbox)
	p.outbox = p.outbox[:0]
	p.busyUntil = p.world.now + p.takeBatchDuration()
}
