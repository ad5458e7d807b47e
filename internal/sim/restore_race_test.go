package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const restoredLabel = "restored"

// racedWrite is a put of label, or a delete if label is empty.
type racedWrite struct {
	key, label string
	outcome    api.Outcome
	// The write started before the last run of the restore, or after that run had closed every shard.
	isEarlier, isLater bool
}

// restoreRace is one restore, whose runs fail and whose requests are duplicated, beside writes and an import of its keys.
type restoreRace struct {
	importRace
	generation wire.Generation
	isClosed   bool
	writes     []*racedWrite
}

func (r *restoreRace) startWrites() {
	for range r.Random.IntN(4) {
		write := &racedWrite{key: drawElement(r.Random, r.keys...).Key, isLater: r.isClosed}
		request := api.WriteRequest{ID: r.drawWriteID(), Key: write.key, IsDelete: simenv.DrawBool(r.Random, 0.4), TokenHash: r.Genesis.Tokens[0].Hash}
		if r.writes = append(r.writes, write); !request.IsDelete {
			write.label = fmt.Sprint("write-", len(r.writes))
			request.Value = []byte(write.label)
		}
		start := func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) }
		StartCall(r.Cluster, r.drawRunningNode(r.Random), start, func(result api.WriteResult, _ error) { write.outcome = result.Outcome })
		scheduleCall(r.Cluster, start)
	}
}

func (r *restoreRace) raiseFloors(floors wire.MetadataUpdate, shardCount int) {
	for shard := range shardCount {
		r.startWrites()
		retryCall(r.Cluster, func() func(api.Operations, func(struct{}, error)) {
			return func(operations api.Operations, done func(struct{}, error)) {
				operations.UpdateMetadata(wire.ShardID(shard+1), floors, func(err error) { done(struct{}{}, err) })
			}
		}, true)
	}
}

// closeShards starts a run of the restore in the first shardCount shards.
func (r *restoreRace) closeShards(shardCount int) {
	r.RunFor(2 * time.Millisecond)
	r.generation++
	for _, write := range r.writes {
		write.isEarlier = true
	}
	now := r.drawWriteID().GetTimestamp()
	r.raiseFloors(&wire.RestoreStart{Version: r.Genesis.GetGenerationStart(r.generation), RestoringGeneration: r.generation, WriteIDTime: now}, shardCount)
}

// newRestoreAttempt deletes the keys if label is empty.
func (r *restoreRace) newRestoreAttempt(label string) func(api.Operations, func(api.ImportResult, error)) {
	request := api.ImportRequest{ID: r.drawWriteID(), RestoreGeneration: r.generation, IsDelete: label == "", TokenHash: r.Genesis.Tokens[0].Hash}
	for _, key := range r.keys {
		entry := api.ImportEntry{Key: key.Key}
		if !request.IsDelete {
			entry.Value = append([]byte(label+" "), key.Value...)
		}
		request.Entries = append(request.Entries, entry)
	}
	return func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) }
}

func (r *restoreRace) runUntilOpen() {
	r.updateRun(wire.ImportStart)
	for index := range r.keys {
		scheduleCall(r.Cluster, r.newImportAttempt(r.keys[index:index+1]))
	}
	for r.startWrites(); simenv.DrawBool(r.Random, 0.5); {
		r.closeShards(1 + r.Random.IntN(r.Config.ShardCount))
		scheduleCall(r.Cluster, r.newRestoreAttempt("failed-run"))
		scheduleCall(r.Cluster, r.newRestoreAttempt(""))
	}
	r.closeShards(r.Config.ShardCount)
	r.isClosed = true
	r.startWrites()
	retryCall(r.Cluster, func() func(api.Operations, func(api.ImportResult, error)) { return r.newRestoreAttempt(restoredLabel) }, true)
	r.raiseFloors(&wire.RestoreEnd{RestoredGeneration: r.generation}, r.Config.ShardCount)
	r.startWrites()
}

// checkKey accepts a write that did not start before the restore, and the restored value unless a later write is saved.
func (r *restoreRace) checkKey(key string) {
	result := retryCall(r.Cluster, func() func(api.Operations, func(api.ReadResult, error)) {
		return func(operations api.Operations, done func(api.ReadResult, error)) {
			operations.Read(api.ReadRequest{Key: key}, done)
		}
	}, false)
	isExpected := map[string]bool{restoredLabel: true}
	for _, write := range r.writes {
		if write.key != key || write.isEarlier || write.outcome == api.OutcomeFailed {
			continue
		}
		if isExpected[write.label] = true; write.isLater && write.outcome == api.OutcomeSaved {
			delete(isExpected, restoredLabel)
		}
	}
	if label, _, _ := strings.Cut(string(result.Value), " "); !isExpected[label] {
		r.Fail(fmt.Errorf("key %s has %.20q after the restore, expected one of %v", key, label, isExpected))
	}
}

func TestRestoresOrderWritesAndImportsUnderFaults(t *testing.T) {
	const raceSeedCount, keyCount = 40, 8
	for seed := *firstSeed; seed < *firstSeed+raceSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := drawScenario(seed)
			cluster := NewCluster(drawn.Config)
			cluster.Schedule(drawn.FaultDuration, startFaultInjector(cluster, drawn.Faults).stop)
			var races []*restoreRace
			// This exceeds the generation of any simulated cluster's creation time.
			generation := wire.Generation(1 << 22)
			for cluster.Now() <= drawn.FaultDuration && cluster.GetFailure() == nil {
				race := &restoreRace{importRace: importRace{Cluster: cluster}, generation: generation}
				for index := range keyCount {
					value := "imported " + strings.Repeat("i", drawElement(cluster.Random, drawn.Workload.ValueSizes...))
					race.keys = append(race.keys, &racedKey{ImportEntry: api.ImportEntry{Key: fmt.Sprintf("%d/%02d", len(races), index), Value: []byte(value)}})
				}
				race.runUntilOpen()
				races, generation = append(races, race), race.generation
				cluster.RunFor(drawElement(cluster.Random, retryDelay, maxRaceDelay/2))
			}
			cluster.RunFor(maxRaceDelay)
			cluster.waitForCalls()
			for _, race := range races {
				for _, key := range race.keys {
					race.checkKey(key.Key)
				}
			}
			if err := cluster.Check(); err != nil {
				t.Error(err)
			}
		})
	}
}
