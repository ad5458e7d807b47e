package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var dividedSeedCount = flag.Uint64("divided-seeds", 40, "number of seeds of TestLaterWritesWinOverDividedImports")

// partStep is the next request of a partProcess, in the order of internal/cli/bulk.
type partStep int

const (
	stepOpen partStep = iota
	stepReportHead
	stepReportDigest
	stepImport
	stepSuspend
	stepPrepare
	stepComplete
	stepExited
)

// partProcess models one "import --part" command, and its resumptions from a checkpoint.
type partProcess struct {
	command wire.ImportCommand
	step    partStep
	// isLate marks a duplicate that started after every part was prepared, and so may be the first part of the next import.
	isLate bool
}

// dividedRace is one divided import, whose parts fail and are repeated, resumed and duplicated beside writes and restores.
type dividedRace struct {
	importRace
	t         *testing.T
	parts     wire.ImportParts
	processes []*partProcess
	// isPartFinal is set, by part number, after a success or a permanent refusal.
	isPartFinal    map[uint16]bool
	hasSentPrepare map[uint16]bool
	// reimportID is the --reimport flag of every process.
	reimportID uint64
	// mayStayPrepared is set if this import may not end.
	mayStayPrepared        bool
	hasStarted, isRestored bool
	// mayHaveEarlierStart is set by a late duplicate of the previous import, or once a part has accepted the start of a killed one.
	mayHaveEarlierStart bool
}

func (r *dividedRace) listShards() (shards []wire.ShardID) {
	for shard := range r.Config.ShardCount {
		shards = append(shards, wire.ShardID(shard+1))
	}
	return shards
}

// callUntilDecided repeats and duplicates a request until it succeeds or is refused, and returns the refusal.
func callUntilDecided(c *Cluster, newAttempt func() func(api.Operations, func(error))) error {
	refusals := []error{api.ErrImportRefused, api.ErrImportPrepared, api.ErrImportUnconfirmed, api.ErrImportPartUndecided}
	return retryCall(c, func() func(api.Operations, func(error, error)) {
		attempt := newAttempt()
		return func(operations api.Operations, done func(refusal, err error)) {
			attempt(operations, func(err error) {
				if slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
					done(err, nil)
				} else {
					done(nil, err)
				}
			})
		}
	}, true)
}

func (r *dividedRace) sendCommand(process *partProcess, action wire.ImportAction, shards []wire.ShardID) error {
	request := api.ImportRunRequest{Shards: shards, Command: process.command, TokenHash: r.Genesis.Tokens[0].Hash}
	if request.Command.Action = action; action == wire.ImportComplete {
		request.Command.EarlierInput = wire.EarlierInputSame
	}
	err := callUntilDecided(r.Cluster, func() func(api.Operations, func(error)) {
		return func(operations api.Operations, done func(error)) {
			operations.UpdateImportRun(request, func(_ api.ImportRunResult, err error) {
				if errors.Is(err, api.ErrWriteIDExpired) {
					err = api.ErrImportEnded
				}
				done(err)
			})
		}
	})
	// A part also takes the start of a killed one from before an earlier restore.
	r.isRestored = r.isRestored || errors.Is(err, api.ErrImportOutdated)
	r.t.Logf("%v %s: process %d, part %d, step %d, action %d, fence %d, shards %v, reimport %d: %.40v", r.Now(), r.keys[0].Key,
		slices.Index(r.processes, process), process.command.PartNumber, process.step, action, process.command.Run.Fence, shards, r.reimportID, err)
	return err
}

func (r *dividedRace) importKeys(process *partProcess, shards []wire.ShardID) error {
	var keys []*racedKey
	for index, key := range r.keys {
		if index%int(r.parts.Count)+1 == int(process.command.PartNumber) && slices.Contains(shards, wire.GetShard(key.Key, r.Config.ShardCount)) {
			keys = append(keys, key)
		}
	}
	r.run = process.command.Run
	return callUntilDecided(r.Cluster, func() func(api.Operations, func(error)) {
		attempt := r.newImportAttempt(keys)
		return func(operations api.Operations, done func(error)) {
			attempt(operations, func(_ api.ImportResult, err error) { done(err) })
		}
	})
}

func (r *dividedRace) sendNextRequest(process *partProcess, shards []wire.ShardID) error {
	switch process.step {
	case stepReportHead:
		process.command.HeadDigest = r.parts.InputDigest
	case stepReportDigest:
		process.command.Parts = r.parts
	case stepImport:
		return r.importKeys(process, shards)
	case stepSuspend:
		return r.sendCommand(process, wire.ImportSuspend, shards)
	case stepPrepare:
		r.hasSentPrepare[process.command.PartNumber] = true
		return r.sendCommand(process, wire.ImportPrepare, shards)
	case stepComplete:
		return r.sendCommand(process, wire.ImportComplete, shards)
	default:
	}
	return r.sendCommand(process, wire.ImportOpen, shards)
}

