// Package tstore replicates each shard's state machine on a secret Raft group that rotates by sealing.
//
// A group's configuration never changes. Its leader draws a successor and commits a seal; the successor is
// a new Raft instance that starts from the sealed state. Reads pass a barrier that needs a majority but no
// leader. A restarted process is recovering in its old groups until they rotate or it recovers. The package
// does no I/O of its own, and no safety argument in it uses a clock. docs/protocol.md has the arguments.
package tstore

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Config tunes a Store.
type Config struct {
	// CompactionBytes is the least size of a log that is replaced by a snapshot.
	CompactionBytes int
	// ResultRetention is how long the results of write IDs are kept.
	ResultRetention time.Duration
	// MemoryLimit, unless zero, is the node's memory in bytes. It limits the results of the shards that the node leads.
	MemoryLimit int64
	ShardCount  int
	// WatermarkWindow is the number of epochs for which a new object may wait to be referenced.
	WatermarkWindow int
	// StragglerTimeout is how long a recovery round waits for every member before a quorum is enough. Past k
	// old disks, one intact member that answers within it still saves every write that it has.
	StragglerTimeout time.Duration
	// In a roster of fewer than SmallClusterLimit nodes, a recovery from disks alone waits for every member.
	SmallClusterLimit int
	Observer          Observer
}

// Observer lets a test check Raft's invariants across nodes. Nil fields are skipped.
type Observer struct {
	OnLeader func(shard wire.ShardID, epoch wire.Epoch, term uint64)
	OnApply  func(shard wire.ShardID, epoch wire.Epoch, index, term uint64, command []byte)
	// OnTransition runs after command has changed the state of group from previous to state.
	OnTransition func(group wire.GroupAddress, previous wire.Checkpoint, command []byte, state *index.State)
	// OnDivergence runs when this node finds that replicas of shard differ.
	OnDivergence func(shard wire.ShardID)
}

// Hooks connects the layers above. All fields must be set before Start.
type Hooks struct {
	// OnLeaderProgress runs on a leader after it has applied entries, and at each heartbeat.
	OnLeaderProgress func(state *index.State)
	// OnFollowerProgress, unless nil, runs on any other member after it has applied entries.
	OnFollowerProgress func(state *index.State)
	// OnSuperseded runs on a leader for the values that the state machine reports as superseded.
	OnSuperseded func(shard wire.ShardID, values ...*wire.Reference)
	// OnUnstored runs on a leader for index.Effect.Unstored.
	OnUnstored func(*index.State, []wire.Record)
	// OnOffloaded, unless nil, runs on every member for each of index.Effect.Offloaded.
	OnOffloaded func(reference *wire.Reference, data []byte)
	// HoldsLease reports whether this node may answer for a data shard (see package lease).
	HoldsLease func(rosterVersion wire.Version) bool
	// IsLeaseHeld reports whether this node has any lease. Unlike HoldsLease, it starts no renewal.
	IsLeaseHeld func() bool
	// RefreshCatalog brings the catalog up to a barrier that starts after the call.
	RefreshCatalog func(done func(error))
	// OnActiveMember, unless nil, runs before this node first votes or acknowledges an entry in a group.
	OnActiveMember func()
}

// Store is one node's part of the t-store: its memberships, and its non-voting replicas of other groups' states.
type Store struct {
	Hooks Hooks
	// IsLayoutFrozen stops rotation and relocation. It is off because it removes the protection against an
	// insider. The harness sets it for the control that an attack must break (journal/release-review.md).
	IsLayoutFrozen bool

	endpoint  *rpc.Endpoint
	directory *directory.Directory
	config    Config
	genesis   *wire.Genesis
	// groups holds few groups: about two, and the predecessors of those that are not established.
	groups      []*group
	transfers   *statetransfer.Server
	replicas    *statetransfer.Replicas
	syncLatency hedging.Latency
	requestRate requestRateEstimator
	probes      probeServer
	// sentResults holds the last results that this node has sent to proposers.
	sentResults *simplelru.LRU[proposalID, *wire.Result]
	// retiredLogs holds the checkpoints of the groups that have left groups, newest first.
	retiredLogs []appliedLog
	divergences divergenceReporter
	client      *groupclient.Client
}

