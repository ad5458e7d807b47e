package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// racedKey is what the clients know about one key of an importRace.
type racedKey struct {
	api.ImportEntry
	// These count the puts and deletes that started after the run was opened.
	hasWriteAttempt, hasSavedWrite bool
	isImportedAtClose              bool
}

// importRace is one import run, whose requests are duplicated, delayed and resumed beside writes of its keys.
type importRace struct {
	*Cluster
	keys  []*racedKey
	run   wire.WriteID
	fence wire.ImportFence
}

// retryCall sends a request through random nodes until it succeeds. With isDuplicated, each attempt is repeated later.
func retryCall[Result any](c *Cluster, newAttempt func() func(api.Operations, func(Result, error)), isDuplicated bool) (result Result) {
	for deadline := c.Now() + 2*progressTimeout; c.GetFailure() == nil; c.RunFor(retryDelay) {
		start := newAttempt()
		result, err := await(c, func(done func(Result, error)) { StartCall(c, c.drawRunningNode(c.Random), start, done) })
		if isDuplicated {
			scheduleCall(c, start)
		}
		if err == nil {
			return result
		}
		if c.Now() > deadline {
			c.Fail(fmt.Errorf("no call returned a %T: %w", result, err))
		}
	}
	return result
}

func scheduleCall[Result any](c *Cluster, start func(api.Operations, func(Result, error))) {
	maxDelay := drawElement(c.Random, 5*time.Millisecond, 200*time.Millisecond, maxRaceDelay)
	c.Schedule(simenv.DrawDuration(c.Random, 0, maxDelay), func() { StartCall(c, c.drawRunningNode(c.Random), start, func(Result, error) {}) })
}

const maxRaceDelay = 4 * time.Second

func (r *importRace) listShards() (shards []wire.ShardID) {
	for shard := range r.Config.ShardCount {
		shards = append(shards, wire.ShardID(shard+1))
	}
	return shards
}

func (r *importRace) updateRun(action wire.ImportAction) api.ImportRunResult {
	isNew := r.run == wire.WriteID{}
	return retryCall(r.Cluster, func() func(api.Operations, func(api.ImportRunResult, error)) {
		if isNew {
			// A seed's write IDs may expire within 2 s.
			r.run = r.drawWriteID()
		}
		request := api.ImportRunRequest{Shards: r.listShards(), Command: wire.ImportCommand{Action: action, ID: r.run, Fence: r.fence}, TokenHash: r.Genesis.Tokens[0].Hash}
		return func(operations api.Operations, done func(api.ImportRunResult, error)) {
			operations.UpdateImportRun(request, done)
		}
	}, true)
}

func (r *importRace) newImportAttempt(keys []*racedKey) func(api.Operations, func(api.ImportResult, error)) {
	request := api.ImportRequest{ID: r.drawWriteID(), Run: r.run, Fence: r.fence, TokenHash: r.Genesis.Tokens[0].Hash}
	for _, key := range keys {
		request.Entries = append(request.Entries, key.ImportEntry)
	}
	return func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) }
}

func (r *importRace) writeKey(key *racedKey) (isSaved bool) {
	request := api.WriteRequest{ID: r.drawWriteID(), Key: key.Key, IsDelete: simenv.DrawBool(r.Random, 0.6), TokenHash: r.Genesis.Tokens[0].Hash}
	if !request.IsDelete {
		request.Value = []byte("written")
	}
	_, err := await(r.Cluster, func(done func(api.WriteResult, error)) {
		StartCall(r.Cluster, r.drawRunningNode(r.Random), func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) }, done)
	})
	return err == nil
}

// readIsImported fails the cluster if the imported value has replaced a saved write.
func (r *importRace) readIsImported(key *racedKey) bool {
	result := retryCall(r.Cluster, func() func(api.Operations, func(api.ReadResult, error)) {
		return func(operations api.Operations, done func(api.ReadResult, error)) {
			operations.Read(api.ReadRequest{Key: key.Key}, done)
		}
	}, false)
	isImported := bytes.Equal(result.Value, key.Value)
	if isImported && key.hasSavedWrite {
		r.Fail(fmt.Errorf("the import undid a later write of key %s", key.Key))
	}
	return isImported
}

func (r *importRace) runUntilClosed() {
	for _, key := range r.keys[:3] {
		key.hasWriteAttempt = !r.writeKey(key)
	}
	r.updateRun(wire.ImportStart)
	for range len(r.keys) {
		switch index := r.Random.IntN(len(r.keys)); r.Random.IntN(8) {
		case 0:
			if simenv.DrawBool(r.Random, 0.5) {
				r.updateRun(wire.ImportSuspend)
			}
			r.fence++
			r.updateRun(wire.ImportResume)
		case 1, 2, 3:
			attempt := r.newImportAttempt(r.keys[index:min(index+3, len(r.keys))])
			scheduleCall(r.Cluster, attempt)
			scheduleCall(r.Cluster, attempt)
		default:
			key := r.keys[index]
			key.hasWriteAttempt, key.hasSavedWrite = true, r.writeKey(key) || key.hasSavedWrite
		}
	}
	isComplete := simenv.DrawBool(r.Random, 0.5)
	if isComplete {
		retryCall(r.Cluster, func() func(api.Operations, func(api.ImportResult, error)) { return r.newImportAttempt(r.keys) }, true)
	}
	storedCount, minStoredCount, maxStoredCount := r.updateRun(wire.ImportSuspend).Counts.StoredCount, 0, 0
	r.updateRun(wire.ImportAbort)
	for _, key := range r.keys {
		switch key.isImportedAtClose = r.readIsImported(key); {
		case key.isImportedAtClose:
			minStoredCount, maxStoredCount = minStoredCount+1, maxStoredCount+1
		case key.hasWriteAttempt:
			maxStoredCount++
		case isComplete:
			r.Fail(fmt.Errorf("a complete import did not store key %s, which had no later write", key.Key))
		}
	}
	if storedCount < minStoredCount || storedCount > maxStoredCount {
		r.Fail(fmt.Errorf("the run counts %d stored keys, expected %d to %d", storedCount, minStoredCount, maxStoredCount))
	}
}

func TestLaterWritesWinOverImportsUnderFaults(t *testing.T) {
	const raceSeedCount, keyCount = 40, 12
	for seed := *firstSeed; seed < *firstSeed+raceSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := drawScenario(seed)
			cluster := NewCluster(drawn.Config)
			cluster.Schedule(drawn.FaultDuration, startFaultInjector(cluster, drawn.Faults).stop)
			var races []*importRace
			for cluster.Now() <= drawn.FaultDuration && cluster.GetFailure() == nil {
				race := &importRace{Cluster: cluster}
				for index := range keyCount {
					value := bytes.Repeat([]byte("i"), drawElement(cluster.Random, drawn.Workload.ValueSizes...))
					race.keys = append(race.keys, &racedKey{ImportEntry: api.ImportEntry{Key: fmt.Sprintf("%d/%02d", len(races), index), Value: value}})
				}
				races = append(races, race)
				race.runUntilClosed()
				cluster.RunFor(retryDelay)
			}
			cluster.RunFor(maxRaceDelay)
			cluster.waitForCalls()
			for _, race := range races {
				for _, key := range race.keys {
					if race.readIsImported(key) && !key.isImportedAtClose {
						cluster.Fail(fmt.Errorf("key %s was imported after its run was closed", key.Key))
					}
				}
			}
			if err := cluster.Check(); err != nil {
				t.Error(err)
			}
		})
	}
}
