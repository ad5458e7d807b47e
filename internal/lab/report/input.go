// Package report counts a harness run against the promises, and writes the result as JSON, HTML and text.
package report

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Input is everything that a run observed. All times are on the clock of the operations.
type Input struct {
	Scenario   string            `json:"scenario"`
	Seed       uint64            `json:"seed"`
	NodeCount  int               `json:"node_count"`
	Parameters map[string]string `json:"parameters,omitempty"`

	// Gates lists the promises from "A1" to "A10" that decide the verdict. The others are measured where
	// possible, and reported as not exercised. S1 to S5 always decide it; listing one makes the run
	// inconclusive unless it was exercised.
	Gates []string `json:"gates,omitempty"`
	// IsControl says that rotation and relocation were off, so the attack must make targeted reads fail.
	IsControl bool `json:"is_control,omitempty"`
	// IgnoresUntargetedReads leaves out the gate control-others.
	IgnoresUntargetedReads bool `json:"ignores_untargeted_reads,omitempty"`
	// MinSuccessShare, unless zero, is the least share of the load's operations that must succeed.
	MinSuccessShare float64 `json:"min_success_share,omitempty"`
	// MaxResidentBytes, unless zero, limits the resident memory of every node.
	MaxResidentBytes uint64 `json:"max_resident_bytes,omitempty"`
	// These, unless zero, are the least shares of all reads, and of the cold reads, that must meet their deadline.
	MinTimelyReadShare     float64 `json:"min_timely_read_share,omitempty"`
	MinTimelyColdReadShare float64 `json:"min_timely_cold_read_share,omitempty"`

	// MaxMedianRoundTrips and MaxWriteStall, unless zero, are the gates of the Zones, as in scenario.Gates.
	Zones               []Zone        `json:"zones,omitempty"`
	MaxMedianRoundTrips float64       `json:"max_median_round_trips,omitempty"`
	MaxWriteStall       time.Duration `json:"max_write_stall_ns,omitempty"`

	// GeneratorLag is the greatest p99.9 of any generator's delay behind its schedule.
	GeneratorLag time.Duration  `json:"generator_lag_ns,omitempty"`
	Machines     []MachineUsage `json:"machines,omitempty"`

	// Only a run that measures its capacity has these. RefusalCost is the CPU time of a bare server's refusal.
	Capacity    Capacity      `json:"capacity,omitzero"`
	RefusalCost time.Duration `json:"refusal_cost_ns,omitempty"`
	Bursts      []Burst       `json:"bursts,omitempty"`

	// Operations holds every operation of the run, from history.ReadFiles.
	Operations []history.Operation `json:"-"`
	// WriteTimeout, unless zero, is how long a writer waited. An unknown write that is resolved afterwards has a later Return.
	WriteTimeout time.Duration `json:"write_timeout_ns,omitempty"`
	// PreloadedKeyCount and ClockError are passed to history.Check.
	PreloadedKeyCount int           `json:"preloaded_key_count,omitempty"`
	ClockError        time.Duration `json:"clock_error_ns,omitempty"`
	// Checked, unless nil, replaces Operations with the merged partitions of a history that was split by key.
	// OperationCount and LoadSpan then describe that history.
	Checked        *Partition `json:"-"`
	OperationCount int        `json:"operation_count,omitempty"`
	LoadSpan       Interval   `json:"load_span,omitzero"`

	// Cutoff is the time of the attacker's snapshot. If it is zero, every write counts as post-cutoff.
	Cutoff history.Time `json:"cutoff,omitempty"`
	// ExposurePassedAt is when the oldest live placement became newer than Cutoff, or zero if it never did.
	ExposurePassedAt history.Time `json:"exposure_passed_at,omitempty"`
	// Epoch is the rotation period. Only the goal of A2 needs it.
	Epoch time.Duration `json:"epoch_ns,omitempty"`
	// Baseline is the load before the first fault, Attack lasts until the last fault ends, and Recovery is
	// the load after that. Baseline and Recovery may be empty.
	Baseline Interval `json:"baseline"`
	Attack   Interval `json:"attack"`
	Recovery Interval `json:"recovery"`
	Faults   []Fault  `json:"faults,omitempty"`

	// KeyShards gives the shard of each key, by key index. Only a control needs it.
	KeyShards []wire.ShardID `json:"key_shards,omitempty"`
	// GetShard, unless nil, attributes missed reads to shards.
	GetShard func(history.KeyIndex) wire.ShardID `json:"-"`
	// TargetedShards are the shards whose groups the attacker tried to break, and TargetedKeys the keys
	// whose copies it tried to block. A read of either is a targeted read.
	TargetedShards []wire.ShardID     `json:"targeted_shards,omitempty"`
	TargetedKeys   []history.KeyIndex `json:"targeted_keys,omitempty"`

	// Samples holds about one sample a second for each node that is up, in any order.
	Samples   []Sample        `json:"samples,omitempty"`
	Datagrams DatagramCounts  `json:"-"`
	Series    []MachineSeries `json:"-"`

	// Followers should cover FollowerCount followers.
	FollowerCount int                `json:"follower_count,omitempty"`
	Followers     followcheck.Result `json:"-"`

	// Measurements and ExtraGates are additions of the scenario. An extra gate decides the verdict too.
	Measurements []Measurement `json:"measurements,omitempty"`
	ExtraGates   []Gate        `json:"extra_gates,omitempty"`
}

