package sim

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var importSeedCount = flag.Uint64("import-seeds", 40, "number of seeds of TestLaterWritesWinOverNamedImports, and twice that of its variant with resets")

// maxReplayDelay exceeds the duration of most imports, and of a reset.
const maxReplayDelay = 90 * time.Second

// partStep is the next request of a partProcess, in the order of internal/cli/bulk.
type partStep int

const (
	stepResume partStep = iota
	stepImport
	stepRenew
	stepExited
)

// partProcess models one "import FILE --id ID --part I/N" command.
type partProcess struct {
	number int
	step   partStep
}

// namedRace is one named import, whose commands are killed, repeated and duplicated beside writes, deletes and restores.
type namedRace struct {
	importRace
	partCount int
	processes []*partProcess
	// partErrors has, by part number, nil after a success, or else a refusal.
	partErrors    map[int]error
	startVersions map[wire.ShardID]wire.Version
	// isReverted means that a restore has changed a key, or reset a shard, since the start.
	isReverted bool
}

func newNamedRace(cluster *Cluster, index int, valueSizes []int) *namedRace {
	const keyCount = 24
	race := &namedRace{importRace: importRace{Cluster: cluster}, partCount: drawElement(cluster.Random, 2, 3), partErrors: map[int]error{}}
	for keyIndex := range keyCount {
		value := bytes.Repeat([]byte("i"), drawElement(cluster.Random, valueSizes...))
		race.keys = append(race.keys, &racedKey{ImportEntry: api.ImportEntry{Key: fmt.Sprintf("%d/%02d", index, keyIndex), Value: value}})
	}
	return race
}

// callUntilDecided repeats a request until it succeeds or is refused, and returns the refusal. Each attempt is sent
// again after a short delay, and a few after a long one.
func callUntilDecided(c *Cluster, newAttempt func() func(api.Operations, func(error))) error {
	return retryCall(c, func() func(api.Operations, func(error, error)) {
		attempt := newAttempt()
		start := func(operations api.Operations, done func(refusal, err error)) {
			attempt(operations, func(err error) {
				if errors.Is(err, api.ErrImportRefused) {
					done(err, nil)
				} else {
					done(nil, err)
				}
			})
		}
		if simenv.DrawBool(c.Random, 0.5) {
			c.Schedule(simenv.DrawDuration(c.Random, 0, maxReplayDelay), func() { StartCall(c, c.drawRunningNode(c.Random), start, func(error, error) {}) })
		}
		return start
	}, true)
}

// sendCommand fails the cluster if any copy of the command reports another start version than an earlier one did.
func (r *namedRace) sendCommand(action wire.ImportAction, shards []wire.ShardID) error {
	request := api.ImportRunRequest{Shards: shards, Command: wire.ImportCommand{Action: action, ID: r.run}, TokenHash: r.Genesis.Tokens[0].Hash}
	startVersions := r.startVersions
	return callUntilDecided(r.Cluster, func() func(api.Operations, func(error)) {
		return func(operations api.Operations, done func(error)) {
			operations.UpdateImportRun(request, func(result api.ImportRunResult, err error) {
				for _, shard := range shards {
					if version, earlier := result.StartVersions[shard], startVersions[shard]; earlier == 0 {
						startVersions[shard] = version
					} else if version != 0 && version != earlier {
						r.Fail(fmt.Errorf("action %d moved the start in shard %d from version %d to %d", action, shard, earlier, version))
					}
				}
				if errors.Is(err, api.ErrWriteIDExpired) {
					err = api.ErrImportEnded
				}
				done(err)
			})
		}
	})
}

// drawShards returns the shards that a command reaches before it is killed.
func (r *namedRace) drawShards() []wire.ShardID {
	return r.listShards()[:1+r.Random.IntN(r.Config.ShardCount)]
}

// startImport repeats "import start" with a new ID until one has reached every shard.
func (r *namedRace) startImport() {
	for r.GetFailure() == nil {
		r.run, r.startVersions = r.drawWriteID(), map[wire.ShardID]wire.Version{}
		if simenv.DrawBool(r.Random, 0.2) {
			_ = r.sendCommand(wire.ImportStart, r.drawShards()) // The command is killed.
		} else if r.sendCommand(wire.ImportStart, r.listShards()) == nil {
			return
		}
	}
}

