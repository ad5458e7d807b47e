// Package sim runs whole clusters of the production protocol code in virtual time.
//
// A Cluster is driven by a script, and RunSeed drives one with a random workload and random faults.
// docs/simulator.md describes both.
package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// Config describes a new cluster.
type Config struct {
	Seed        uint64
	NodeCount   int
	ShardCount  int
	Settings    wire.Settings
	Tuning      core.Tuning
	CacheSize   int64
	MemoryLimit int64
	// MaxFollowers is that of core.Config.
	MaxFollowers int
	// ZoneCount, unless zero, distributes the nodes evenly over that many zones.
	ZoneCount int
	// ZoneIndexes, unless nil, replaces the even distribution: node i is in zone ZoneIndexes[i mod its length].
	ZoneIndexes []int
	// RoundTrips, unless nil, is the symmetric matrix of round trips between sites. Each zone is one site, and has the
	// same index.
	RoundTrips [][]time.Duration
	// SiteIndexes, unless nil, makes the sites independent of the zones: node i is at SiteIndexes[i mod its length].
	SiteIndexes []int
	// PerformsNodeSteps makes nodes replace their keys and join when their entries say so. Otherwise a script commits that.
	PerformsNodeSteps bool
	// Programs, unless nil, has the newest format of each node's first program, and the cluster starts in
	// PreviousFormat. By default, both are wire.FormatVersion. Settings.Format can select an earlier format then.
	Programs []wire.Format
	// GetInitialRecords, unless nil, returns what the disks hold before the first start.
	GetInitialRecords func(*wire.Genesis) map[wire.NodeID][]env.Mutation
	// Trace, unless nil, receives the logs of the nodes, the faults and the client operations.
	Trace io.Writer
	// TraceMessages adds every message to Trace.
	TraceMessages bool
}

// Cluster is a set of simulated nodes and their clients. It checks the consensus invariants while it
// runs, and stops at the first failure. The embedded World has the clock, the network and the run loop.
type Cluster struct {
	*simenv.World
	Config  Config
	Genesis wire.Genesis

	nodes []*node
	// origin is shared by the first processes. It is nil afterwards, because a script may change Genesis and Config.
	origin     *core.Origin
	invariants *invariantChecker
	log        operationLog
	// copySequences is nil if the disks start with copies, which no command has listed.
	copySequences *copySequenceChecker
	// deletions is nil before CheckDeletions.
	deletions *deletionChecker
	// followers is nil before StartFollowers.
	followers *FollowerSet
	consumers []*Consumer
	// oracle is nil except past the bound.
	oracle *lossOracle
	// pastCounters sums the counters of the processes that have ended.
	pastCounters Counters
	startCount   int
	// handleRefusedProgram, unless nil, may replace the program of a node whose disk needs a newer one.
	handleRefusedProgram func(wire.NodeID) (isReplaced bool)
}

type node struct {
	machine *simenv.Machine
	// protocol is nil while the node is stopped.
	protocol *core.Node
	// startIndex identifies the newest process.
	startIndex int
	// calls holds the client calls that the current process has not answered.
	calls []*call
	// mayBeUnreadable is set if a key other than an object copy has a flipped bit.
	mayBeUnreadable bool
	// hasLatentDamage is set if a copy was damaged after the last start. Only a read or a start finds that.
	hasLatentDamage bool
	// isDisabled keeps the fault injector from starting a node that is lost, removed or not added yet.
	isDisabled bool
	// publicKey and nextKey stand for the key files.
	publicKey, nextKey wire.PublicKey
	zone               string
	// clusterFile, unless zero, replaces the later roster of Cluster.Genesis.
	clusterFile clusterFile
	diskHistory diskHistory
	isDiskInUse bool
	// programFormat is zero for the program of this build.
	programFormat wire.Format
}

// NewCluster creates a cluster and starts all of its nodes, without advancing the time.
func NewCluster(config Config) *Cluster {
	world := simenv.NewWorld(config.Seed, config.Trace)
	cluster := &Cluster{
		World:      world,
		Config:     config,
		Genesis:    createGenesis(config, wire.NewTimestamp(world.GetWallTime())),
		invariants: newInvariantChecker(world, config.ShardCount),
		log:        newOperationLog(),
	}
	if config.TraceMessages {
		world.Network.Describe = describeMessage
	}
	world.Network.RoundTrips = config.RoundTrips
	cluster.origin = core.NewOrigin(&cluster.Genesis, config.Tuning)
	var records map[wire.NodeID][]env.Mutation
	if config.GetInitialRecords != nil {
		records = config.GetInitialRecords(&cluster.Genesis)
	} else {
		cluster.copySequences = newCopySequenceChecker(cluster)
	}
	for _, entry := range cluster.Genesis.Nodes {
		cluster.addNode(entry).machine.Disk.ApplyDurably(records[entry.ID])
	}
	for id, format := range config.Programs {
		cluster.nodes[id].programFormat = format
	}
	for _, id := range cluster.ListNodes() {
		cluster.Restart(id)
	}
	cluster.origin = nil
	return cluster
}

