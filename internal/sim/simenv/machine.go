package simenv

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Handler receives the messages of one process.
type Handler func(from wire.NodeID, payload []byte)

// Machine is the part of a node that outlives its processes: the disk and the wall clock.
type Machine struct {
	ID   wire.NodeID
	Disk *Disk
	// Site is the machine's physical location, as an index of Network.RoundTrips.
	Site int
	// Host is nil for all machines of a world, or for none.
	Host *Host
	// ClockOffset is the error of the wall clock.
	ClockOffset time.Duration
	// BatchLatency is the time that a batch occupies the process. Events that arrive meanwhile form the
	// next batch.
	BatchLatency Latency
	// LossRate is the share of the datagrams to and from this machine that are lost, beside the network's.
	LossRate float64
	// ExtraLatency is added to the packets to and from this machine.
	ExtraLatency time.Duration
	// SentByteCount includes the fragments that were resent.
	SentByteCount int
	// HandshakeCount counts the streams that ProbeStream has opened from or to this machine.
	HandshakeCount int
	Capacity       Capacity
	// CPUTime is the modeled cost of all batches.
	CPUTime time.Duration
	// OnCrash, unless nil, runs after each crash, including one that a failed sync causes.
	OnCrash func()

	world                         *World
	process                       *Process
	inboundIdleAt, outboundIdleAt time.Duration
}

// AddMachine adds a stopped machine with an empty disk. Machines have consecutive IDs from 0.
func (w *World) AddMachine(diskID wire.DiskID) *Machine {
	machine := &Machine{
		ID:           wire.NodeID(len(w.machines)),
		BatchLatency: Latency{Min: 5 * time.Microsecond, Max: 200 * time.Microsecond},
		world:        w,
	}
	machine.Disk = newDisk(machine, diskID)
	w.machines = append(w.machines, machine)
	return machine
}

// IsRunning reports whether the machine has a process, which may be paused.
func (m *Machine) IsRunning() bool { return m.process != nil }

// IsPaused reports whether the machine has a paused process.
func (m *Machine) IsPaused() bool { return m.process != nil && m.process.isPaused }

// Start creates a process on a stopped machine, and runs initialize as its first batch. If initialize
// returns an error, the process crashes and Start returns that error. A panic fails the world.
func (m *Machine) Start(initialize func(env.Env) (Handler, error)) error {
	if m.process != nil {
		panic(fmt.Sprintf("simenv: Start was called on node %d, which is running", m.ID))
	}
	defer m.world.recoverPanic()
	process := newProcess(m)
	m.process = process
	handler, err := initialize(process.createEnv())
	if err != nil {
		m.Crash()
		return err
	}
	process.handler = handler
	process.finishBatch()
	return nil
}

// Submit runs task on the event loop of the current process. The task is lost if that process crashes
// first, or if there is none.
func (m *Machine) Submit(task func()) {
	if m.process != nil {
		m.process.RunAfter(0, task)
	}
}

// Crash ends the process, if any, and drops a random suffix of the writes that are not durable.
func (m *Machine) Crash() {
	m.CrashKeepingWrites(m.world.Random.IntN(len(m.Disk.pending) + 1))
}

// CrashKeepingWrites is like Crash, but keeps at most the first keptCount writes that are not durable.
func (m *Machine) CrashKeepingWrites(keptCount int) {
	if m.process == nil {
		return
	}
	m.process.isStopped = true
	m.process = nil
	m.Disk.dropPendingWrites(keptCount)
	if m.OnCrash != nil {
		m.OnCrash()
	}
}

// Pause stops the process, if any, from running callbacks. Its clocks and its disk keep running.
func (m *Machine) Pause() {
	if m.process != nil {
		m.process.isPaused = true
	}
}

// RewindClocks subtracts duration from both clocks of the running process, as if they had stopped for that long.
func (m *Machine) RewindClocks(duration time.Duration) {
	m.ClockOffset -= duration
	m.process.monotonicOffset -= duration
}

// Resume ends a pause. The events that became ready meanwhile run as one batch.
func (m *Machine) Resume() {
	if m.IsPaused() {
		m.process.isPaused = false
		m.process.scheduleBatch()
	}
}

// SlewClocks adds duration to both clocks of the running process, as NTP does by changing their rate.
func (m *Machine) SlewClocks(duration time.Duration) {
	m.ClockOffset += duration
	m.process.monotonicOffset += duration
	m.process.slew += duration
}
