package traffic

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func recordRequest(monitor *Monitor, now time.Time, client string, keys ...string) {
	if weight := monitor.DrawWeight(now); weight > 0 {
		monitor.AddSample(Sample{Weight: weight, Client: client, Keys: keys})
	}
}

func TestSketchBoundsTheWeightOfEachItem(t *testing.T) {
	var s sketch
	seed, random, exactWeights, totalWeight := maphash.MakeSeed(), rand.New(rand.NewPCG(1, 2)), map[string]uint64{}, uint64(0)
	names := rand.NewZipf(random, 1.1, 1, 100_000)
	for range 50_000 {
		name, weight := strconv.FormatUint(names.Uint64(), 10), 1+random.Uint64N(8)
		s.addItem(seed, name, weight)
		exactWeights[name] += weight
		totalWeight += weight
	}
	estimates := map[string]uint64{}
	for _, item := range listTopItems(sketchSize, time.Second, &s) {
		estimates[item.Name] = uint64(item.Rate.GetPerSecond())
	}
	for name, exact := range exactWeights {
		if estimate := estimates[name]; estimate > exact || exact-estimate > totalWeight/sketchSize {
			t.Errorf("item %s has the estimate %d, expected %d or up to %d less", name, estimate, exact, totalWeight/sketchSize)
		}
	}
}

func TestFloodIsEstimatedFromFewSamplesAndThenExpires(t *testing.T) {
	const requestRate = 200_000
	start := time.Now()
	monitor := NewMonitor(start)
	for index := range 9 * requestRate {
		now := start.Add(time.Duration(index) * time.Second / requestRate)
		if index%2 == 0 {
			recordRequest(monitor, now, "192.0.2.1", "hot/key")
		} else {
			recordRequest(monitor, now, strconv.Itoa(index), "random/"+strconv.Itoa(index))
		}
	}
	report := monitor.GetReport(start.Add(9 * time.Second))
	// The tolerance is about 8 standard deviations.
	isNear := func(rate wire.Rate, expected float64) bool { return math.Abs(rate.GetPerSecond()/expected-1) < 0.25 }
	if !isNear(report.RequestRate, requestRate) || len(report.Keys) != reportedItemCount || len(report.Prefixes) != 2 {
		t.Fatalf("the report is %+v, expected %d requests a second, %d keys and 2 prefixes", report, requestRate, reportedItemCount)
	}
	for name, item := range map[string]wire.ItemRate{"hot/key": report.Keys[0], "192.0.2.1": report.Clients[0]} {
		if item.Name != name || !isNear(item.Rate, requestRate/2) {
			t.Errorf("the busiest item is %+v, expected %s with half of the requests", item, name)
		}
	}
	if sampleCount := monitor.previous.sampleCount; sampleCount > requestRate*5/100 {
		t.Errorf("a period has %d samples, expected under 1%% of its requests", sampleCount)
	}

	monitor.CountRefusals(1)
	recordRequest(monitor, start.Add(16*time.Second), "192.0.2.2", "later")
	report = monitor.GetReport(start.Add(20 * time.Second))
	if len(report.Keys) != 1 || report.Keys[0].Name != "later" || report.RequestRate.GetPerSecond() != 0.2 || report.RefusalRate != 0 {
		t.Errorf("the report after the flood is %+v, expected only 1 request in 5 s", report)
	}
}

func TestLongKeysAreTruncatedAndSamplesAllocateNothing(t *testing.T) {
	now := time.Now()
	monitor, keys := NewMonitor(now), []string{strings.Repeat("k", 1024)}
	if count := testing.AllocsPerRun(100, func() { monitor.AddSample(Sample{Weight: 1, Keys: keys}) }); count > 0 {
		t.Errorf("AddSample makes %v allocations, expected 0", count)
	}
	if item := monitor.GetReport(now).Keys[0]; !item.IsTruncated || item.Name != keys[0][:maxNameSize] {
		t.Errorf("the key is %+v, expected its first %d bytes", item, maxNameSize)
	}
}

func TestGetPrefix(t *testing.T) {
	for key, expected := range map[string]string{
		"a": "", "a/b/c": "a/", "/a": "/", "a//b": "a/", "https://example.org/a/b": "https://example.org/", "https://example.org": "https://", "a:/": "a:/",
	} {
		if prefix := getPrefix(key); prefix != expected {
			t.Errorf("getPrefix(%q) = %q, expected %q", key, prefix, expected)
		}
	}
}

// BenchmarkRecordRequest has a new key and a new client in each request, which is the worst case for a sketch.
func BenchmarkRecordRequest(b *testing.B) {
	names := make([]string, 4099)
	for index := range names {
		names[index] = strconv.Itoa(index) + "/articles/manifest.json"
	}
	for _, requestRate := range []time.Duration{37, 10_000, 200_000} {
		b.Run("rate="+strconv.Itoa(int(requestRate)), func(b *testing.B) {
			now := time.Now()
			monitor := NewMonitor(now)
			for index := 0; b.Loop(); index++ {
				now = now.Add(time.Second / requestRate)
				recordRequest(monitor, now, names[index%len(names)], names[index%len(names)])
			}
		})
	}
}