// failProcess sends the requests of bulk.Run.Finish without a checkpoint. refusal is nil after a signal.
func (r *dividedRace) failProcess(process *partProcess, refusal error) {
	action := wire.ImportAbort
	if process.step != stepOpen && !errors.Is(refusal, api.ErrImportPrepared) {
		_ = r.sendCommand(process, wire.ImportSuspend, r.listShards()) // The process exits in any case.
		if process.command.Parts.InputDigest == 0 {
			action = wire.ImportAbandon
		}
	}
	_ = r.sendCommand(process, action, r.listShards())
	process.step = stepExited
}

func (process *partProcess) resumeRun() {
	process.command.Run.Fence++
	process.step = min(process.step, stepReportDigest)
}

func (r *dividedRace) advanceProcess(process *partProcess) {
	switch err := r.sendNextRequest(process, r.listShards()); {
	case err == nil:
		r.hasStarted = true
		if process.step++; process.step == stepComplete {
			r.isPartFinal[process.command.PartNumber] = true
		}
	case process.step == stepComplete:
		process.step, r.mayStayPrepared = stepExited, true
	case errors.Is(err, api.ErrImportPrepared):
		process.command.Parts.InputDigest, r.isPartFinal[process.command.PartNumber], r.mayStayPrepared = 0, true, true
		r.failProcess(process, err)
	case process.step == stepPrepare && !errors.Is(err, api.ErrImportRefused):
		if simenv.DrawBool(r.Random, 0.5) {
			process.command.EarlierInput, r.mayHaveEarlierStart = wire.EarlierInputSame, true
		}
		process.resumeRun()
	default:
		if r.failProcess(process, err); r.isRestored {
			r.isPartFinal[process.command.PartNumber] = true
		}
	}
}

// interruptProcess sends the next request to some shards, and then resumes, terminates or kills process.
func (r *dividedRace) interruptProcess(process *partProcess) {
	if shardCount := r.Random.IntN(r.Config.ShardCount + 1); shardCount > 0 {
		_ = r.sendNextRequest(process, r.listShards()[:shardCount]) // The response is lost.
	}
	switch outcome := r.Random.IntN(3); {
	case process.step == stepComplete:
		process.step, r.mayStayPrepared = stepExited, true
	case outcome == 0 && process.step != stepOpen:
		process.resumeRun()
	case outcome == 1:
		r.failProcess(process, nil)
	default:
		process.step = stepExited
	}
}

// startProcess starts a part, its repetition or a duplicate. After a restore, a repetition may be a new import.
func (r *dividedRace) startProcess(number uint16) {
	hasProcess, isRunning := false, false
	for _, process := range r.processes {
		if process.command.PartNumber == number {
			hasProcess, isRunning = true, isRunning || process.step != stepExited
		}
	}
	switch {
	case r.isRestored && hasProcess:
		r.isPartFinal[number] = r.isPartFinal[number] || !isRunning
	case !r.isPartFinal[number] && (!isRunning || simenv.DrawBool(r.Random, 0.2)):
		process := &partProcess{isLate: len(r.hasSentPrepare) == int(r.parts.Count), command: wire.ImportCommand{
			Run: wire.ImportRunID{ID: r.drawWriteID()}, Parts: wire.ImportParts{Count: r.parts.Count}, PartNumber: number, ResendsEntries: true, ReimportID: r.reimportID,
		}}
		r.processes = append(r.processes, process)
		r.stepProcess(process)
	}
}

func (r *dividedRace) stepProcess(process *partProcess) {
	switch {
	case process.isLate && process.step == stepImport && r.isOver():
		// It may have joined the next import, which has other keys.
		process.step = stepExited
	case simenv.DrawBool(r.Random, 0.12):
		r.interruptProcess(process)
	default:
		r.advanceProcess(process)
	}
}

func (r *dividedRace) stepRandomProcess() (isRunning bool) {
	running := slices.DeleteFunc(slices.Clone(r.processes), func(process *partProcess) bool { return process.step == stepExited })
	if len(running) > 0 {
		r.stepProcess(drawElement(r.Random, running...))
	}
	return len(running) > 0
}

// restoreKey closes every shard, stores key and opens them.
func (r *dividedRace) restoreKey(key *racedKey, generation wire.Generation) {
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
	r.isRestored, key.hasWriteAttempt, key.hasSavedWrite = true, true, true
	r.t.Logf("%v: restored %s", r.Now(), key.Key)
}

