package refusal

import (
	"testing"
	"time"
)

func TestBothCostsAreMeasured(t *testing.T) {
	costs, err := MeasureCosts()
	if err != nil || min(costs.Response, costs.Close) <= 0 || max(costs.Response, costs.Close) >= time.Hour {
		t.Fatalf("MeasureCosts returned %+v, %v", costs, err)
	}
}