// addNode adds a stopped node. entry must have the next ID.
func (c *Cluster) addNode(entry wire.Node) *node {
	added := &node{machine: c.AddMachine(entry.PublicKeys[0].GetInitialDiskID()), publicKey: entry.PublicKeys[0], zone: entry.Zone}
	added.machine.Site = c.Config.getSiteIndex(entry)
	added.machine.OnCrash = func() { c.handleCrash(added) }
	c.nodes = append(c.nodes, added)
	return added
}

func createRosterEntry(id wire.NodeID, zone string) wire.Node {
	host := fmt.Sprintf("192.0.2.%d", id+1)
	return wire.Node{ID: id, Address: host + ":7000", Host: host, Zone: zone, PublicKeys: []wire.PublicKey{sha256.Sum256([]byte(host))}}
}

func createGenesis(config Config, createdAt wire.Timestamp) wire.Genesis {
	genesis := wire.Genesis{
		CreatedAt:    createdAt,
		ShardCount:   config.ShardCount,
		FirstVersion: 1,
		Settings:     config.Settings,
		Tokens: []wire.Token{
			{Hash: sha256.Sum256([]byte("simulator")), Roles: wire.AllRoles, Holder: "simulator", CreatedAt: createdAt},
		},
	}
	if config.Programs == nil && config.GetInitialRecords == nil {
		genesis.Settings.Format = cmp.Or(genesis.Settings.Format, wire.FormatVersion)
	} else if PreviousFormat > wire.FirstRollingFormat {
		genesis.Settings.Format = max(genesis.Settings.Format, PreviousFormat)
	}
	binary.BigEndian.PutUint64(genesis.ClusterID[:], config.Seed)
	genesis.ClusterID[len(genesis.ClusterID)-1] = 1
	for index := range config.NodeCount {
		genesis.Nodes = append(genesis.Nodes, createRosterEntry(wire.NodeID(index), getZoneName(config.getZoneIndex(index))))
	}
	return genesis
}

func describeMessage(payload []byte) string {
	const maxLength = 400
	if notice, isNotice := wire.DecodeFormatNotice(payload); isNotice {
		return fmt.Sprintf("%T %+v", notice, notice)
	}
	envelope, err := wire.DecodeMessage(payload)
	if err != nil {
		return err.Error()
	}
	description := fmt.Sprintf("%T request=%x %+v", envelope.Body, envelope.RequestID, envelope.Body)
	return description[:min(len(description), maxLength)]
}

// ListNodes returns the IDs of all nodes, in order.
func (c *Cluster) ListNodes() []wire.NodeID {
	ids := make([]wire.NodeID, len(c.nodes))
	for index := range ids {
		ids[index] = wire.NodeID(index)
	}
	return ids
}

// GetNode returns the protocol state of a node's current process, or nil if the node is stopped. Call its
// mutating methods from Machine.Submit.
func (c *Cluster) GetNode(id wire.NodeID) *core.Node { return c.nodes[id].protocol }

// Crash ends the processes of the given nodes. Each disk drops a random suffix of its unsynced writes.
func (c *Cluster) Crash(ids ...wire.NodeID) {
	for _, id := range ids {
		c.nodes[id].machine.Crash()
	}
}

func (c *Cluster) handleCrash(crashed *node) {
	c.Logger.Info("process ended", "node", crashed.machine.ID)
	if crashed.protocol != nil {
		c.pastCounters.addProcess(crashed.protocol.GetNodeStatus().Counters)
		crashed.protocol = nil
	}
	for _, aborted := range crashed.calls {
		c.Schedule(0, aborted.abort)
	}
	crashed.calls = nil
}

// Restart starts a new process on each given node, after crashing its current one. If a flipped bit makes
// the store unreadable, it empties the disk as an operator would. Any other start-up error is a failure.
func (c *Cluster) Restart(ids ...wire.NodeID) {
	for _, id := range ids {
		c.Crash(id)
		err := c.Start(id)
		if _, needsProgram := errors.AsType[*wire.FormatError](err); needsProgram && c.handleRefusedProgram != nil && c.handleRefusedProgram(id) {
			err = c.Start(id)
		}
		if err != nil && c.nodes[id].mayBeUnreadable {
			c.WipeDisk(id)
			err = c.Start(id)
		}
		if err != nil {
			c.Fail(fmt.Errorf("node %d did not start on an undamaged disk: %w", id, err))
		}
	}
}

// IsDiskInUse reports whether core.Config.OnDiskInUse has run in the newest process of node id.
func (c *Cluster) IsDiskInUse(id wire.NodeID) bool { return c.nodes[id].isDiskInUse }

