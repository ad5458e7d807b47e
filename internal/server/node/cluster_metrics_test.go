package node

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func gatherClusterGauges(t *testing.T, configure func(*fakebackend.Backend)) map[string]float64 {
	gauges := map[string]float64{}
	synctest.Test(t, func(t *testing.T) {
		backend, registry := fakebackend.New(), prometheus.NewRegistry()
		configure(backend)
		registry.MustRegister(&clusterCollector{admin.NewSurveyor(&admin.Service{Backend: backend})})
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			gauges[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
	})
	return gauges
}

func TestEachShardFaultRaisesOnlyItsGauge(t *testing.T) {
	faults := map[string]func(*fakebackend.Backend){
		"shiftkv_unavailable_shards": func(backend *fakebackend.Backend) { backend.Shards[1], backend.Status.IsReady = nil, false },
		"shiftkv_diverged_shards":    func(backend *fakebackend.Backend) { backend.Shards[1].DivergedEpoch = 2 },
		"shiftkv_full_shards":        func(backend *fakebackend.Backend) { backend.Shards[1].IsFull = true },
	}
	for raisedName, injectFault := range faults {
		gauges, expected := gatherClusterGauges(t, injectFault), map[string]float64{raisedName: 1}
		for name := range faults {
			if actual, exists := gauges[name]; !exists || actual != expected[name] {
				t.Errorf("with the fault of %s, %s = %g and exists = %t, expected %g", raisedName, name, actual, exists, expected[name])
			}
		}
	}
}

func TestExposureAgeIsExportedOnlyIfEveryShardAnswers(t *testing.T) {
	for _, isAvailable := range []bool{true, false} {
		gauges := gatherClusterGauges(t, func(backend *fakebackend.Backend) {
			if !isAvailable {
				backend.Shards[2] = nil
			}
		})
		if _, exists := gauges["shiftkv_exposure_age_seconds"]; exists != isAvailable {
			t.Errorf("with isAvailable = %t for the shard with the oldest placement, exists = %t", isAvailable, exists)
		}
	}
}

// requireSurveyInEveryScrape runs the first runningCount nodes of a roster whose nodes after activeCount are joining.
// One scrape without the gauge resets the "for" of an alert.
func requireSurveyInEveryScrape(t *testing.T, nodeCount, activeCount, runningCount int) {
	synctest.Test(t, func(t *testing.T) {
		roster, registry := make([]wire.Node, nodeCount), prometheus.NewRegistry()
		for index := range roster {
			roster[index] = wire.Node{ID: wire.NodeID(index), IsDraining: index >= activeCount}
		}
		for _, node := range roster[:runningCount] {
			backend := fakebackend.New()
			backend.Status.ID, backend.Status.Nodes = node.ID, roster
			labels := prometheus.Labels{"node": strconv.Itoa(int(node.ID))}
			prometheus.WrapRegistererWith(labels, registry).MustRegister(&clusterCollector{admin.NewSurveyor(&admin.Service{Backend: backend})})
		}
		for scrape := range 40 {
			families, err := registry.Gather()
			hasSurvey := false
			for _, family := range families {
				hasSurvey = hasSurvey || family.GetName() == "shiftkv_unavailable_shards"
			}
			if !hasSurvey || err != nil {
				t.Fatalf("with %d of %d nodes running, scrape %d has no survey: %v", runningCount, nodeCount, scrape, err)
			}
			time.Sleep(15 * time.Second)
		}
	})
}

func TestSomeNodeAlwaysExportsASurvey(t *testing.T) {
	for nodeCount := 13; nodeCount <= 40; nodeCount++ {
		requireSurveyInEveryScrape(t, nodeCount, nodeCount, nodeCount/2+1)
	}
}

func TestUnstartedNodesLeaveNoGapInTheSurveys(t *testing.T) {
	requireSurveyInEveryScrape(t, 64, 3, 3)
}