// isOver ignores the duplicates that have not succeeded, which may outlive the import.
func (r *dividedRace) isOver() bool {
	for number := range r.parts.Count {
		if !r.isPartFinal[number+1] {
			return false
		}
	}
	return !slices.ContainsFunc(r.processes, func(process *partProcess) bool { return process.step == stepComplete })
}

// requestReimportID starts a part without --reimport. If it is refused, every later process has the reported ID.
func (r *dividedRace) requestReimportID() {
	process := &partProcess{step: stepReportDigest, command: wire.ImportCommand{
		Run: wire.ImportRunID{ID: r.drawWriteID()}, PartNumber: 1, HeadDigest: r.parts.InputDigest, ResendsEntries: true,
	}}
	process.command.Parts.Count = r.parts.Count
	_ = r.sendCommand(process, wire.ImportOpen, r.listShards()) // The next request gets the same refusal.
	if refusal, isRefused := errors.AsType[api.PreparedImportError](r.sendNextRequest(process, r.listShards())); isRefused {
		r.reimportID, process.command.Parts.InputDigest = refusal.ImportID, 0
		r.failProcess(process, refusal)
	} else {
		r.processes = append(r.processes, process)
	}
}

// runUntilOver also advances the remaining processes of previous, which may be nil.
func (r *dividedRace) runUntilOver(previous *dividedRace, generation wire.Generation) {
	for _, key := range r.keys[:len(r.keys)/2] {
		key.hasWriteAttempt = !r.writeKey(key)
	}
	if previous != nil && previous.mayStayPrepared {
		r.requestReimportID()
	}
	for !r.isOver() && r.GetFailure() == nil {
		switch key, choice := drawElement(r.Random, r.keys...), r.Random.IntN(200); {
		case choice == 0 && r.hasStarted && !r.isRestored:
			r.restoreKey(key, generation)
		case choice < 40 && r.hasStarted:
			key.hasWriteAttempt, key.hasSavedWrite = true, r.writeKey(key) || key.hasSavedWrite
			r.t.Logf("%v: wrote %s in shard %d", r.Now(), key.Key, wire.GetShard(key.Key, r.Config.ShardCount))
		case choice < 80:
			r.startProcess(uint16(r.Random.IntN(int(r.parts.Count)) + 1))
		case choice < 100 && previous != nil:
			previous.stepRandomProcess()
		default:
			r.stepRandomProcess()
		}
	}
	for _, key := range r.keys {
		if !r.readIsImported(key) && !key.hasWriteAttempt && !r.isRestored && !r.mayHaveEarlierStart {
			r.Fail(fmt.Errorf("all parts succeeded without storing key %s, which had no later write", key.Key))
		}
	}
}

// Consecutive imports have one input digest, so a record that outlasts its import affects the next.
func TestLaterWritesWinOverDividedImports(t *testing.T) {
	const importCount, keyCount = 4, 24
	for seed := *firstSeed; seed < *firstSeed+*dividedSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := drawScenario(seed)
			cluster := NewCluster(drawn.Config)
			cluster.Schedule(drawn.FaultDuration, startFaultInjector(cluster, drawn.Faults).stop)
			parts := wire.ImportParts{Count: drawElement[uint16](cluster.Random, 2, 3), InputDigest: 1}
			var races []*dividedRace
			var previous *dividedRace
			for len(races) < importCount && cluster.GetFailure() == nil {
				race := &dividedRace{importRace: importRace{Cluster: cluster}, t: t, parts: parts, isPartFinal: map[uint16]bool{}, hasSentPrepare: map[uint16]bool{}}
				if previous != nil {
					race.mayHaveEarlierStart = slices.ContainsFunc(previous.processes, func(process *partProcess) bool { return process.isLate && process.step != stepExited })
				}
				for index := range keyCount {
					value := bytes.Repeat([]byte("i"), drawElement(cluster.Random, drawn.Workload.ValueSizes...))
					race.keys = append(race.keys, &racedKey{ImportEntry: api.ImportEntry{Key: fmt.Sprintf("%d/%02d", len(races), index), Value: value}})
				}
				races = append(races, race)
				if race.runUntilOver(previous, wire.Generation(len(races))); race.isRestored {
					parts.InputDigest++
				}
				previous = race
			}
			cluster.RunFor(max(maxRaceDelay, drawn.FaultDuration-cluster.Now()))
			cluster.waitForCalls()
			for _, race := range races {
				for _, key := range race.keys {
					race.readIsImported(key)
				}
			}
			if err := cluster.Check(); err != nil {
				t.Error(err)
			}
		})
	}
}
