package tstore

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	scriptShard     wire.ShardID = 1
	scriptKey                    = "key"
	scriptRetention              = 1000 * time.Hour
	// progressTimeout covers several repeated recoveries.
	progressTimeout = 30 * time.Second
)

// scriptedGroup runs one group of production Stores under a script. Until restoreNetwork, every latency is
// zero, the clock advances only in startRead, and a message stays pending until a step delivers it.
//
// The members are nodes 1 to size, so a node ID is also a Raft ID. Node 0 never runs.
type scriptedGroup struct {
	t          *testing.T
	world      *simenv.World
	genesis    wire.Genesis
	descriptor *wire.Descriptor
	members    map[wire.NodeID]*scriptedMember
	pending    []pendingMessage

	leaders map[uint64]wire.Incarnation
	applied map[uint64]appliedEntry
	// lastWriteIndex is the index of the newest write that any member has applied. After a seal it is the maximum,
	// because the successor may have applied any write.
	lastWriteIndex uint64
	writeCount     int
}

type scriptedMember struct {
	machine *simenv.Machine
	// initialImage is the disk at the start of the group.
	initialImage simenv.Image
	// store and disk belong to the newest process.
	store *Store
	disk  *delayingDisk
}

// appliedEntry is the first application of an index. applierTerm bounds the term in which it committed.
type appliedEntry struct {
	term, applierTerm uint64
}

// delayingDisk keeps writes unsynced while isDelaying is set. They are lost if the process ends.
type delayingDisk struct {
	env.Disk
	isDelaying    bool
	delayedWrites []func()
}

func (d *delayingDisk) Write(mutations []env.Mutation, onDurable func()) {
	if d.isDelaying {
		d.delayedWrites = append(d.delayedWrites, func() { d.Disk.Write(mutations, onDurable) })
	} else {
		d.Disk.Write(mutations, onDurable)
	}
}

// startScriptedGroup starts a group in term 0. Members 1 to installedCount have the initial state.
func startScriptedGroup(t *testing.T, size, installedCount int) *scriptedGroup {
	world := simenv.NewWorld(1, nil)
	s := &scriptedGroup{
		t: t, world: world, members: map[wire.NodeID]*scriptedMember{},
		leaders: map[uint64]wire.Incarnation{}, applied: map[uint64]appliedEntry{},
		genesis: wire.Genesis{
			CreatedAt: wire.NewTimestamp(world.GetWallTime()), ShardCount: 1,
			Settings: wire.Settings{EpochDuration: time.Hour, RelocationPeriod: time.Hour},
		},
		descriptor: &wire.Descriptor{Group: wire.GroupAddress{Shard: scriptShard, Epoch: 2}},
	}
	world.Network.Filter = s.holdMessage
	for id := range wire.NodeID(size + 1) {
		machine := world.AddMachine(wire.DiskID(id))
		machine.BatchLatency, machine.Disk.Conditions = simenv.Latency{}, simenv.DiskConditions{}
		s.genesis.Nodes = append(s.genesis.Nodes, wire.Node{ID: id, PublicKeys: []wire.PublicKey{{byte(id)}}})
		if id > 0 {
			s.members[id] = &scriptedMember{machine: machine}
			s.descriptor.Members = append(s.descriptor.Members, wire.Member{Node: id, Incarnation: wire.Incarnation(id), Disk: wire.DiskID(id)})
		}
	}
	for _, id := range s.descriptor.GetNodes() {
		s.restartMembers(id)
		if int(id) <= installedCount {
			state := index.NewGenesisState(scriptShard, nil, s.genesis.CreatedAt, scriptRetention)
			state.Epoch = s.descriptor.Group.Epoch
			s.runOnMember(id, func(g *group) { g.installer.installState(state) })
		}
		s.members[id].initialImage = s.members[id].machine.Disk.SaveImage()
	}
	s.dropMessages()
	return s
}

func (s *scriptedGroup) startProcess(id wire.NodeID, environment env.Env) (simenv.Handler, error) {
	member := s.members[id]
	member.disk = &delayingDisk{Disk: environment.Disk}
	environment.Disk = member.disk
	endpoint := rpc.NewEndpoint(environment, id)
	if member.store == nil {
		endpoint.Incarnation = s.descriptor.Members[id-1].Incarnation
	}
	shards, err := directory.NewOrigin(&s.genesis, directory.Sizes{GroupSize: len(s.members)}).Load(endpoint, &s.genesis)
	if err != nil {
		return nil, err
	}
	// The system shard moves to node 0, so that the scripted group is the only one that runs.
	shards.OnChange = func(*wire.Descriptor, wire.NodeID) {}
	shards.Learn(&wire.Descriptor{Group: wire.GroupAddress{Shard: wire.SystemShard, Epoch: 2}, Members: []wire.Member{{}}}, id)
	shards.Learn(s.descriptor, id)
	member.store = New(endpoint, shards, Config{
		CompactionBytes: 1 << 20, ResultRetention: scriptRetention,
		Observer: Observer{
			OnLeader: func(wire.ShardID, wire.Epoch, uint64) { s.checkLeader(s.getGroup(id)) },
			OnApply: func(_ wire.ShardID, _ wire.Epoch, index, term uint64, command []byte) {
				s.checkEntry(s.getGroup(id), wire.Entry{Position: wire.Position{Term: term, Index: index}, Command: command})
			},
		},
	})
	member.store.IsLayoutFrozen = true
	member.store.Hooks.OnLeaderProgress = func(*index.State) {}
	member.store.Hooks.HoldsLease = func(wire.Version) bool { return true }
	member.store.Hooks.IsLeaseHeld = func() bool { return true }
	return endpoint.HandleMessage, member.store.Start(&s.genesis)
}