// New returns a store that has not started.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, config Config) *Store {
	s := &Store{
		endpoint: endpoint, directory: shards, config: config,
		// A Maximum below the duration of a sync would end each election before its votes are synced.
		syncLatency: hedging.Latency{Minimum: 10 * time.Millisecond, Maximum: 6 * time.Second, DeviationCount: 4},
	}
	// NewLRU fails only for a size that is not positive.
	s.sentResults, _ = simplelru.NewLRU[proposalID, *wire.Result](maxSentResultCount, nil)
	s.client = groupclient.New(endpoint, shards, GetMaxLinger)
	s.transfers = statetransfer.NewServer(endpoint, s.findState)
	s.replicas = statetransfer.NewReplicas(endpoint, s.findState, idleLeaderTimeout)
	s.probes = probeServer{endpoint: endpoint, directory: shards, replicas: s.replicas, load: s, stateSizes: map[wire.ShardID]int{}, declinedShards: map[wire.ShardID]bool{}}
	s.divergences = divergenceReporter{
		endpoint: endpoint, directory: shards, client: s.client, onDivergence: config.Observer.OnDivergence, pendingEpochs: map[wire.ShardID]wire.Epoch{},
	}
	return s
}

// Start opens the groups on the disk and in the directory, and registers the handlers.
func (s *Store) Start(genesis *wire.Genesis) error {
	s.genesis = genesis
	logs, err := loadLogs(s.endpoint, &s.syncLatency)
	if err != nil {
		return err
	}
	for _, log := range logs {
		if !s.directory.HasShard(log.descriptor.Group.Shard) {
			return errUnknownShard
		}
		s.openGroup(log)
	}
	s.directory.OnChange, s.directory.OnFork = s.handleDescriptor, s.divergences.reportDivergence
	for shard := range s.directory.GetShardCount() + 1 {
		descriptor := s.directory.GetDescriptor(wire.ShardID(shard))
		s.handleDescriptor(descriptor, s.endpoint.Self)
		// Only the data directory that the cluster file names may hold the state of a new cluster.
		if g := s.findGroup(descriptor.Group); g != nil && g.address.Epoch == 1 && g.hasListedDisk() {
			var records []wire.Record
			if g.address.Shard == wire.SystemShard {
				records = directory.GetGenesisRecords(genesis)
			}
			state := index.NewGenesisState(g.address.Shard, records, genesis.CreatedAt, s.config.ResultRetention)
			if state.Shard != wire.SystemShard {
				state.Metadata.Version = max(state.Metadata.Version, genesis.FirstVersion)
			}
			g.installer.installState(state)
		}
	}
	s.registerHandlers()
	return s.divergences.resumePendingReports()
}

func (s *Store) registerHandlers() {
	handleFromMember(s, func(m *wire.RaftMessage) wire.GroupAddress { return m.Group }, (*group).handleRaftMessage)
	handleFromMember(s, func(m *wire.RecoveringNotice) wire.GroupAddress { return m.Group }, (*group).handleRecoveringNotice)
	handleFromMember(s, func(m *wire.PrecopyNotice) wire.GroupAddress { return m.Group },
		func(g *group, _ rpc.Caller, _ int, m *wire.PrecopyNotice) { g.rotation.handlePrecopyNotice(m) })
	handleFromMember(s, func(m *wire.WakeNotice) wire.GroupAddress { return m.Group }, (*group).handleWakeNotice)
	handleFromMember(s, func(m *wire.BarrierRequest) wire.GroupAddress { return m.Group },
		func(g *group, caller rpc.Caller, _ int, m *wire.BarrierRequest) {
			g.reads.handleBarrierRequest(caller, m)
		})
	handleFromMember(s, func(m *wire.RecoveryRequest) wire.GroupAddress { return m.Group },
		func(g *group, caller rpc.Caller, _ int, m *wire.RecoveryRequest) { g.recovery.handleRequest(caller, m) })
	handleFromMember(s, func(m *wire.CheckpointSyncRequest) wire.GroupAddress { return m.Group },
		func(g *group, caller rpc.Caller, _ int, m *wire.CheckpointSyncRequest) {
			g.confirmer.handleCheckpointSync(caller, m)
		})
	handleFromMember(s, func(m *wire.RelayProbeRequest) wire.GroupAddress { return m.Group },
		func(g *group, caller rpc.Caller, _ int, m *wire.RelayProbeRequest) {
			g.zoneProber.handleRelayProbe(caller, m)
		})
	rpc.Handle(s.endpoint, s.handlePropose)
	rpc.Handle(s.endpoint, s.handleFollow)
	rpc.Handle(s.endpoint, s.transfers.HandleStateRequest)
	rpc.Handle(s.endpoint, s.probes.handleProbe)
	rpc.Handle(s.endpoint, s.handlePrecopy)
	rpc.Handle(s.endpoint, s.handleStatus)
	rpc.Handle(s.endpoint, s.handleView)
	rpc.Handle(s.endpoint, s.handleDiagnosis)
	rpc.Handle(s.endpoint, s.handleSurvivorRequest)
}

