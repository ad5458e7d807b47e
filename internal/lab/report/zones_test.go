package report

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// buildZonedInput returns a passing run in which zone 1 is isolated from 15 s to 25 s.
func buildZonedInput() Input {
	input := buildInput(testNodeCount, nil)
	input.Gates, input.MinTimelyReadShare, input.MaxMedianRoundTrips, input.MaxWriteStall = []string{"A1", "A4"}, 1, 1.3, 3*time.Second
	input.Zones = []Zone{{"east", 10 * time.Millisecond, 2 * time.Millisecond}, {"west", 10 * time.Millisecond, 0}}
	input.Faults = append(input.Faults, Fault{Kind: FaultIsolateZone, Zone: 1, Nodes: []wire.NodeID{3}, Interval: getInterval(15, 25)})
	for index := range input.Operations {
		input.Operations[index].ClientZone = uint8(index % 2)
	}
	return input
}

func TestZoneGates(t *testing.T) {
	delayWrite := func(write *history.Operation) { write.Return = write.Call.Add(4 * time.Second) }
	for name, testCase := range map[string]struct {
		zone         uint8
		isWrite      bool
		interval     Interval
		edit         func(*history.Operation)
		expectedGate string
	}{
		"errors of the isolated readers":           {1, false, getInterval(15, 35), setError, ""},
		"errors elsewhere":                         {0, false, getInterval(16, 16.1), setError, "reads"},
		"errors before the isolation":              {1, false, getInterval(14, 14.1), setError, "reads"},
		"errors over 10 s after the return":        {1, false, getInterval(35, 35.1), setError, "reads"},
		"a median within the client's round trip":  {0, false, getInterval(10, 30), setLatency(14 * time.Millisecond), ""},
		"a slow median":                            {1, false, getInterval(10, 30), setLatency(14 * time.Millisecond), "median-west"},
		"stalled writes of the isolated writers":   {1, true, getInterval(14, 25), delayWrite, ""},
		"writes that stall at the loss, elsewhere": {0, true, getInterval(14.5, 15), delayWrite, "write-stall"},
		"writes that stall after the return":       {0, true, getInterval(26, 27), delayWrite, "write-stall"},
	} {
		input := buildZonedInput()
		for index := range input.Operations {
			if operation := &input.Operations[index]; operation.ClientZone == testCase.zone && operation.IsWrite() == testCase.isWrite && testCase.interval.Contains(operation.Scheduled) {
				testCase.edit(operation)
			}
		}
		result := Evaluate(input)
		hasFailed := map[string]bool{}
		for _, gate := range result.Gates {
			hasFailed[gate.ID] = gate.Status == StatusFailed
		}
		if result.IsPassed() != (testCase.expectedGate == "") || testCase.expectedGate != "" && !hasFailed[testCase.expectedGate] {
			t.Errorf("%s: expected the failed gate %q, got\n%s", name, testCase.expectedGate, FormatSummary(result))
		}
		if _, err := renderPage(&result); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWriteStallIsInconclusiveWithoutAnIsolation(t *testing.T) {
	input := buildZonedInput()
	input.Faults = input.Faults[:len(input.Faults)-1]
	if result := Evaluate(input); result.Status != StatusInconclusive {
		t.Errorf("expected an inconclusive run, got\n%s", FormatSummary(result))
	}
}
