package report

import (
	"slices"
	"strings"
	"testing"
)

func TestFloodRateSeparatesNodesThatLosePackets(t *testing.T) {
	input := buildInput(20, func(node, second int, rates *Sample) {
		if rate, isFlooded := map[int]uint64{0: 900, 10: 100}[node]; isFlooded && attackStart <= second && second < attackEnd {
			rates.ClientRequests = rate
		}
	})
	convertToFlood(&input)
	gates := Evaluate(input).Gates
	measured := gates[slices.IndexFunc(gates, func(gate Gate) bool { return gate.ID == "A8" })].Measured
	if expected := "received 500 client requests/s, and a quarter of them at least 900"; !strings.HasSuffix(measured, expected) {
		t.Errorf("A8 measured %q, expected the suffix %q", measured, expected)
	}
}
