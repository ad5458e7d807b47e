package report

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// Status is the verdict on one gate or on a whole run.
type Status string

// The statuses. A run is never StatusNotExercised.
const (
	StatusPassed       Status = "passed"
	StatusFailed       Status = "failed"
	StatusInconclusive Status = "inconclusive"
	StatusInvalid      Status = "invalid"
	StatusNotExercised Status = "not_exercised"
)

// Gate is one row of the verdict table.
type Gate struct {
	// ID is a promise, such as "A3", or a short name.
	ID          string `json:"id"`
	Description string `json:"description"`
	// Limit is what must hold, Goal what the design aims for, and Measured what the run showed.
	Limit    string `json:"limit"`
	Goal     string `json:"goal,omitempty"`
	Measured string `json:"measured"`
	// Value is the figure that was compared with the limit.
	Value  float64 `json:"value"`
	Status Status  `json:"status"`
	// IsGoalMet is nil if the goal was not measured.
	IsGoalMet *bool `json:"is_goal_met,omitempty"`
}

// Report is the evaluation of one run. Its times are seconds from Start. docs/lab.md says how gates are counted.
type Report struct {
	Scenario   string            `json:"scenario"`
	Seed       uint64            `json:"seed"`
	NodeCount  int               `json:"node_count"`
	Parameters map[string]string `json:"parameters,omitempty"`
	IsControl  bool              `json:"is_control"`

	// ClockError bounds the difference between the clocks of the machines. The check orders no operations that are closer.
	ClockError time.Duration `json:"clock_error_ns"`

	Validity Validity `json:"validity"`
	Status   Status   `json:"status"`
	// Reasons says why Status is not StatusPassed.
	Reasons      []string `json:"reasons,omitempty"`
	Gates        []Gate   `json:"gates"`
	NotExercised []string `json:"not_exercised"`

	History   history.Result `json:"history"`
	Traffic   Traffic        `json:"traffic"`
	Load      Load           `json:"load"`
	SlowReads []SlowReads    `json:"slow_reads"`
	Datagrams []DatagramKind `json:"datagrams"`

	Followers followcheck.Result `json:"followers,omitzero"`

	Zones      []ZoneSummary `json:"zones,omitempty"`
	ZoneEvents []ZoneEvent   `json:"zone_events,omitempty"`

	Measurements []Measurement `json:"measurements,omitempty"`

	Start    history.Time `json:"start"`
	Timeline Timeline     `json:"timeline"`
	// Series is too large for report.json, and has a file of its own.
	Series []MachineSeries `json:"-"`
}

// IsPassed reports whether every gate held and the run was conclusive.
func (r *Report) IsPassed() bool { return r.Status == StatusPassed }

// Traffic summarizes the legitimate operations, by class.
type Traffic struct {
	AllReads   ClassSummary `json:"all_reads"`
	PostCutoff ClassSummary `json:"post_cutoff_reads"`
	PreCutoff  ClassSummary `json:"pre_cutoff_reads"`
	Absent     ClassSummary `json:"absent_reads"`
	// ColdReads are the first reads of new apps. WarmReads are all others, from the start of the baseline.
	WarmReads ClassSummary `json:"warm_reads"`
	ColdReads ClassSummary `json:"cold_reads"`
	// AfterExposure holds the pre-cutoff and absent reads from Input.ExposurePassedAt on.
	AfterExposure ClassSummary `json:"after_exposure_reads"`
	// Writes leaves out the conflicts that were reported in time.
	Writes ClassSummary `json:"writes"`
	// Outcomes counts the operations of every phase, by the name of their outcome.
	Outcomes    map[string]int `json:"outcomes"`
	ShardMisses []ShardMisses  `json:"shard_misses,omitempty"`
}

// ClassSummary describes one class of operations. Latencies are in milliseconds.
type ClassSummary struct {
	Count int `json:"count"`
	// MissCount counts the errors, which ErrorCount counts alone, and the answers after the deadline.
	MissCount       int     `json:"miss_count"`
	ErrorCount      int     `json:"error_count"`
	AttackCount     int     `json:"attack_count"`
	AttackMissCount int     `json:"attack_miss_count"`
	P50             float64 `json:"p50_ms"`
	P99             float64 `json:"p99_ms"`
	P999            float64 `json:"p999_ms"`
	Max             float64 `json:"max_ms"`
	// WorstSecond has the most misses, or else the greatest latency.
	WorstSecond          int `json:"worst_second"`
	WorstSecondCount     int `json:"worst_second_count"`
	WorstSecondMissCount int `json:"worst_second_miss_count"`
	// WorstWindowP999 is the greatest p99.9 of any 5 s window, which starts at WorstWindowStart.
	WorstWindowP999  float64 `json:"worst_5s_p999_ms"`
	WorstWindowStart int     `json:"worst_5s_start"`
}

