// Package scenario reads and validates the YAML files that describe a harness run.
package scenario

import (
	"cmp"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Scenario describes a cluster, its load and its faults. Every start time is an offset from the start of
// the attack phase.
type Scenario struct {
	Name      string `yaml:"name"`
	NodeCount int    `yaml:"nodes"`
	Seed      uint64 `yaml:"seed"`
	// Duration is the length of the attack phase.
	Duration  time.Duration `yaml:"duration"`
	Cluster   Cluster       `yaml:"cluster"`
	Network   Network       `yaml:"network"`
	Zones     []Zone        `yaml:"zones"`
	Schedule  Schedule      `yaml:"schedule"`
	Keys      Keys          `yaml:"keys"`
	Workload  Workload      `yaml:"workload"`
	Followers *Followers    `yaml:"followers"`
	Attacks   []Attack      `yaml:"attacks"`
	Faults    []Fault       `yaml:"faults"`
	Gates     Gates         `yaml:"gates"`
	// HasStolenSecrets impersonates every node from outside the roster during the attack phase.
	HasStolenSecrets bool     `yaml:"stolen_secrets"`
	Probing          *Probing `yaml:"probing"`
	Upgrade          *Upgrade `yaml:"upgrade"`
	Mirror           *Mirror  `yaml:"mirror"`
	// HasControl precedes the run with that of BuildControl.
	HasControl bool `yaml:"with_control"`
}

// BuildControl returns the same load and attacks on a frozen layout, with no faults. It must show only that
// targeted reads fail, because the run of s shows that the layout is the cause.
func (s Scenario) BuildControl() Scenario {
	s.Name, s.HasControl, s.Faults, s.Gates = s.Name+" (frozen layout)", false, nil, Gates{IgnoresUntargetedReads: true}
	s.Cluster.IsLayoutFrozen, s.Schedule.WaitForExposure, s.Followers = true, false, nil
	return s
}

// Cluster configures the node processes.
type Cluster struct {
	Epoch            time.Duration `yaml:"epoch"`
	RelocationPeriod time.Duration `yaml:"relocation_period"`
	// ShardCount, unless zero, replaces the default for the node count.
	ShardCount int `yaml:"shards"`
	// BlockedPercent and ToleratesZoneLoss are the faults that the groups are sized for.
	BlockedPercent    int  `yaml:"blocked_percent"`
	ToleratesZoneLoss bool `yaml:"zone_loss"`
	// IsLayoutFrozen stops rotation and relocation before the cutoff, which makes the run a control.
	IsLayoutFrozen bool `yaml:"frozen_layout"`
	GOMAXPROCS     int  `yaml:"gomaxprocs"`
	// ProfiledNodeCount is the number of nodes, from ID 0, that write a CPU profile of the attack phase.
	ProfiledNodeCount int `yaml:"profiled_nodes"`
	// UsesTLS serves the public listeners over TLS.
	UsesTLS bool `yaml:"tls"`
	// CoreCount, unless zero, is the number of cores that the nodes of one machine share. The generator gets the others.
	CoreCount int `yaml:"cores"`
}

// GetFaults returns the faults that the groups are sized for.
func (c Cluster) GetFaults() placement.Faults {
	return placement.Faults{BlockedPercent: c.BlockedPercent, HasZoneLoss: c.ToleratesZoneLoss}
}

// GetDimensions returns what decides the group size, besides the faults.
func (s Scenario) GetDimensions() placement.Dimensions {
	nodes := make([]wire.Node, s.NodeCount)
	for index, zone := range s.AssignZones() {
		nodes[index].Zone = s.Zones[zone].Name
	}
	return placement.NewZoneSizes(nodes).GetDimensions(cmp.Or(s.Cluster.ShardCount, placement.GetShardCount(s.NodeCount)))
}

// Network describes conditions that are no attack.
type Network struct {
	// PeerLossPercent of all packets between nodes is dropped, from the start of the baseline.
	PeerLossPercent int `yaml:"peer_loss_percent"`
	// ClientRoundTrip is added between the clients and the nodes.
	ClientRoundTrip time.Duration `yaml:"client_round_trip"`
	Links           *Links        `yaml:"links"`
}

// Schedule gives the length of the phases. On one machine Startup, Preload, Snapshot, Calibration and Rotation are
// timeouts. On several machines they are exact lengths, so that no machine has to tell another to proceed.
type Schedule struct {
	Startup  time.Duration `yaml:"startup"`
	Preload  time.Duration `yaml:"preload"`
	Snapshot time.Duration `yaml:"snapshot"`
	// Calibration is the time for measuring the capacity. The phase exists only with Workload.CapacityShare.
	Calibration time.Duration `yaml:"calibration"`
	// Rotation is the time from the start of the load until every shard is on a post-cutoff group.
	Rotation time.Duration `yaml:"rotation"`
	Baseline time.Duration `yaml:"baseline"`
	Recovery time.Duration `yaml:"recovery"`
	// FinalRead is the timeout of the final read. On several machines the nodes run until it ends.
	FinalRead time.Duration `yaml:"final_read"`
	// WaitForExposure also delays the attack until every placement is newer than the cutoff.
	WaitForExposure bool `yaml:"wait_for_exposure"`
}

// Keys describes the preloaded keys.
type Keys struct {
	Count         int `yaml:"count"`
	MeanValueSize int `yaml:"mean_value_size"`
	// SnapshotCount is the number of most-read keys whose holders are in the attacker's snapshot.
	SnapshotCount int `yaml:"snapshot_count"`
	// SweepCount is the greatest number of keys that the sweep reads.
	SweepCount int `yaml:"sweep_count"`
	// IsPregenerated writes the keys into the data directories before the nodes start, in place of the preload.
	IsPregenerated bool `yaml:"pregenerate"`
	// HasFullWriteBuffers leaves as many pregenerated records unflushed as hours of writes would.
	HasFullWriteBuffers bool `yaml:"full_write_buffers"`
	// LargeCount is the number of least-read keys whose values have the maximum size.
	LargeCount int `yaml:"large_count"`
}

// GetPregeneratedCount returns the number of keys that exist before the nodes start.
func (k Keys) GetPregeneratedCount() int {
	if k.IsPregenerated {
		return k.Count
	}
	return 0
}

// IsLarge reports whether the values of the key with the given index have the maximum size.
func (k Keys) IsLarge(index int) bool { return k.Count-k.LargeCount <= index && index < k.Count }

// Window is a part of the attack phase. A zero Duration extends to the end of the phase.
type Window struct {
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
}

// GetEnd returns the end of the window in an attack phase of length phaseDuration.
func (w Window) GetEnd(phaseDuration time.Duration) time.Duration {
	if w.Duration == 0 {
		return phaseDuration
	}
	return min(w.Start+w.Duration, phaseDuration)
}

// Contains reports whether offset is in the window.
func (w Window) Contains(offset, phaseDuration time.Duration) bool {
	return w.Start <= offset && offset < w.GetEnd(phaseDuration)
}

// Workload describes the clients. Rates are operations per second for each node of the cluster.
type Workload struct {
	ReadsPerNode  float64 `yaml:"reads_per_node"`
	WritesPerNode float64 `yaml:"writes_per_node"`
	// CapacityShare, unless zero, sets the read rate to this share of the measured capacity. The search for the
	// capacity starts at ReadsPerNode.
	CapacityShare float64 `yaml:"capacity_share"`
	// HottestKeyWrites is a further rate of writes to the most-read key, for the whole cluster.
	HottestKeyWrites float64 `yaml:"hottest_key_writes"`
	// ZipfExponent is zero for a uniform distribution.
	ZipfExponent float64 `yaml:"zipf_exponent"`
	// RankingShiftPeriod, unless zero, is how often other keys become the most popular ones.
	RankingShiftPeriod time.Duration `yaml:"ranking_shift_period"`
	AbsentReadShare    float64       `yaml:"absent_read_share"`
	DeleteShare        float64       `yaml:"delete_share"`
	ConditionalShare   float64       `yaml:"conditional_share"`
	// ColdClientShare of the reads use a new app with no connection and no knowledge of failures.
	// NewConnectionShare of the other reads use a long-lived app that opens a connection for each attempt.
	ColdClientShare    float64 `yaml:"cold_client_share"`
	NewConnectionShare float64 `yaml:"new_connection_share"`
	// ResumesTLSSessions is false if every connection makes a full handshake.
	ResumesTLSSessions bool `yaml:"tls_resumption"`
	// RampUp is the time in which the read rate rises to its full value, while the clients open their connections.
	RampUp time.Duration `yaml:"ramp_up"`
	// WriteTimeout is how long a client retries and resolves a write before it reports unknown.
	WriteTimeout time.Duration `yaml:"write_timeout"`
	// SyncHistory makes the record of each write durable before the write is sent and after its answer.
	SyncHistory bool        `yaml:"sync_history"`
	Bursts      []Burst     `yaml:"bursts"`
	HotKey      *HotKey     `yaml:"hot_key"`
	ShardFlood  *ShardFlood `yaml:"shard_flood"`
}

// Burst multiplies the read rate during a window.
type Burst struct {
	Window     `yaml:",inline"`
	ReadFactor float64 `yaml:"read_factor"`
}

// HotKey is one key that is absent until FirstWrite, and that takes a share of the reads.
type HotKey struct {
	Stages      []HotKeyStage `yaml:"stages"`
	FirstWrite  time.Duration `yaml:"first_write"`
	WriterCount int           `yaml:"writers"`
	// WritesPerWriter is the rate of each writer, in writes per second.
	WritesPerWriter float64 `yaml:"writes_per_writer"`
}

// HotKeyStage directs ReadShare of the reads to the hot key during a window.
type HotKeyStage struct {
	Window    `yaml:",inline"`
	ReadShare float64 `yaml:"read_share"`
}

// ShardFlood is the attacker's reads of distinct keys that all hash to the shard of the most-read key.
type ShardFlood struct {
	Window       `yaml:",inline"`
	ReadsPerNode float64 `yaml:"reads_per_node"`
	AbsentShare  float64 `yaml:"absent_share"`
}

// AttackMode says which packets of an attacked node are dropped.
type AttackMode string

// The attack modes.
const (
	ModeBlock        AttackMode = "block"
	ModeBlockInbound AttackMode = "block_inbound"
	ModeBlockPeers   AttackMode = "block_peers"
	ModeFlood        AttackMode = "flood"
	ModeFloodInbound AttackMode = "flood_inbound"
)

// IsFlood reports whether the mode sends requests to the attacked nodes.
func (m AttackMode) IsFlood() bool { return m == ModeFlood || m == ModeFloodInbound }

// AttackTarget says how the attacker chooses nodes.
type AttackTarget string

// The attack targets.
const (
	// TargetHottest considers both groups and copies.
	TargetHottest   AttackTarget = "hottest"
	TargetGroups    AttackTarget = "groups"
	TargetCopies    AttackTarget = "copies"
	TargetPrefixes  AttackTarget = "prefixes"
	TargetEndpoints AttackTarget = "endpoints"
	TargetRandom    AttackTarget = "random"
)

// Attack blocks or floods a share of the nodes during a window.
type Attack struct {
	Window `yaml:",inline"`
	Mode   AttackMode   `yaml:"mode"`
	Target AttackTarget `yaml:"target"`
	// Share of the nodes is attacked, rounded down.
	Share    float64  `yaml:"share"`
	Prefixes []string `yaml:"prefixes"`
	// OnTime, unless zero, splits the attack into pulses of this length, with OffTime between them.
	OnTime  time.Duration `yaml:"on_time"`
	OffTime time.Duration `yaml:"off_time"`
	// IsMoving makes each pulse attack other nodes than the pulses before it.
	IsMoving bool `yaml:"moving"`
	Flood    `yaml:",inline"`
}

// FloodRequests says what a flood sends.
type FloodRequests string

// The kinds of flood requests.
const (
	// RequestsPopular follows the key distribution of the legitimate reads.
	RequestsPopular    FloodRequests = "popular"
	RequestsDistinct   FloodRequests = "distinct"
	RequestsAbsent     FloodRequests = "absent"
	RequestsOneShard   FloodRequests = "one_shard"
	RequestsLarge      FloodRequests = "large"
	RequestsHandshakes FloodRequests = "handshakes"
	RequestsWatches    FloodRequests = "watches"
)

// Flood describes what the attacker sends to each flooded node. It is zero unless the attack's mode is a flood.
type Flood struct {
	Requests     FloodRequests `yaml:"flood_requests"`
	ReadsPerNode float64       `yaml:"flood_reads_per_node"`
	// IsUnlimited replaces ReadsPerNode with all that the node accepts.
	IsUnlimited bool `yaml:"flood_unlimited"`
	// Each of the ConnectionCount connections has one request in progress at most.
	ConnectionCount int `yaml:"flood_connections"`
	// LosslessShare of the flooded nodes lose no packets.
	LosslessShare float64 `yaml:"lossless_share"`
}

// IsLossless reports whether the flooded node with the given index loses no packets. Such nodes are evenly spaced.
func (f Flood) IsLossless(index int) bool {
	return scaleShare(f.LosslessShare, index+1) > scaleShare(f.LosslessShare, index)
}

// GetNodeCount returns the number of attacked nodes in a cluster of clusterSize nodes.
func (a Attack) GetNodeCount(clusterSize int) int { return scaleShare(a.Share, clusterSize) }

// Probing is an attacker that blocks candidate sets and times its own reads, to find the group of one key.
type Probing struct {
	// Share of the nodes is the most that are blocked at once, rounded down.
	Share float64 `yaml:"share"`
	// TrialTime is how long each candidate set is blocked.
	TrialTime time.Duration `yaml:"trial_time"`
	// After each SearchTime of trials, the attacker blocks its best set for BestSetTime.
	SearchTime  time.Duration `yaml:"search_time"`
	BestSetTime time.Duration `yaml:"best_set_time"`
	// ObservationWindow is how long the attacker uses an observation. It cannot see a rotation.
	ObservationWindow time.Duration `yaml:"observation_window"`
}

// GetNodeCount returns the number of blocked nodes in a cluster of clusterSize nodes.
func (p Probing) GetNodeCount(clusterSize int) int { return scaleShare(p.Share, clusterSize) }

// FaultKind names a fault of processes, disks, replies or zones.
type FaultKind string

// The fault kinds.
const (
	FaultRollingCrash     FaultKind = "rolling_crash"
	FaultKill             FaultKind = "kill"
	FaultPause            FaultKind = "pause"
	FaultWipe             FaultKind = "wipe"
	FaultOldDisk          FaultKind = "old_disk"
	FaultKillAll          FaultKind = "kill_all"
	FaultKillMachine      FaultKind = "kill_machine"
	FaultLoseWriteReplies FaultKind = "lose_write_replies"
	FaultSlowMachine      FaultKind = "slow_machine"
	FaultIsolateZone      FaultKind = "isolate_zone"
	FaultBlockZone        FaultKind = "block_zone"
)

// Fault happens at the start of its window, and again every Period within it.
type Fault struct {
	Window `yaml:",inline"`
	Kind   FaultKind `yaml:"kind"`
	// Share is the share of the nodes, or of the writes for FaultLoseWriteReplies.
	Share float64 `yaml:"share"`
	// Zone is the name of the zone that a FaultIsolateZone cuts off with its clients, or whose nodes a FaultBlockZone blocks.
	Zone string `yaml:"zone"`
	// Period is zero for a fault that happens once.
	Period   time.Duration `yaml:"period"`
	Downtime time.Duration `yaml:"downtime"`
	// BackupAge is how long before a FaultOldDisk the data directory is copied.
	BackupAge time.Duration `yaml:"backup_age"`
	// Slowdown is zero unless Kind is FaultSlowMachine.
	slowdown.Slowdown `yaml:",inline"`
}

// IsZoneFault reports whether the fault affects all nodes of Zone.
func (f Fault) IsZoneFault() bool { return f.Kind == FaultIsolateZone || f.Kind == FaultBlockZone }

// GetNodeCount returns Share of clusterSize, rounded down, but at least 1.
func (f Fault) GetNodeCount(clusterSize int) int { return max(1, scaleShare(f.Share, clusterSize)) }

// Gates says what decides the verdict, in addition to the safety promises.
type Gates struct {
	Promises        []string `yaml:"promises"`
	MinSuccessShare float64  `yaml:"min_success_share"`
	MaxResidentMiB  uint64   `yaml:"max_resident_mib"`
	// These are the least shares of all reads, and of the cold reads, that must meet their deadline.
	MinTimelyReadShare     float64 `yaml:"min_timely_read_share"`
	MinTimelyColdReadShare float64 `yaml:"min_timely_cold_read_share"`
	// MaxMedianRoundTrips limits each zone's median read, in round trips to its nearest majority. The client's own is added.
	MaxMedianRoundTrips float64 `yaml:"max_median_round_trips"`
	// MaxWriteStall limits the latency of every write from the first FaultIsolateZone on.
	MaxWriteStall time.Duration `yaml:"max_write_stall"`
	// HasHealthCheck requires that "shiftkv status --check" succeeds during the baseline.
	HasHealthCheck bool `yaml:"health_check"`
	// IgnoresUntargetedReads is set only by BuildControl.
	IgnoresUntargetedReads bool `yaml:"-"`
}

// scaleShare rounds share * total down. The tolerance makes 0.29 * 100 equal 29.
func scaleShare(share float64, total int) int { return int(math.Floor(share*float64(total) + 1e-9)) }
