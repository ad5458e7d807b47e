package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// From firstRepetitionSeed to firstLargeBudgetSeed, clients repeat writes without IDs, some through nodes that are short of
// space, while proposals arrive late and more than once. One version of a key then has several records and objects.
const firstRepetitionSeed = 500_000_000_000

// These keys of Report.FaultCounts count what those seeds add.
const (
	repeatedWriteCount = "repeated_write"
	lowDiskCount       = "low_disk"
	delayedSwapCount   = "delayed_swap"
	lateDuplicateCount = "late_duplicate"
)

func isRepetitionSeed(seed uint64) bool {
	return seed >= firstRepetitionSeed && seed < firstLargeBudgetSeed
}

// addRepetitions selects the settings under which a wrong deletion is neither delayed nor hidden.
func (s *scenario) addRepetitions(random *rand.Rand) {
	tuning := &s.Config.Tuning
	tuning.InlineValueSize, tuning.ResultRetention, tuning.SkipsValueRetention = index.DefaultInlineValueSize, 0, true
	tuning.RecentBudget, tuning.DeletionDelay = drawElement(random, 32, 256), time.Millisecond
	tuning.PageSize = drawElement(random, 256, 512)
	s.Config.Programs, s.Config.Settings.Format = nil, drawElement[wire.Format](random, PreviousFormat, wire.FormatVersion)
	s.Faults.MeanInterval *= 3
	s.FaultDuration = 20 * time.Second
}

// repetitionRun has its own workload, because the history cannot describe a write that may be a copy of another.
type repetitionRun struct {
	*seedRun
	random *rand.Rand
	// values has the values of each key in the order of their first requests. isSaved is also indexed by key.
	values  [][][]byte
	isSaved []bool
	// swapDelays has the time until which the network holds each swap, by its nonce.
	swapDelays map[uint64]time.Duration
}

func (r *seedRun) listRepetitionPhases() []func() {
	random := simenv.NewRandom(r.Config.Seed, repetitionStream)
	keyCount := drawElement(random, 12, 40, 100)
	run := &repetitionRun{seedRun: r, random: random, values: make([][][]byte, keyCount), isSaved: make([]bool, keyCount), swapDelays: map[uint64]time.Duration{}}
	return []func(){run.runFaultPhase, run.waitForCalls, run.readSavedKeys}
}

func (r *repetitionRun) runFaultPhase() {
	r.workload.isStopped, r.Network.Filter = true, r.filterMessage
	var startAction func()
	startAction = func() {
		r.faults.schedule(drawInterval(r.random, 25*time.Millisecond), startAction)
		if simenv.DrawBool(r.random, 0.1) {
			r.lowerFreeSpace()
		} else {
			r.startWrite(r.random.IntN(len(r.values)))
		}
	}
	startAction()
	r.RunFor(r.scenario.FaultDuration)
	r.faults.stop()
}

func (r *repetitionRun) lowerFreeSpace() {
	r.faults.counts[lowDiskCount]++
	disk := r.GetMachine(r.drawRunningNode(r.random)).Disk
	disk.SpaceLevel = env.SpaceLow
	r.Schedule(simenv.DrawDuration(r.random, 0, time.Second), func() { disk.SpaceLevel = env.SpaceSufficient })
}

func getRepeatedKeyName(key int) string { return fmt.Sprint("repeated-", key) }

func (r *repetitionRun) startWrite(key int) {
	if len(r.values[key]) == 0 || simenv.DrawBool(r.random, 0.2) {
		r.values[key] = append(r.values[key], fmt.Appendf(nil, "%0*d", drawElement(r.random, 20, 20, 20, 20, 20, 20, 200, 600), len(r.values[key])))
	} else {
		r.faults.counts[repeatedWriteCount]++
	}
	request := api.WriteRequest{Key: getRepeatedKeyName(key), Value: r.values[key][len(r.values[key])-1], TokenHash: r.Genesis.Tokens[0].Hash}
	StartCall(r.Cluster, r.drawRunningNode(r.random), func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
		func(_ api.WriteResult, err error) {
			if err == nil {
				r.log.completedCount++
				r.isSaved[key] = true
			}
		})
}

// filterMessage delays some swaps, and repeats some proposals later.
func (r *repetitionRun) filterMessage(message simenv.Message) simenv.Verdict {
	envelope, _ := wire.DecodeMessage(message.Payload)
	proposal, isProposal := envelope.Body.(*wire.ProposeRequest)
	if !isProposal || proposal.Group.Shard == wire.SystemShard {
		return r.faults.filterMessage(message)
	}
	duplicateCount := drawElement(r.random, 0, 0, 0, 1)
	if write, isWrite := proposal.Command.Body.(*wire.Write); isWrite && write.Record.Value != nil {
		// Each of these makes the leader decide whether to delete the value.
		duplicateCount = 6
	}
	for range duplicateCount {
		r.faults.counts[lateDuplicateCount]++
		r.scheduleDuplicate(message.From, envelope, r.drawDelay())
	}
	if _, isSwap := proposal.Command.Body.(*wire.Swap); isSwap {
		nonce := proposal.Command.Nonce
		if _, exists := r.swapDelays[nonce]; !exists {
			r.faults.counts[delayedSwapCount]++
			r.swapDelays[nonce] = r.Now() + r.drawDelay()
			r.scheduleDuplicate(message.From, envelope, r.swapDelays[nonce]-r.Now())
		}
		if r.Now() < r.swapDelays[nonce] {
			return simenv.Drop
		}
	}
	return r.faults.filterMessage(message)
}

func (r *repetitionRun) drawDelay() time.Duration {
	return simenv.DrawDuration(r.random, 0, drawElement(r.random, 200*time.Millisecond, time.Second, 3*time.Second, 6*time.Second))
}

// scheduleDuplicate passes a proposal to the leader at that time. A new nonce makes it append the command, as a new leader would.
func (r *repetitionRun) scheduleDuplicate(from wire.NodeID, envelope wire.Envelope, delay time.Duration) {
	r.faults.schedule(delay, func() {
		duplicate := *envelope.Body.(*wire.ProposeRequest)
		progress := r.GetShardProgress(duplicate.Group.Shard)
		duplicate.Group.Epoch, duplicate.Command.Nonce = progress.LeaderEpoch, r.random.Uint64()|1
		envelope.Body = &duplicate
		r.GetMachine(progress.Leader).Submit(func() { r.GetNode(progress.Leader).HandleMessage(from, wire.EncodeMessage(envelope)) })
	})
}

// readSavedKeys requires one of its values for each key with a saved write. Any earlier one may have committed late.
func (r *repetitionRun) readSavedKeys() {
	deadline := r.Now() + progressTimeout
	for key, values := range r.values {
		if !r.isSaved[key] {
			continue
		}
		request := api.ReadRequest{Key: getRepeatedKeyName(key)}
		r.retryUntil(deadline, "no read of "+request.Key+" succeeded", func(via wire.NodeID) error {
			result, err := await(r.Cluster, func(done func(api.ReadResult, error)) {
				StartCall(r.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) { operations.Read(request, done) }, done)
			})
			if err == nil && !slices.ContainsFunc(values, func(value []byte) bool { return bytes.Equal(value, result.Value) }) {
				r.Fail(fmt.Errorf("%s has the value %q at version %d, which no write had", request.Key, result.Value, result.Version))
			}
			return err
		})
	}
}
