package bench

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// memoryStore is a linearizable Store, unless alterReply changes its answers.
type memoryStore struct {
	processID  int
	delay      time.Duration
	alterReply func(reply, firstReply ReadReply) ReadReply

	mutex          sync.Mutex
	current, first map[string]ReadReply
	lastVersion    wire.Version
	isPaused       bool
}

func newMemoryStore() *memoryStore {
	return &memoryStore{processID: os.Getpid(), delay: time.Millisecond, current: map[string]ReadReply{}, first: map[string]ReadReply{}}
}

func (s *memoryStore) GetName() string         { return "memory" }
func (s *memoryStore) GetProcessIDs() []int    { return []int{s.processID} }
func (s *memoryStore) GetRequestCount() uint64 { return 0 }
func (s *memoryStore) Close()                  {}

func (s *memoryStore) PrepareLeaderPause(context.Context, string) (int, func(), error) {
	s.isPaused = true
	return s.processID, func() { s.isPaused = false }, nil
}

func (s *memoryStore) Read(_ context.Context, key string, isHead bool) (ReadReply, error) {
	time.Sleep(s.delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply := s.current[key]
	if s.alterReply != nil {
		reply = s.alterReply(reply, s.first[key])
	}
	if isHead {
		reply.Value = nil
	}
	return reply, nil
}

func (s *memoryStore) Write(_ context.Context, request WriteRequest) (WriteReply, error) {
	time.Sleep(s.delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Condition != history.ConditionNone && request.ExpectedVersion != s.current[request.Key].Version {
		return WriteReply{Outcome: history.OutcomeConflict}, nil
	}
	s.lastVersion++
	if request.Value == nil {
		delete(s.current, request.Key)
	} else {
		s.current[request.Key] = ReadReply{Version: s.lastVersion, Value: request.Value}
	}
	if s.first[request.Key].Version == 0 {
		s.first[request.Key] = s.current[request.Key]
	}
	return WriteReply{Outcome: history.OutcomeSaved, Version: s.lastVersion}, nil
}

func newTestOptions(t *testing.T, mix string) Options {
	t.Helper()
	options := Options{
		KeyCount: 50, ValueSize: 100, ZipfExponent: 0.99, Rate: 1000, LoadFactor: 1.5,
		ProbeDuration: time.Second, Duration: time.Second, Concurrency: 8, Timeout: time.Second,
	}
	if err := options.Mix.UnmarshalText([]byte(mix)); err != nil {
		t.Fatal(err)
	}
	return options
}

// runInVirtualTime makes every latency and throughput independent of the machine.
func runInVirtualTime(t *testing.T, store Store, options Options) (result Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var err error
		if result, err = Run(t.Context(), store, options, io.Discard); err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func TestCorrectStorePassesEveryOperationType(t *testing.T) {
	result := runInVirtualTime(t, newMemoryStore(), newTestOptions(t, "get,absent,head,put,conditional,delete"))
	if err := result.Check.GetError(); err != nil {
		t.Fatal(err)
	}
	if result.IsSaturated || result.Throughput < 900 || result.Throughput > 1100 || result.Reads.Latency.P50 != 1 ||
		result.Reads.NotFoundCount == 0 || result.Writes.ConflictCount == 0 || result.ServerTotal.ResidentMiB == 0 {
		t.Errorf("expected 1000/s at 1 ms, with absent keys, conflicts and resident memory:\n%s", result.FormatText())
	}
}

func TestWrongAnswersAreReported(t *testing.T) {
	returnFirst := func(_, firstReply ReadReply) ReadReply { return firstReply }
	for _, test := range []struct {
		mix        string
		alterReply func(reply, firstReply ReadReply) ReadReply
		expected   history.ViolationKind
	}{
		{"get,put", returnFirst, history.ViolationStaleRead},
		{"head,put", returnFirst, history.ViolationStaleRead},
		{"put", returnFirst, history.ViolationLostWrite},
		{"get", func(_, _ ReadReply) ReadReply { return ReadReply{} }, history.ViolationFalseNotFound},
		{"get", func(reply, _ ReadReply) ReadReply { return ReadReply{reply.Version, reply.Value[:99]} }, history.ViolationCorruptValue},
		{"head", func(_, _ ReadReply) ReadReply { return ReadReply{Version: 1 << 40} }, history.ViolationInventedValue},
	} {
		store := newMemoryStore()
		store.alterReply = test.alterReply
		if result := runInVirtualTime(t, store, newTestOptions(t, test.mix)); result.Check.ViolationCounts[test.expected] == 0 {
			t.Errorf("mix %q has the violations %v, expected %s", test.mix, result.Check.ViolationCounts, test.expected)
		}
	}
}

func TestSearchFindsCapacityAndLatencyIncludesBacklog(t *testing.T) {
	options := newTestOptions(t, "get")
	options.Rate, options.Concurrency = 0, 3 // 3 workers at 1 ms answer 3000 operations a second.
	result := runInVirtualTime(t, newMemoryStore(), options)
	if len(result.Probes) != 4 || !result.IsSaturated || result.UnsentCount == 0 || result.Throughput < 2950 || result.Throughput > 3000 {
		t.Errorf("probes %v, expected 4 and saturation at 3000/s:\n%s", result.Probes, result.FormatText())
	}
	if result.Reads.ServiceTime.Max != 1 || result.Reads.Latency.Max < 300 {
		t.Errorf("expected a service time of 1 ms and a longest latency above 300 ms:\n%s", result.FormatText())
	}
}

func TestIdleRunSendsOnlyPreload(t *testing.T) {
	options := newTestOptions(t, "get")
	options.IsIdle = true
	if result := runInVirtualTime(t, newMemoryStore(), options); result.Check.OperationCount != options.KeyCount {
		t.Errorf("the history has %d operations, expected %d", result.Check.OperationCount, options.KeyCount)
	}
}

func TestHeadOfUnknownPutIsUnchecked(t *testing.T) {
	operations := []history.Operation{
		{Kind: history.KindPut, Value: 7, Outcome: history.OutcomeUnknown},
		{Kind: history.KindGet, Version: 3, Outcome: history.OutcomeOK, Call: 1, Return: 2},
	}
	uncheckedCount := resolveHeads(operations)
	if result := history.Check(operations, history.Options{}); uncheckedCount != 1 || result.GetError() != nil {
		t.Errorf("%d unchecked heads and the error %v, expected 1 and nil", uncheckedCount, result.GetError())
	}
}

func TestCancelledPauseResumesLeader(t *testing.T) {
	child := exec.Command("cat")
	input, err := child.StdinPipe()
	if err = errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	store := newMemoryStore()
	store.processID = child.Process.Pid
	ctx, cancel := context.WithCancel(t.Context())
	paused := make(chan error)
	go func() {
		_, err := pauseLeader(ctx, store, "key", time.Hour)
		paused <- err
	}()
	for state := ""; state != "T"; {
		stat, err := readProcessStat(store.processID)
		if err != nil {
			t.Fatal(err)
		}
		state = stat.State
	}
	cancel()
	// The child sees the end of its input only if it runs again.
	if err := errors.Join(<-paused, input.Close(), child.Wait()); err != nil || store.isPaused {
		t.Errorf("the error is %v and isPaused is %t, expected nil and false", err, store.isPaused)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	for _, text := range []string{"", "scan", "get=-1", "get=NaN", "put=x"} {
		if new(Mix).UnmarshalText([]byte(text)) == nil {
			t.Errorf("the mix %q was accepted", text)
		}
	}
	for expected, change := range map[string]func(*Options){
		"key count":   func(options *Options) { options.KeyCount = 0 },
		"value size":  func(options *Options) { options.ValueSize = wire.MaxValueSize + 1 },
		"half":        func(options *Options) { options.LeaderPause = options.Duration },
		"load factor": func(options *Options) { options.LeaderPause, options.Rate = time.Millisecond, 0 },
	} {
		options := newTestOptions(t, "get")
		change(&options)
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate returned %v, expected an error with %q", err, expected)
		}
	}
	staleNode := client.ClusterNode{PID: os.Getpid(), Command: []string{"shiftkv", "serve"}}
	if checkNodeProcess(staleNode) == nil {
		t.Error("a PID that runs another command was accepted")
	}
}

func TestServerDoesNotDependOnEtcdClient(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../cmd/shiftkv").Output()
	if err != nil || !strings.Contains(string(output), "go.etcd.io/raft/v3") {
		t.Fatalf("go list returned %v and %q, expected the server's dependencies", err, output)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "go.etcd.io/etcd/") || strings.HasPrefix(path, "google.golang.org/grpc") {
			t.Errorf("cmd/shiftkv depends on %s", path)
		}
	}
}
