package report

import (
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A synthetic run has 10 s of baseline, 20 s of attack and 20 s of recovery.
const (
	attackStart, attackEnd, runEnd = 10, 30, 50
	// The keys below writtenKeyCount are written after the cutoff, the others below preloadedKeyCount only
	// before it, and the rest never.
	writtenKeyCount, preloadedKeyCount, keyCount = 20, 60, 64
	shardCount                                   = 4
	readsPerNode                                 = 40
	// The last node is never faulted.
	testNodeCount = 20
	healthyNode   = testNodeCount - 1
)

func getTime(seconds float64) history.Time {
	return history.Time(1_800_000_000 * time.Second).Add(time.Duration(seconds * float64(time.Second)))
}

func getInterval(start, end float64) Interval { return Interval{getTime(start), getTime(end)} }

// changeRates edits what node counts in one second.
type changeRates func(node, second int, rates *Sample)

// buildInput returns a run that passes every gate. A tenth of the nodes are blocked.
func buildInput(nodeCount int, change changeRates) Input {
	input := Input{
		Scenario: "synthetic", Seed: 1, NodeCount: nodeCount, Parameters: map[string]string{"epoch": "2s"},
		Gates:           []string{"S3", "A1", "A2", "A3", "A4", "A5", "A6", "A7"},
		MinSuccessShare: 0.8, MaxResidentBytes: 80 * mebibyte, PreloadedKeyCount: preloadedKeyCount,
		Cutoff: getTime(-5), ExposurePassedAt: getTime(20), Epoch: 2 * time.Second,
		Baseline: getInterval(0, attackStart), Attack: getInterval(attackStart, attackEnd), Recovery: getInterval(attackEnd, runEnd),
		Operations: buildOperations(nodeCount * readsPerNode), Samples: buildSamples(nodeCount, change),
		TargetedShards: []wire.ShardID{1},
	}
	block := Fault{Kind: FaultBlock, Interval: input.Attack}
	for node := 0; node < nodeCount; node += 10 {
		block.Nodes = append(block.Nodes, wire.NodeID(node))
	}
	input.Faults = []Fault{block, {Kind: FaultWipe, Nodes: []wire.NodeID{1}, Interval: getInterval(12, 14)}}
	for key := range keyCount {
		input.KeyShards = append(input.KeyShards, wire.ShardID(1+key%shardCount))
	}
	return input
}

// buildOperations executes each operation at its call. A write follows every 20th read.
func buildOperations(readRate int) []history.Operation {
	random := rand.New(rand.NewPCG(1, 1))
	var operations []history.Operation
	var values [keyCount]history.Operation
	for key := range preloadedKeyCount {
		values[key] = history.Operation{Value: history.PreloadedValueID, Version: 1}
	}
	add := func(seconds float64, operation history.Operation) {
		operation.Scheduled, operation.Call = getTime(seconds), getTime(seconds)
		operation.Return = operation.Call.Add(time.Duration((2 + random.ExpFloat64()) * float64(time.Millisecond)))
		if operation.Outcome == history.OutcomeSaved {
			values[operation.Key] = operation
		} else if !operation.IsWrite() {
			operation.Value, operation.Version, operation.Outcome = values[operation.Key].Value, values[operation.Key].Version, history.OutcomeOK
			if operation.Value == 0 {
				operation.Outcome = history.OutcomeNotFound
			}
		}
		operations = append(operations, operation)
	}
	for index := range readRate * runEnd {
		seconds := float64(index) / float64(readRate)
		add(seconds, history.Operation{Key: history.KeyIndex(index % keyCount)})
		if index%20 == 0 {
			add(seconds, history.Operation{
				Key: history.KeyIndex(index / 20 % writtenKeyCount), Kind: history.KindPut, Outcome: history.OutcomeSaved,
				Value: history.ValueID(index + 1), Version: wire.Version(index + 2),
			})
		}
	}
	add(attackStart, history.Operation{Kind: history.KindPut, Value: 1 << 40, Outcome: history.OutcomeFailed})
	add(attackStart, history.Operation{Kind: history.KindPut, Value: 1 << 41, Outcome: history.OutcomeUnknown})
	add(runEnd+1, history.Operation{Phase: history.PhaseFinalRead})
	return operations
}

// buildSamples gives each node 200 requests a second, 160 of them from peers.
func buildSamples(nodeCount int, change changeRates) []Sample {
	var samples []Sample
	for node := range nodeCount {
		total := Sample{Node: wire.NodeID(node), Time: getTime(0)}
		samples = append(samples, total)
		for second := range runEnd {
			rates := Sample{ClientRequests: readsPerNode, Packets: 400, Bytes: 100_000, CPUTime: 20 * time.Millisecond, ResidentBytes: 50 * mebibyte}
			rates.Counters.PeerRequests, rates.Counters.PeerReadRequests = 160, 120
			rates.Counters.MaintenanceBytes, rates.Counters.Rotations = 50_000, 1
			if change != nil {
				change(node, second, &rates)
			}
			total.Time, total.ResidentBytes = getTime(float64(second+1)), rates.ResidentBytes
			total.ClientRequests += rates.ClientRequests
			total.Packets += rates.Packets
			total.Bytes += rates.Bytes
			total.CPUTime += rates.CPUTime
			total.Counters.PeerRequests += rates.Counters.PeerRequests
			total.Counters.PeerReadRequests += rates.Counters.PeerReadRequests
			total.Counters.MaintenanceBytes += rates.Counters.MaintenanceBytes
			total.Counters.Rotations += rates.Counters.Rotations
			samples = append(samples, total)
		}
	}
	return samples
}

// editReads applies edit to the legitimate reads of keys in [firstKey, endKey) that were scheduled in interval.
func editReads(input *Input, firstKey, endKey history.KeyIndex, interval Interval, edit func(*history.Operation)) {
	for index := range input.Operations {
		if read := &input.Operations[index]; !read.IsWrite() && read.IsLegitimate() && firstKey <= read.Key && read.Key < endKey && interval.Contains(read.Scheduled) {
			edit(read)
		}
	}
}

func setError(read *history.Operation) {
	read.Outcome, read.Value, read.Version = history.OutcomeError, 0, 0
}

func setLatency(latency time.Duration) func(*history.Operation) {
	return func(operation *history.Operation) { operation.Return = operation.Scheduled.Add(latency) }
}

// convertToControl makes the reads of the targeted shard fail during the attack.
func convertToControl(input *Input) {
	input.Scenario, input.IsControl, input.Gates, input.ExposurePassedAt = "control", true, nil, 0
	editReads(input, 0, keyCount, input.Attack, func(read *history.Operation) {
		if input.KeyShards[read.Key] == 1 {
			setError(read)
		}
	})
}