// Start starts a process on a stopped node, and returns the error of core.New.
func (c *Cluster) Start(id wire.NodeID) error {
	started := c.nodes[id]
	c.startCount++
	started.startIndex, started.hasLatentDamage, started.isDiskInUse = c.startCount, false, false
	c.Logger.Info("process starts", "node", id)
	observer := c.invariants.createObserver(processID{node: id, startIndex: c.startCount})
	observer.OnTransition = func(group wire.GroupAddress, previous wire.Checkpoint, command []byte, state *index.State) {
		if c.copySequences != nil {
			c.copySequences.checkCommand(command, state)
		}
		if c.deletions != nil {
			c.deletions.checkState(state)
		}
		if c.oracle != nil {
			started.diskHistory.entries = append(started.diskHistory.entries, c.oracle.recordEntry(group, previous, command, state))
		}
	}
	started.dropUnstoredEntries()
	genesis := c.Genesis
	if file := started.clusterFile; file.version != 0 {
		genesis.LaterNodes, genesis.LaterVersion = file.nodes, file.version
	}
	return started.machine.Start(func(environment env.Env) (simenv.Handler, error) {
		environment.Disk = observedDisk{c.checkDiskFormats(id, environment.Disk), c, id}
		protocol, err := core.New(environment, core.Config{
			NodeID:      id,
			Genesis:     genesis,
			CacheSize:   c.Config.CacheSize,
			MemoryLimit: c.Config.MemoryLimit,
			Tuning:      c.Config.Tuning,
			Observer:    observer,
			Origin:      c.origin,

			MaxFollowers:  c.Config.MaxFollowers,
			ProgramFormat: c.getProgram(id),
			OnDiskInUse:   func() { started.isDiskInUse = true },
		})
		if err != nil {
			return nil, err
		}
		// The server's probe of the disk costs one sync.
		protocol.AddProbe(func(_ *wire.NodeReport, done func()) {
			environment.Disk.Write(nil, func() {})
			done()
		})
		started.protocol = protocol
		if c.Config.PerformsNodeSteps {
			protocol.StartNodeSteps(stepHost{started, environment})
		}
		return protocol.HandleMessage, nil
	})
}

// Pause stops the given nodes from running callbacks until Resume.
func (c *Cluster) Pause(ids ...wire.NodeID) {
	c.Logger.Info("pause", "nodes", ids)
	for _, id := range ids {
		c.nodes[id].machine.Pause()
	}
}

// Resume ends the pause of the given nodes.
func (c *Cluster) Resume(ids ...wire.NodeID) {
	c.Logger.Info("resume", "nodes", ids)
	for _, id := range ids {
		c.nodes[id].machine.Resume()
	}
}

// StepClock adds step to the wall clock of a node.
func (c *Cluster) StepClock(id wire.NodeID, step time.Duration) {
	c.Logger.Info("clock step", "node", id, "step", step)
	c.nodes[id].machine.ClockOffset += step
}

// Block drops the messages from senders to receivers, in that direction only, until Unblock or Heal.
func (c *Cluster) Block(senders, receivers []wire.NodeID) {
	c.Logger.Info("block", "senders", senders, "receivers", receivers)
	c.Network.Block(senders, receivers)
}

// Unblock reverts one call of Block.
func (c *Cluster) Unblock(senders, receivers []wire.NodeID) {
	c.Logger.Info("unblock", "senders", senders, "receivers", receivers)
	c.Network.Unblock(senders, receivers)
}

// Isolate blocks all messages to and from the given nodes, until Heal.
func (c *Cluster) Isolate(ids ...wire.NodeID) {
	c.Block(ids, c.ListNodes())
	c.Block(c.ListNodes(), ids)
}

// Heal reverts every call of Block and Isolate.
func (c *Cluster) Heal() {
	c.Logger.Info("heal")
	c.Network.Heal()
}

// SetLayoutFrozen calls core.Node.SetLayoutFrozen on the current process of every running node.
func (c *Cluster) SetLayoutFrozen(isFrozen bool) {
	for _, target := range c.nodes {
		target.machine.Submit(func() { target.protocol.SetLayoutFrozen(isFrozen) })
	}
}

// GetCounters sums the counters of all processes so far.
func (c *Cluster) GetCounters() Counters {
	counters := c.pastCounters
	for _, counted := range c.nodes {
		if counted.protocol != nil {
			counters.addProcess(counted.protocol.GetNodeStatus().Counters)
		}
	}
	return counters
}

// GetShardProgress returns what the observers have seen of a shard.
func (c *Cluster) GetShardProgress(shard wire.ShardID) ShardProgress {
	return c.invariants.progress[shard]
}

// GetShardStatus asks one node for the status of a shard, and runs the cluster until it answers.
func (c *Cluster) GetShardStatus(via wire.NodeID, shard wire.ShardID) (api.ShardStatus, error) {
	return await(c, func(done func(api.ShardStatus, error)) {
		StartCall(c, via, func(operations api.Operations, done func(api.ShardStatus, error)) {
			operations.GetShardStatus(shard, done)
		}, done)
	})
}

// Check returns the first failure of the run, or else the violations in its history, or else nil.
func (c *Cluster) Check() error {
	if err := c.GetFailure(); err != nil {
		return err
	}
	if c.GetCounters().MalformedMessages > 0 {
		return errors.New("a node counted a message from another node as malformed")
	}
	return errors.Join(c.checkHistory(), c.checkConsumers())
}