// Load summarizes the samples of the nodes.
type Load struct {
	// UnsampledNodeCount counts the nodes without a fault whose samples cover less than half of the run.
	UnsampledNodeCount int     `json:"unsampled_node_count"`
	ReadRatePerNode    float64 `json:"reads_per_second_per_node"`
	RotationCount      int     `json:"rotation_count"`

	RequestRatio       LoadRatio `json:"request_ratio"`
	OneSecondRatio     LoadRatio `json:"one_second_request_ratio"`
	ClientRequestRatio LoadRatio `json:"client_request_ratio"`
	ByteRatio          LoadRatio `json:"byte_ratio"`
	CPURatio           LoadRatio `json:"cpu_ratio"`

	BaselineCost ReadCost `json:"baseline_cost"`
	AttackCost   ReadCost `json:"attack_cost"`

	// The maintenance rates are in bytes a second for one node, averaged over the run.
	MeanMaintenanceRate float64 `json:"mean_maintenance_bytes_per_second"`
	MaxMaintenanceRate  float64 `json:"max_maintenance_bytes_per_second"`
	PeakResidentBytes   uint64  `json:"peak_resident_bytes"`
}

// LoadRatio is the count of the busiest unblocked node over the mean, in the worst window. It is zero if
// no window had samples.
type LoadRatio struct {
	Ratio       float64 `json:"ratio"`
	Node        int     `json:"node"`
	WindowStart int     `json:"window_start"`
}

// ReadCost holds totals of all nodes, divided by the number of reads.
type ReadCost struct {
	PeerReadRequests float64 `json:"peer_read_requests"`
	PeerRequests     float64 `json:"peer_requests"`
	Packets          float64 `json:"packets"`
	PeerBytes        float64 `json:"peer_bytes"`
	CPUMicroseconds  float64 `json:"cpu_us"`
}

// Timeline holds what the plots show. Each series has one element for each second.
type Timeline struct {
	SecondCount int     `json:"second_count"`
	AttackStart float64 `json:"attack_start"`
	AttackEnd   float64 `json:"attack_end"`
	// ExposurePassedAt is nil if that did not happen.
	ExposurePassedAt *float64 `json:"exposure_passed_at,omitempty"`

	// The latencies are in milliseconds, and zero in a second without such operations.
	ReadP50  []float64 `json:"read_p50_ms"`
	ReadP99  []float64 `json:"read_p99_ms"`
	ReadP999 []float64 `json:"read_p999_ms"`
	WriteP99 []float64 `json:"write_p99_ms"`

	Reads            []float64 `json:"reads"`
	Writes           []float64 `json:"writes"`
	PostCutoffMisses []float64 `json:"post_cutoff_misses"`
	PreCutoffMisses  []float64 `json:"pre_cutoff_misses"`
	AbsentMisses     []float64 `json:"absent_misses"`
	// Goodput counts the reads that met their deadline, by the second of their answer.
	Goodput     []float64 `json:"goodput"`
	WriteMisses []float64 `json:"write_misses"`

	// FaultedNodes counts the nodes under each kind of fault.
	FaultedNodes map[FaultKind][]float64 `json:"faulted_nodes"`
	// LoadRatio is the load ratio of each second, or zero if too few nodes were sampled.
	LoadRatio []float64 `json:"load_ratio"`
	HeatMap   HeatMap   `json:"heat_map"`
}

// HeatMap holds the load of each node over time, as a percentage of the mean of the unblocked nodes. A
// cell that covers several nodes or seconds holds their maximum, so that no busy node is averaged away.
type HeatMap struct {
	NodeCount int `json:"node_count"`
	// Rows is indexed by node and then by time.
	Rows [][]int `json:"rows"`
}

// The cells of a HeatMap that have no load.
const (
	cellUnsampled = -2
	cellBlocked   = -1
)