func (s *scriptedGroup) getGroup(id wire.NodeID) *group {
	return s.members[id].store.findGroup(s.descriptor.Group)
}

// advanceClock runs the events of the next duration, and fails the test at the first violation.
func (s *scriptedGroup) advanceClock(duration time.Duration) {
	s.world.RunFor(duration)
	for _, id := range s.descriptor.GetNodes() {
		if s.members[id].store != nil && s.getGroup(id).raft.hasFailed {
			s.world.Fail(fmt.Errorf("the Raft state of member %d is inconsistent", id))
		}
	}
	if err := s.world.GetFailure(); err != nil {
		s.t.Fatal(err)
	}
}

// runOnMember runs task on the event loop of member id, if it is running, and then all that task causes.
func (s *scriptedGroup) runOnMember(id wire.NodeID, task func(*group)) {
	s.members[id].machine.Submit(func() { task(s.getGroup(id)) })
	s.advanceClock(0)
}

func (s *scriptedGroup) stopMembers(ids ...wire.NodeID) {
	for _, id := range ids {
		s.members[id].machine.CrashKeepingWrites(0)
	}
}

func (s *scriptedGroup) restartMembers(ids ...wire.NodeID) {
	s.stopMembers(ids...)
	for _, id := range ids {
		if err := s.members[id].machine.Start(func(environment env.Env) (simenv.Handler, error) {
			return s.startProcess(id, environment)
		}); err != nil {
			s.t.Fatalf("member %d did not start: %v", id, err)
		}
		s.advanceClock(0)
	}
}

func (s *scriptedGroup) restartWithImage(id wire.NodeID, image simenv.Image) {
	s.stopMembers(id)
	s.members[id].machine.Disk.RestoreImage(image)
	s.restartMembers(id)
}

// rollBackDisk restarts member id without any of its votes and entries.
func (s *scriptedGroup) rollBackDisk(id wire.NodeID) {
	s.restartWithImage(id, s.members[id].initialImage)
}

func (s *scriptedGroup) delaySyncs(ids ...wire.NodeID) {
	for _, id := range ids {
		s.members[id].disk.isDelaying = true
	}
}

// completeSyncs syncs the delayed writes of member id, and delays no further ones.
func (s *scriptedGroup) completeSyncs(id wire.NodeID) {
	disk := s.members[id].disk
	s.runOnMember(id, func(*group) {
		for _, write := range disk.delayedWrites {
			write()
		}
		disk.isDelaying, disk.delayedWrites = false, nil
	})
}

// checkLeader requires one leader in each term, whose log has every entry that committed in an earlier term.
func (s *scriptedGroup) checkLeader(g *group) {
	id, term := g.endpoint.Self, g.raft.term
	if incarnation, exists := s.leaders[term]; exists && incarnation != g.endpoint.Incarnation {
		s.world.Fail(fmt.Errorf("member %d is the second leader of term %d", id, term))
	}
	s.leaders[term] = g.endpoint.Incarnation
	for index, entry := range s.applied {
		if entry.applierTerm < term && index > g.log.base.Applied.Index && g.log.getTerm(index) != entry.term {
			s.world.Fail(fmt.Errorf("leader %d of term %d lacks committed entry %d of term %d", id, term, index, entry.term))
		}
	}
}

// checkEntry requires one applied entry at each index. Under checkLeader, a position identifies an entry.
func (s *scriptedGroup) checkEntry(g *group, entry wire.Entry) {
	position := entry.Position
	if first, exists := s.applied[position.Index]; !exists {
		s.applied[position.Index] = appliedEntry{term: position.Term, applierTerm: g.raft.term}
	} else if first.term != position.Term {
		s.world.Fail(fmt.Errorf("member %d applied %+v, but that index was applied with term %d", g.endpoint.Self, position, first.term))
	}
	if scope, _ := wire.GetCommandScope(entry.Command); scope == wire.ScopeOneKey {
		s.lastWriteIndex = max(s.lastWriteIndex, position.Index)
	}
	if g.machine.isSealed() {
		s.lastWriteIndex = math.MaxUint64
	}
}

func (s *scriptedGroup) isSealed() bool { return s.lastWriteIndex == math.MaxUint64 }

// restoreNetwork delivers all pending and later messages.
func (s *scriptedGroup) restoreNetwork() {
	s.world.Network.Filter = nil
	s.deliverMessages(func(pendingMessage) bool { return true })
}

var errNoProgress = errors.New("no new write was committed and read within progressTimeout")

// checkProgress ends the script. It runs the group on its own timers until a new write commits and a
// member has read it, or else returns errNoProgress.
func (s *scriptedGroup) checkProgress() error {
	const pollInterval = 100 * time.Millisecond
	s.restoreNetwork()
	deadline, previousWriteIndex := s.world.Now()+progressTimeout, s.lastWriteIndex
	for s.lastWriteIndex == previousWriteIndex {
		if s.world.Now() >= deadline {
			return errNoProgress
		}
		for _, id := range s.descriptor.GetNodes() {
			s.proposeWrite(id, nil)
		}
		s.advanceClock(pollInterval)
	}
	for s.world.Now() < deadline {
		for _, id := range s.descriptor.GetNodes() {
			if s.startRead(id).isServed {
				return nil
			}
		}
	}
	return errNoProgress
}

func (s *scriptedGroup) requireProgress() {
	s.t.Helper()
	if err := s.checkProgress(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *scriptedGroup) requireNoProgress() {
	s.t.Helper()
	if s.checkProgress() == nil {
		s.t.Fatalf("the group committed and read a write, expected: %v", errNoProgress)
	}
}
