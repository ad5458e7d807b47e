package workload

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
)

// createGenerator returns a generator for one endpoint, and a function that returns its history.
func createGenerator(t *testing.T, workload, endpoint string) (*Generator, func() []history.Operation) {
	t.Helper()
	parsed, err := scenario.Parse([]byte("nodes: 1\nduration: 60s\nkeys: {count: 1000}\nworkload: "+workload), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.CreateRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	generator, err := NewGenerator(Config{Scenario: parsed, Endpoints: []string{endpoint}, Token: "token", Count: 1, Recorder: recorder})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(generator.Close)
	return generator, func() []history.Operation {
		closeErr := recorder.Close()
		operations, err := history.ReadFiles(path)
		if closeErr != nil || err != nil {
			t.Fatal(closeErr, err)
		}
		return operations
	}
}

func TestOpenLoopKeepsItsRateWhileRequestsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var completedCount atomic.Int64
		runOpenLoop(ctx, rand.New(rand.NewPCG(1, 1)), func(time.Time) float64 { return 100 }, func(time.Time) request {
			return func(ctx context.Context) {
				if time.Sleep(time.Minute); ctx.Err() == nil {
					completedCount.Add(1)
				}
			}
		})
		if count := completedCount.Load(); count < 900 || count > 1100 {
			t.Fatalf("%d requests completed, expected about 1000", count)
		}
	})
}

func TestWindowsChangeTheRateAndTheKeys(t *testing.T) {
	generator, _ := createGenerator(t, `{reads_per_node: 10, zipf_exponent: 10, absent_read_share: 0, ranking_shift_period: 30s,
  bursts: [{start: 5s, duration: 5s, read_factor: 8}], hot_key: {stages: [{start: 10s, duration: 5s, read_share: 1}]}}`, "http://127.0.0.1:1")
	start := time.Now()
	generator.SetAttackStart(start)
	for _, test := range []struct {
		offset       time.Duration
		expectedRate float64
		expectedKey  history.KeyIndex
	}{{-time.Second, 10, 0}, {5 * time.Second, 80, 0}, {10 * time.Second, 10, 1000}, {15 * time.Second, 10, 0}, {30 * time.Second, 10, 618}} {
		instant := start.Add(test.offset)
		rate, key := generator.getReadRate(instant), generator.drawReadKey(generator.newRandom(streamReads), instant)
		if rate != test.expectedRate || key != test.expectedKey {
			t.Errorf("%+v: rate is %v and key is %d", test, rate, key)
		}
	}
}

func TestMisroutedValueAndLostReplyAreRecorded(t *testing.T) {
	var putCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.RequestIDHeader, request.Header.Get(publicapi.RequestIDHeader))
		writer.Header().Set("ETag", `"5"`)
		body := history.GenerateValue(1, 9, 100)
		if request.Method != http.MethodGet {
			body = []byte(`{"outcome": "saved", "version": "5"}`)
			putCount.Add(1)
		}
		writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(len(body)))
		_, _ = writer.Write(body)
	}))
	defer server.Close()
	generator, readHistory := createGenerator(t, "{}", server.URL)
	generator.workload.WriteTimeout = time.Second
	random := generator.newRandom(streamWrites)
	for key := range history.KeyIndex(2) {
		if err := generator.readKey(t.Context(), generator.readers[0].pooled.pickClient(random), key, history.PhaseLoad, time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		operation, size := generator.newPut(1, history.PhaseLoad, random)
		if err := generator.writeKey(t.Context(), generator.writers.losingAllReplies, operation, size, time.Now()); err == nil {
			t.Fatal("a write whose replies were all lost succeeded")
		}
	}
	if putCount.Load() < 2 {
		t.Fatalf("the server received %d write requests, expected at least 2", putCount.Load())
	}
	if count, err := generator.ResolveUnknownWrites(t.Context()); count != 1 || err != nil {
		t.Fatalf("ResolveUnknownWrites returned %d, %v", count, err)
	}
	operations := readHistory()
	for index, expected := range []history.Outcome{history.OutcomeCorrupt, history.OutcomeOK, history.OutcomeUnknown, history.OutcomeSaved} {
		if operations[index].Outcome != expected {
			t.Errorf("operation %d is %v, expected outcome %v", index, operations[index], expected)
		}
	}
}

func TestSomeReadsAreColdAndSomeAppsRetryOnce(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	generator, readHistory := createGenerator(t, "{}", server.URL)
	random, expiredAt := generator.newRandom(streamReads), time.Now().Add(-readTimeout)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2000 {
		if generator.sendAppRead(ctx, generator.drawAppRead(random, expiredAt)) == nil {
			t.Fatal("a cancelled read succeeded")
		}
	}
	counts := map[history.Phase]int{}
	for _, operation := range readHistory() {
		counts[operation.Phase]++
	}
	if cold, retries := counts[history.PhaseColdLoad], counts[history.PhaseRetry]; cold < 70 || cold > 130 || retries < 160 || retries > 240 {
		t.Errorf("the counts by phase are %v, expected about 100 cold reads and 200 retries", counts)
	}
	if lag := generator.GetLag(); lag < readTimeout {
		t.Errorf("the lag is %v, expected at least %v", lag, readTimeout)
	}
}
