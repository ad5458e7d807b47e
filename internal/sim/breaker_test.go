package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestReadsOfABlockedKeyDoNotFailOtherKeys(t *testing.T) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	// A member would read its own copy without a message.
	f.save(f.NewPut(0, objectSize))
	blockedKey := history.KeyIndex(0)
	for len(excludeNodes(f.getMembers(), f.getEntry(blockedKey).ValueHolders...)) < len(f.getMembers()) {
		blockedKey++
		f.save(f.NewPut(blockedKey, objectSize))
	}
	healthy, via := f.save(f.NewPut(blockedKey+1, inlineSize)), f.getNonMembers()[0]
	dropMessages[*wire.GetRequest](f, nil)
	var blockedRead *future[api.ReadResult]
	for range 15 {
		blockedRead = f.startGet(via, blockedKey)
		f.RunFor(50 * time.Millisecond)
	}
	f.requireValue(via, blockedKey+1, healthy)
	_, err := blockedRead.wait(f)
	f.require(err != nil, "the blocked key was readable")
}

// countConcurrentFailures starts 8 writes and 8 reads at once on node via.
func (f *fixture) countConcurrentFailures(via wire.NodeID) (failureCount int) {
	pendingCount := 0
	recordResult := func(err error) {
		if pendingCount--; err != nil {
			failureCount++
		}
	}
	for key := range history.KeyIndex(8) {
		pendingCount += 2
		f.StartAttempt(via, f.NewPut(key, inlineSize), func(_ api.WriteResult, err error) { recordResult(err) })
		f.StartGet(via, key, api.ReadRequest{}, func(_ api.ReadResult, err error) { recordResult(err) })
	}
	f.waitUntil("the end of the requests", func() bool { return pendingCount == 0 })
	return failureCount
}

func TestBreakerOpensForASilentShardAndClosesWithoutRequests(t *testing.T) {
	f := startFixture(t, newConfig())
	via := f.getNonMembers()[0]
	reads, proposals := dropMessages[*wire.ReadRequest](f, nil), f.holdProposals(via)
	f.require(f.countConcurrentFailures(via) == 16, "a request succeeded during the fault")
	for range 15 {
		f.startGet(via, 0)
		f.RunFor(50 * time.Millisecond)
	}
	startedAt := f.Now()
	f.requireUnavailable(via, 0)
	f.require(f.Now()-startedAt < 10*time.Millisecond, "a read of the silent shard took %v", f.Now()-startedAt)
	f.RunFor(3 * api.ReadTimeout)
	f.removeRules(reads, proposals)
	f.RunFor(3 * time.Second)
	failureCount := f.countConcurrentFailures(via)
	f.require(failureCount == 0, "%d requests failed 3 s after the fault", failureCount)
}

// Until the node finds that it is impaired, a read must wait. A client hedges a silent attempt, but takes an error for a lost shard.
func TestIsolatedNodeDoesNotReportItsShardAsDown(t *testing.T) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	via := f.getNonMembers()[0]
	f.Isolate(via)
	for range 50 {
		startedAt := f.Now()
		f.StartGet(via, 0, api.ReadRequest{}, func(_ api.ReadResult, err error) {
			if errors.Is(err, api.ErrUnavailable) && f.Now()-startedAt < api.ReadTimeout {
				t.Errorf("a read failed after %v: %v", f.Now()-startedAt, err)
			}
		})
		f.RunFor(25 * time.Millisecond)
	}
	f.RunFor(api.ReadTimeout)
}

func TestRotationEndsTheRefusalOfWritesToASilentShard(t *testing.T) {
	f := startFixture(t, newConfig())
	via := f.getNonMembers()[0]
	dropMessages(f, func(sent message, _ *wire.ProposeRequest) bool { return sent.from == via })
	dropMessages(f, func(sent message, _ *wire.RelayWriteRequest) bool { return sent.from == via })
	isRefusedAtOnce := func() (isDone bool) {
		f.StartAttempt(via, f.NewPut(0, 1), func(api.WriteResult, error) { isDone = true })
		f.RunFor(100 * time.Millisecond)
		return isDone
	}
	for deadline := f.Now() + time.Minute; !isRefusedAtOnce(); f.RunFor(time.Second) {
		f.require(f.Now() < deadline, "node %d refused no write", via)
	}
	// The writes continue, so that the breaker always has a probe.
	getEpoch := func() wire.Epoch { return f.GetNode(via).GetNodeStatus().Directory[dataShard].Epoch }
	f.SetLayoutFrozen(false)
	for epoch, deadline := getEpoch(), f.Now()+time.Minute; getEpoch() == epoch; isRefusedAtOnce() {
		f.require(f.Now() < deadline, "node %d learned of no rotation", via)
	}
	for range 2 {
		f.require(!isRefusedAtOnce(), "node %d refused a write after the rotation", via)
	}
}
