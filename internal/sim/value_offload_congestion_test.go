package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestValueOffloadOnCongestedNodesSendsEachCopyOnce(t *testing.T) {
	t.Parallel()
	const copyCount, duration = 16, 30 * time.Second
	f := startProfileFixture(t, readProfile{nodeCount: 32, shardCount: 1}, 1)
	for _, node := range f.ListNodes() {
		f.GetMachine(node).BatchLatency = simenv.Latency{Min: 50 * time.Millisecond, Max: 150 * time.Millisecond}
	}
	requestCount, objects := 0, map[wire.ObjectID]bool{}
	f.Network.Filter = f.applyRules
	recordMessages(f, func(_ message, bundle *wire.Bundle) bool {
		for _, payload := range bundle.Payloads {
			envelope, _ := wire.DecodeMessage(payload)
			if request, isPut := envelope.Body.(*wire.PutRequest); isPut {
				requestCount, objects[request.Object] = requestCount+1, true
			}
		}
		return false
	})
	f.scheduleWrites(20, duration, func() *sim.Write { return f.NewPut(history.KeyIndex(f.Random.IntN(2000)), 1000) })
	f.RunFor(duration + 10*time.Second)
	t.Logf("%d requests stored %d objects", requestCount, len(objects))
	f.require(len(objects) > 100, "too few values were settled")
	f.require(requestCount <= len(objects)*copyCount*5/4, "repeats added over a quarter to the requests")
}
