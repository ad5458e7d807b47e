package sim_test

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var zoneElectionSeedCount = flag.Int("zone-election.seeds", 40, "the number of seeds of TestWrittenKeyIsReadDuringTheLossOfItsLeadersZone")

// writtenKeyLoad writes and reads one key 20 times a second through nodes.
type writtenKeyLoad struct {
	*fixture
	nodes       []wire.NodeID
	key         history.KeyIndex
	slowestRead time.Duration
}

func (l *writtenKeyLoad) drawNode() wire.NodeID { return l.nodes[l.Random.IntN(len(l.nodes))] }

func (l *writtenKeyLoad) startOperations() {
	l.StartAttempt(l.drawNode(), l.NewPut(l.key, 1<<10), func(api.WriteResult, error) {})
	l.repeatUntilRead(l.Now())
	l.Schedule(time.Duration(l.Random.ExpFloat64()*float64(50*time.Millisecond)), l.startOperations)
}

// repeatUntilRead starts a further attempt every 400 ms, as a client does.
func (l *writtenKeyLoad) repeatUntilRead(startedAt time.Duration) {
	isAnswered := false
	var startAttempt func()
	startAttempt = func() {
		if isAnswered {
			return
		}
		l.slowestRead = max(l.slowestRead, l.Now()-startedAt)
		l.StartGet(l.drawNode(), l.key, api.ReadRequest{}, func(_ api.ReadResult, err error) {
			if err == nil && !isAnswered {
				isAnswered, l.slowestRead = true, max(l.slowestRead, l.Now()-startedAt)
			}
		})
		l.Schedule(400*time.Millisecond, startAttempt)
	}
	startAttempt()
}

// measureLossOfLeadersZone cuts off zone 0 while it has the leader. The last entries reach only one of the other zones, so the
// reads of their key wait for an election. roundTrips is the argument of sim.NewRoundTripMatrix.
func measureLossOfLeadersZone(t *testing.T, seed uint64, roundTrips ...time.Duration) (slowestRead time.Duration, termCount uint64) {
	const lostZone = 0
	profile := readProfile{nodeCount: 30, shardCount: 1, siteRoundTrips: roundTrips}
	f := startProfileFixture(t, profile, seed+1)
	lostNodes := f.ListZoneNodes(lostZone)
	for offset := uint64(1); !slices.Contains(lostNodes, f.getLeader()); offset++ {
		f = startProfileFixture(t, profile, offset<<32+seed)
	}
	f.SetLayoutFrozen(true)
	load := &writtenKeyLoad{fixture: f, nodes: excludeNodes(f.ListNodes(), lostNodes...), key: f.FindKey(dataShard, 0)}
	f.save(f.NewPut(load.key, 1<<10))
	load.startOperations()
	f.RunFor(2 * time.Second)
	firstTerm := f.GetShardProgress(dataShard).LeaderTerm
	f.Block(lostNodes, f.ListZoneNodes(1+int(seed%2)))
	f.RunFor(100 * time.Millisecond)
	f.CutOffZone(lostZone)
	f.RunFor(3 * time.Second)
	termCount = f.GetShardProgress(dataShard).LeaderTerm - firstTerm
	f.require(termCount > 0, "no leader was elected within 3 s")
	return load.slowestRead, termCount
}

// The remaining zones are 150 ms apart, and both are needed for a majority.
func TestWrittenKeyIsReadDuringTheLossOfItsLeadersZone(t *testing.T) {
	// Votes can still split, for about 1 seed in 300. Without the rules for distant candidates, 1 in 10 needs another term.
	var repeatedCount atomic.Int64
	t.Cleanup(func() {
		if count, limit := int(repeatedCount.Load()), *zoneElectionSeedCount/40; count > limit {
			t.Errorf("%d of %d elections took several terms, expected at most %d", count, *zoneElectionSeedCount, limit)
		}
	})
	for seed := range uint64(*zoneElectionSeedCount) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			slowestRead, termCount := measureLossOfLeadersZone(t, seed, 30*time.Millisecond, 80*time.Millisecond, 150*time.Millisecond)
			t.Logf("the slowest read took %d ms, and the election %d terms", slowestRead.Milliseconds(), termCount)
			if termCount > 1 {
				repeatedCount.Add(1)
			}
			if slowestRead >= 2*time.Second {
				t.Error("expected every read within 2 s")
			}
		})
	}
}

func TestDistantReaderGetsAWrittenKeyDuringTheLossOfItsLeadersZone(t *testing.T) {
	t.Parallel()
	// A reader whose near zone is lost, or who hedges, connects to another zone.
	const roundTrip, clientLatency = 150 * time.Millisecond, 2 * 150 * time.Millisecond
	for seed := range uint64(10) {
		if slowestRead, _ := measureLossOfLeadersZone(t, seed, roundTrip); slowestRead+clientLatency > 2*time.Second {
			t.Errorf("seed %d: a read took %v at the nodes, and %v more at the client", seed+1, slowestRead, clientLatency)
		}
	}
}