// handleFromMember registers a handler for a message that only the members of a current group exchange.
// If this node is not in that group, the two nodes reconcile their directories, which also installs it.
func handleFromMember[Body wire.Value](s *Store, getAddress func(Body) wire.GroupAddress, handler func(*group, rpc.Caller, int, Body)) {
	rpc.Handle(s.endpoint, func(caller rpc.Caller, body Body) {
		address := getAddress(body)
		if g := s.findGroup(address); g != nil && !g.isRetired {
			if sender := slices.Index(g.nodes, caller.Node); sender >= 0 {
				handler(g, caller, sender, body)
				g.prober.recordMessage(sender)
			}
		} else if s.directory.HasShard(address.Shard) {
			s.directory.Announce(address.Shard, caller.Node)
		}
	})
}

func (s *Store) openGroup(log *raftLog) *group {
	g := newGroup(s, log)
	g.open()
	s.groups = append(s.groups, g)
	if !g.recovery.isRecovering {
		g.reportActiveMember()
	}
	return g
}

func (s *Store) findGroup(address wire.GroupAddress) *group {
	for _, g := range s.groups {
		if g.address == address {
			return g
		}
	}
	return nil
}

// findState implements statetransfer.FindState.
func (s *Store) findState(address wire.GroupAddress) *index.State {
	if g := s.findGroup(address); g != nil {
		return g.machine.state
	}
	return nil
}

// findActiveGroup returns the group at address if this node may serve it, and otherwise the refusal.
func (s *Store) findActiveGroup(address wire.GroupAddress) (*group, *wire.Refusal) {
	g := s.findGroup(address)
	if g == nil {
		return nil, getRedirect(s.directory, address.Shard)
	}
	if refusal := g.recovery.checkActive(); refusal != nil {
		return nil, refusal
	}
	return g, nil
}

// GetGroupCount returns the number of current groups that this node is a member of.
func (s *Store) GetGroupCount() (count int) {
	for _, g := range s.groups {
		if !g.isRetired {
			count++
		}
	}
	return count
}

func (s *Store) estimateStateSizes() map[wire.ShardID]int {
	sizes := map[wire.ShardID]int{}
	for _, g := range s.groups {
		if g.machine.hasState() && !g.handover.isDeleted {
			sizes[g.address.Shard] += g.machine.estimateStateSize()
		}
	}
	return sizes
}

func (s *Store) awaitsSwitch(shard wire.ShardID) bool {
	return slices.ContainsFunc(s.groups, func(g *group) bool {
		isDiverged := g.machine.hasState() && s.divergences.getUnacknowledgedEpoch(g.machine.state) != 0
		return g.address.Shard == shard && !g.isRetired && (g.recovery.hasWaiver() || isDiverged)
	})
}

// GetLedState returns the state of shard if this node leads its current group, and otherwise nil.
func (s *Store) GetLedState(shard wire.ShardID) *index.State {
	if g := s.findGroup(s.directory.GetDescriptor(shard).Group); g != nil && g.raft.isLeader() {
		return g.machine.state
	}
	return nil
}

// ListRecoveringShards returns the shards whose current group has this node from before its restart, until the node
// has recovered there and a leader has brought its log up to its floor.
func (s *Store) ListRecoveringShards() (shards []wire.ShardID) {
	for _, g := range s.groups {
		floor := g.recovery.getVotingFloor()
		isLagging := g.log.last.IsBefore(floor) || g.machine.getApplied().GetNewer(g.log.acknowledged).IsBefore(floor)
		isRestartedMember := g.recovery.hasRestarted && !g.isRetired
		if isRestartedMember && (g.recovery.isRecovering || isLagging) {
			shards = append(shards, g.address.Shard)
		}
	}
	return shards
}

// WakeLocalGroup reports a delayed write of shard to its group, if this node is a member.
func (s *Store) WakeLocalGroup(shard wire.ShardID) {
	if g, _ := s.findActiveGroup(s.directory.GetDescriptor(shard).Group); g != nil {
		g.wakeGroup()
	}
}

// ReportFullDisks records that records of shard could not leave recent, because too few holders have free space.
func (s *Store) ReportFullDisks(shard wire.ShardID) {
	if g := s.findGroup(s.directory.GetDescriptor(shard).Group); g != nil {
		g.proposals.recordFullDisks()
	}
}

// GetMeanSyncTime returns the recent duration of a sync of this node's logs, or zero if it has had none.
func (s *Store) GetMeanSyncTime() time.Duration { return s.syncLatency.GetMean() }