func (r *namedRace) importKeys(number int, shards []wire.ShardID) error {
	var keys []*racedKey
	for index, key := range r.keys {
		if index%r.partCount+1 == number && slices.Contains(shards, wire.GetShard(key.Key, r.Config.ShardCount)) {
			keys = append(keys, key)
		}
	}
	return callUntilDecided(r.Cluster, func() func(api.Operations, func(error)) {
		attempt := r.newImportAttempt(keys)
		return func(operations api.Operations, done func(error)) {
			attempt(operations, func(_ api.ImportResult, err error) { done(err) })
		}
	})
}

func (r *namedRace) sendNextRequest(process *partProcess, shards []wire.ShardID) error {
	switch process.step {
	case stepResume:
		return r.sendCommand(wire.ImportResume, shards)
	case stepImport:
		return r.importKeys(process.number, shards)
	default:
		return r.sendCommand(wire.ImportRenew, shards)
	}
}

// stepRandomProcess sends the next request of a running process, or sends it to some shards and kills the process.
func (r *namedRace) stepRandomProcess() {
	r.processes = slices.DeleteFunc(r.processes, func(process *partProcess) bool { return process.step == stepExited })
	if len(r.processes) == 0 {
		return
	}
	process := drawElement(r.Random, r.processes...)
	if simenv.DrawBool(r.Random, 0.12) {
		_ = r.sendNextRequest(process, r.drawShards()) // The response is lost.
		process.step = stepExited
		return
	}
	err := r.sendNextRequest(process, r.listShards())
	if process.step++; err != nil || process.step == stepExited {
		process.step, r.partErrors[process.number] = stepExited, err
	}
}

// restoreKey closes every shard, stores a new value of key and opens them.
func (r *namedRace) restoreKey(key *racedKey, generation wire.Generation) {
	raiseFloors := func(floors wire.MetadataUpdate) {
		for _, shard := range r.listShards() {
			_ = callUntilDecided(r.Cluster, func() func(api.Operations, func(error)) { // Only imports are refused.
				return func(operations api.Operations, done func(error)) { operations.UpdateMetadata(shard, floors, done) }
			})
		}
	}
	raiseFloors(&wire.RestoreStart{Version: r.Genesis.GetGenerationStart(generation), RestoringGeneration: generation})
	retryCall(r.Cluster, func() func(api.Operations, func(api.ImportResult, error)) {
		request := api.ImportRequest{
			ID: r.drawWriteID(), Entries: []api.ImportEntry{{Key: key.Key, Value: []byte("restored")}}, RestoreGeneration: generation, TokenHash: r.Genesis.Tokens[0].Hash,
		}
		return func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) }
	}, false)
	raiseFloors(&wire.RestoreEnd{RestoredGeneration: generation})
	key.hasWriteAttempt, key.hasSavedWrite = true, true
}

// runParts runs until every part has a result, or at random ends earlier. It also advances the remaining processes of
// previous, which may be nil. revert runs at most once, and returns the new value of isReverted.
func (r *namedRace) runParts(previous *namedRace, revertRate float64, revert func() bool) {
	hasRunRevert := false
	for len(r.partErrors) < r.partCount && r.GetFailure() == nil {
		switch key, choice := drawElement(r.Random, r.keys...), r.Random.IntN(200); {
		case !hasRunRevert && simenv.DrawBool(r.Random, revertRate):
			hasRunRevert, r.isReverted = true, revert()
		case choice < 2:
			return
		case choice < 50:
			key.hasWriteAttempt, key.hasSavedWrite = true, r.writeKey(key) || key.hasSavedWrite
		case choice < 80:
			r.processes = append(r.processes, &partProcess{number: 1 + r.Random.IntN(r.partCount)})
		case choice < 100 && previous != nil:
			previous.stepRandomProcess()
		default:
			r.stepRandomProcess()
		}
	}
}

// endImport finishes the import if every part has a result, and otherwise aborts it. It returns whether it is complete.
func (r *namedRace) endImport() (isComplete bool) {
	action := wire.ImportAbort
	if len(r.partErrors) == r.partCount {
		action = wire.ImportFinish
	}
	for _, err := range r.partErrors {
		if err != nil && !r.isReverted {
			r.Fail(fmt.Errorf("a part was refused without a restore: %w", err))
		}
	}
	if simenv.DrawBool(r.Random, 0.5) {
		_ = r.sendCommand(action, r.drawShards()) // The command is killed.
	}
	for range 2 {
		if err := r.sendCommand(action, r.listShards()); (err != nil) != (action == wire.ImportFinish && r.isReverted) {
			r.Fail(fmt.Errorf("action %d has the wrong result for isReverted %t: %w", action, r.isReverted, cmp.Or(err, errors.New("no error"))))
		}
	}
	return action == wire.ImportFinish && !r.isReverted
}

