package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var (
	writeCostNodeCount  = flag.Int("write-cost.nodes", 256, "the cluster size of TestWriteCost")
	writeCostShardCount = flag.Int("write-cost.shards", 5, "the shard count of TestWriteCost")
	writeCostGroupSize  = flag.Int("write-cost.group", 27, "the group size of TestWriteCost")
	writeCostRate       = flag.Float64("write-cost.rate", 310, "the writes a second of TestWriteCost")
	writeCostKeyCount   = flag.Float64("write-cost.keys", 100_000, "the key count of TestWriteCost")
)

// trafficCount counts the messages of one kind, and their datagrams.
type trafficCount struct{ messages, datagrams float64 }

func getMessageKind(body wire.Value) string {
	switch body := body.(type) {
	case *wire.RaftMessage:
		return pb.MessageType(body.Type).String()
	case *wire.Bundle:
		first, _ := wire.DecodeMessage(body.Payloads[0])
		return getMessageKind(first.Body)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", body), "*wire.")
}

const segmentPutKind = "PutRequest of a segment"

// isSegmentPut reports whether body stores an object that is neither a value nor a page.
func isSegmentPut(body wire.Value) bool {
	put, isPut := body.(*wire.PutRequest)
	if !isPut || put.Object.Seed.IsFeedValue() {
		return false
	}
	records, err := page.Data(put.Data).DecodeRecords()
	return err != nil || len(records) == 0
}

// addTraffic adds the traffic of each kind during run, times weight, to counts. It returns the syncs, times weight.
func (f *fixture) addTraffic(counts map[string]trafficCount, weight float64, run func()) float64 {
	counter := recordMessages(f, func(sent message, body wire.Value) bool {
		if sent.from != sent.to {
			kind, size := getMessageKind(body), len(wire.EncodeMessage(sent.Envelope))
			if isSegmentPut(body) {
				kind = segmentPutKind
			}
			count := counts[kind]
			counts[kind] = trafficCount{count.messages + weight, count.datagrams + weight*math.Ceil(float64(size)/env.FragmentSize)}
		}
		return false
	})
	defer f.removeRules(counter)
	initialSyncCount := f.countSyncs()
	run()
	return weight * float64(f.countSyncs()-initialSyncCount)
}

// The defaults are those of the insider scenario, without reads and rotation.
func TestWriteCost(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	config := newConfig()
	config.NodeCount, config.ShardCount, config.Tuning = *writeCostNodeCount, *writeCostShardCount, sim.Config{}.Tuning
	config.Tuning.GroupSize = *writeCostGroupSize
	f := newFixture(t, config)
	f.MaxEventCount = math.MaxInt
	for shard := range wire.ShardID(config.ShardCount + 1) {
		f.waitUntil("the first rotation of every shard", func() bool { return f.GetShardProgress(shard).AppliedEpoch > 1 })
	}
	f.freezeLayout()
	var load *writeLoad
	runWrites := func(duration time.Duration) {
		load = f.scheduleWrites(*writeCostRate, duration, func() *sim.Write {
			// A log-uniform rank approximates Zipf's law.
			return f.NewPut(history.KeyIndex(math.Pow(2**writeCostKeyCount, f.Random.Float64())/2+0.5), 32+f.Random.IntN(1985))
		})
		f.RunFor(duration)
	}
	runWrites(2 * duration)
	counts := map[string]trafficCount{}
	syncCount := f.addTraffic(counts, 1/(*writeCostRate*duration.Seconds()), func() { runWrites(duration) })
	median, total := f.waitForWrites(load), trafficCount{}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		if count := counts[kind]; writeMessageKinds[kind] {
			total = trafficCount{total.messages + count.messages, total.datagrams + count.datagrams}
			t.Logf("%-20s %5.2f messages, %5.2f datagrams", kind, count.messages, count.datagrams)
		}
	}
	t.Logf("%.1f messages, %.1f datagrams, %.2f syncs; median %v, p99 %v", total.messages, total.datagrams, syncCount, median, load.latencies[load.writeCount*99/100])
	if flag.Lookup("write-cost.nodes").DefValue == fmt.Sprint(config.NodeCount) {
		f.require(total.datagrams < 50 && median < 60*time.Millisecond, "expected under 50 datagrams a write, and a median under 60 ms")
		f.require(total.datagrams-counts[segmentPutKind].datagrams < 47.5, "expected under 47.5 datagrams a write without the change feed's segments")
	}
}

var writeMessageKinds = map[string]bool{
	"RelayWriteRequest": true, "ProposeRequest": true, "Result": true, "MsgApp": true, "MsgAppResp": true, "MsgHeartbeat": true,
	"MsgHeartbeatResp": true, "PutRequest": true, "PutReply": true, "DeleteNotice": true, "Acknowledgement": true, segmentPutKind: true,
}