// Interval is the half-open interval [Start, End).
type Interval struct {
	Start history.Time `json:"start"`
	End   history.Time `json:"end"`
}

// IsEmpty reports whether the interval contains no time.
func (i Interval) IsEmpty() bool { return i.End <= i.Start }

// Contains reports whether instant is in the interval.
func (i Interval) Contains(instant history.Time) bool { return i.Start <= instant && instant < i.End }

// FaultKind names a fault. A scenario may use other kinds than the constants; they are only plotted.
type FaultKind string

// The kinds of faults. The first five make a node count as blocked.
const (
	FaultBlock        FaultKind = "block"
	FaultBlockInbound FaultKind = "block_inbound"
	FaultBlockPeers   FaultKind = "block_peers"
	FaultFlood        FaultKind = "flood"
	FaultIsolateZone  FaultKind = "isolate_zone"
	FaultCrash        FaultKind = "crash"
	FaultRestart      FaultKind = "restart"
	FaultPause        FaultKind = "pause"
	FaultWipe         FaultKind = "wipe"
	FaultOldDisk      FaultKind = "old_disk"
	FaultPowerLoss    FaultKind = "power_loss"
	FaultSlowMachine  FaultKind = "slow_machine"
)

// Fault is one fault of a set of nodes. An End of zero means that it lasted until the end of the run.
type Fault struct {
	Kind  FaultKind     `json:"kind"`
	Nodes []wire.NodeID `json:"nodes"`
	// Zone is the index in Input.Zones of a FaultIsolateZone.
	Zone int `json:"zone,omitempty"`
	Interval
}

// Sample is the state of one node's counters. All but ResidentBytes count from the start of the process.
type Sample struct {
	Node wire.NodeID  `json:"node"`
	Time history.Time `json:"time"`
	// Incarnation is any number that changes at a restart, such as the process ID. If it is always zero, a
	// restart is recognized by a counter that decreases.
	Incarnation    uint64       `json:"incarnation,omitempty"`
	Counters       api.Counters `json:"counters"`
	ClientRequests uint64       `json:"client_requests"`
	// SlowReads is Counters.SlowReads, which has no JSON form.
	SlowReads [wire.WaitCauseCount]uint64 `json:"slow_reads,omitzero"`
	// Packets and Bytes count the node's network traffic.
	Packets       uint64        `json:"packets"`
	Bytes         uint64        `json:"bytes"`
	CPUTime       time.Duration `json:"cpu_time_ns"`
	ResidentBytes uint64        `json:"resident_bytes"`
}

// Measurement is one named figure.
type Measurement struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
}