func (r *namedRace) runUntilEnded(previous *namedRace, revertRate float64, revert func() bool) {
	for _, key := range r.keys[:len(r.keys)/2] {
		key.hasWriteAttempt = !r.writeKey(key)
	}
	r.startImport()
	r.runParts(previous, revertRate, revert)
	isComplete := r.endImport()
	for _, key := range r.keys {
		if key.isImportedAtClose = r.readIsImported(key); isComplete && !key.isImportedAtClose && !key.hasWriteAttempt {
			r.Fail(fmt.Errorf("the import finished without storing key %s, which had no later write", key.Key))
		}
	}
	for _, shard := range r.listShards() {
		if r.sendCommand(wire.ImportStart, []wire.ShardID{shard}) == nil {
			r.Fail(fmt.Errorf("a repeated start has reopened the import in shard %d", shard))
		}
	}
}

// checkEndedRaces lets the remaining processes and every delayed request run, and requires that none has stored a key.
func checkEndedRaces(t *testing.T, cluster *Cluster, races []*namedRace) {
	for _, race := range races {
		for len(race.processes) > 0 && cluster.GetFailure() == nil {
			race.stepRandomProcess()
		}
	}
	cluster.RunFor(maxReplayDelay)
	cluster.waitForCalls()
	for _, race := range races {
		for _, key := range race.keys {
			if race.readIsImported(key) && !key.isImportedAtClose {
				cluster.Fail(fmt.Errorf("key %s was imported after the end of its import", key.Key))
			}
		}
	}
	if err := cluster.Check(); err != nil {
		t.Error(err)
	}
}

func TestLaterWritesWinOverNamedImports(t *testing.T) {
	const importCount = 4
	for seed := *firstSeed; seed < *firstSeed+*importSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := drawScenario(seed)
			cluster := NewCluster(drawn.Config)
			cluster.Schedule(drawn.FaultDuration, startFaultInjector(cluster, drawn.Faults).stop)
			var races []*namedRace
			var previous *namedRace
			for len(races) < importCount && cluster.GetFailure() == nil {
				race := newNamedRace(cluster, len(races), drawn.Workload.ValueSizes)
				races = append(races, race)
				race.runUntilEnded(previous, 0.015, func() bool {
					race.restoreKey(drawElement(cluster.Random, race.keys...), wire.Generation(len(races)))
					return true
				})
				previous = race
			}
			cluster.RunFor(max(0, drawn.FaultDuration-cluster.Now()))
			checkEndedRaces(t, cluster, races)
		})
	}
}

// runImportsAcrossReset loses a majority of a data shard during one import, and then runs another.
func runImportsAcrossReset(t *testing.T, drawn scenario) (isReset bool) {
	cluster := NewCluster(drawn.Config)
	run := &seedRun{Cluster: cluster, scenario: drawn, workload: startWorkload(cluster, drawn.Workload), faults: startFaultInjector(cluster, drawn.Faults)}
	operator := run.newOperator()
	first, second := newNamedRace(cluster, 0, drawn.Workload.ValueSizes), newNamedRace(cluster, 1, drawn.Workload.ValueSizes)
	// retryCall needs the faults to end. Each step of the operator resumes them.
	limitFaults := func() { cluster.Schedule(drawn.FaultDuration, func() { run.faults.setSuspended(true) }) }
	limitFaults()
	first.runUntilEnded(nil, 0.15, func() bool {
		operator.loseShard()
		limitFaults()
		return run.faults.counts[keptStateResetCount]+run.faults.counts[emptyStateResetCount] > 0
	})
	second.runUntilEnded(first, 0, nil)
	operator.stopFaults()
	checkEndedRaces(t, cluster, []*namedRace{first, second})
	return first.isReverted
}

func TestLaterWritesWinOverNamedImportsAcrossResets(t *testing.T) {
	var isReset []*bool
	t.Cleanup(func() {
		if len(isReset) > 1 && !slices.ContainsFunc(isReset, func(value *bool) bool { return *value }) && !t.Failed() {
			t.Error("no seed has reset a shard")
		}
	})
	for seed := firstOperatorSeed + *firstSeed; uint64(len(isReset)) < *importSeedCount/2; seed++ {
		if drawn := drawScenario(seed); drawn.Operator.MaxLostNodeCount > 0 {
			result := new(bool)
			isReset = append(isReset, result)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { *result = runImportsAcrossReset(t, drawn) })
			})
		}
	}
}
