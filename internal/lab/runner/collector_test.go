package runner

import (
	"runtime/metrics"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
)

func getGCPercent() int64 {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func TestOnlyAnIsolatedZoneSuspendsCollections(t *testing.T) {
	initialPercent := getGCPercent()
	for name, expectedPercent := range map[string]int64{"zone-loss": -1, "insider-zones": initialPercent} {
		loaded, err := scenario.Load("../../../scenarios/"+name+".yaml", scenario.Overrides{RateFactor: 0.001})
		if err != nil {
			t.Fatal(err)
		}
		resume, err := prepareHeapForIsolation(loaded)
		if err != nil {
			t.Fatal(err)
		}
		if percent := getGCPercent(); percent != expectedPercent {
			t.Errorf("%s: GOGC is %d during the load, expected %d", name, percent, expectedPercent)
		}
		if resume(); getGCPercent() != initialPercent {
			t.Errorf("%s: GOGC is %d after the load, expected %d", name, getGCPercent(), initialPercent)
		}
	}
}
