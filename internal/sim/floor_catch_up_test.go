package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// smallMemoryLimit gives a shard a limit of 65,536 results.
const smallMemoryLimit = 65_536*index.ResultMemorySize*8/3 + 1

// startShiftedFixture returns 3 nodes whose data shard has 30,000 results, with the timestamps that getTimestamp returns.
func startShiftedFixture(t *testing.T, memoryLimit int64, floorLag time.Duration, getTimestamp func(wire.WriteID) wire.Timestamp) *fixture {
	return startFixture(t, newShiftedConfig(t, memoryLimit, floorLag, getTimestamp))
}

// startJumpedFixture returns a cluster of the newest format, whose results are offset from the present and nearly fill half of the limit.
func startJumpedFixture(t *testing.T, offset time.Duration) *fixture {
	config := newShiftedConfig(t, smallMemoryLimit, 0, func(id wire.WriteID) wire.Timestamp { return id.GetIntervalEnd().Add(offset) })
	config.Settings.Format = wire.FormatVersion
	return startFixture(t, config)
}

func newShiftedConfig(t *testing.T, memoryLimit int64, floorLag time.Duration, getTimestamp func(wire.WriteID) wire.Timestamp) sim.Config {
	config := newLargeStateConfig(t, 3, 30_000, 0, func(snapshot *wire.State) {
		snapshot.Metadata.WriteIDTime = snapshot.Metadata.WriteIDTime.Add(-floorLag)
		for index, result := range snapshot.Results {
			snapshot.Results[index].ID = result.ID.WithTimestamp(getTimestamp(result.ID))
		}
		slices.SortFunc(snapshot.Results, func(first, second wire.WriteRecord) int { return slices.Compare(first.ID[:], second.ID[:]) })
	})
	config.NodeCount, config.MemoryLimit = 3, memoryLimit
	return config
}

func (f *fixture) stepEveryClock(step time.Duration, restartsNodes bool) {
	if restartsNodes {
		f.Crash(f.ListNodes()...)
		defer f.Restart(f.ListNodes()...)
	}
	for _, node := range f.ListNodes() {
		f.StepClock(node, step)
	}
}

// The results stand for the writes that the shard takes while the clocks are ahead.
func TestWritesDuringAClockJumpKeepTheFloorInThePast(t *testing.T) {
	const jump = 24 * time.Hour
	for name, test := range map[string]struct{ isDerived, restartsNodes bool }{
		"writes without an ID":            {isDerived: true},
		"nodes start with the wrong time": {isDerived: true, restartsNodes: true},
		"clients have the wrong time too": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startShiftedFixture(t, 0, 0, func(id wire.WriteID) wire.Timestamp {
				if test.isDerived {
					return id.GetIntervalEnd().Add(jump)
				}
				return id.GetTimestamp().Add(jump)
			})
			write := f.saveVia(0, f.NewPut(0, inlineSize))
			f.stepEveryClock(jump, test.restartsNodes)
			f.RunFor(time.Minute)
			f.stepEveryClock(-jump, false)
			f.RunFor(15 * time.Second)
			f.requireResolution(0, write, api.OutcomeSaved)
			f.saveVia(0, f.NewPut(1, inlineSize))
		})
	}
}

func TestFloorCatchesUpBeforeWritesWithoutAnIDFillTheShard(t *testing.T) {
	f := startShiftedFixture(t, smallMemoryLimit, 24*time.Hour, func(id wire.WriteID) wire.Timestamp { return id.GetIntervalEnd().Add(-time.Hour) })
	f.startAttempt(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Minute)
	count := f.getStatus().ResultCount
	f.require(count < 27_000, "%d of 30,000 results remain, all of them over an hour old", count)
}

func TestResultOfAnIDFromBeforeAnOutageLastsFifteenMinutes(t *testing.T) {
	t.Parallel()
	const outage = time.Hour
	for _, expected := range []api.Outcome{api.OutcomeSaved, api.OutcomeFailed} {
		f := startShiftedFixture(t, 0, 0, func(id wire.WriteID) wire.Timestamp { return id.GetTimestamp().Add(outage) })
		write := f.NewPut(0, inlineSize)
		f.stepEveryClock(outage, false)
		f.RunFor(10 * time.Second)
		if expected == api.OutcomeSaved {
			f.saveVia(0, write)
		}
		f.requireResolution(0, write, expected)
		// The floor starts to catch up only now, when no process has observed the step.
		f.stepEveryClock(0, true)
		f.RunFor(15 * time.Minute)
		f.requireResolution(0, write, expected)
		f.RunFor(2 * time.Minute)
		f.requireResolution(0, write, api.OutcomeExpired)
	}
}

func TestWritesResumeAfterAClockJumpThatFilledAShard(t *testing.T) {
	const jump = 24 * time.Hour
	f := startJumpedFixture(t, jump)
	f.stepEveryClock(jump, false)
	f.RunFor(10 * time.Second)
	_, err := f.sendWithoutID(0)
	f.require(err == nil, "a write during the jump returned %v", err)
	f.RunFor(time.Minute)
	f.stepEveryClock(-jump, false)
	f.RunFor(time.Minute)
	f.require(f.getStatus().ExpiresCurrentIDs, "the status does not report the floor in the future")
	f.RunFor(index.DefaultResultRetention)
	f.saveVia(0, f.NewPut(1, inlineSize))
	f.saveVia(0, f.NewPut(2, objectSize))
	f.require(!f.getStatus().ExpiresCurrentIDs && f.getStatus().ResultCount == 2, "the status is %+v", f.getStatus())
	f.RunFor(index.DefaultResultRetention)
	_, err = f.sendWithoutID(0)
	f.require(err == nil, "after the retention, a write without an ID returned %v", err)
}

// A write of a correct clock keeps the floor from following the jump.
func TestResultsOfAClockJumpLeaveTheShard(t *testing.T) {
	const jump = 24 * time.Hour
	f := startJumpedFixture(t, jump)
	f.stepEveryClock(jump, false)
	f.RunFor(6 * time.Second)
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Minute)
	f.stepEveryClock(-jump, false)
	f.RunFor(15 * time.Minute)
	write := f.saveVia(0, f.NewPut(1, inlineSize))
	f.require(f.getStatus().ResultCount > 30_000, "only %d results remain before the end of their retention", f.getStatus().ResultCount)
	f.RunFor(5 * time.Minute)
	f.require(f.getStatus().ResultCount <= 2, "%d results remain, expected at most 2", f.getStatus().ResultCount)
	f.requireResolution(0, write, api.OutcomeSaved)
	_, err := f.sendWithoutID(0)
	f.require(err == nil, "a write without an ID returned %v", err)
}

func TestResultsOfAShortClockJumpLeaveTheShard(t *testing.T) {
	const jump = 2 * time.Hour
	f := startJumpedFixture(t, jump)
	f.stepEveryClock(jump, false)
	f.RunFor(6 * time.Second)
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Minute)
	f.stepEveryClock(-jump, false)
	f.RunFor(21 * time.Minute)
	var violation error
	if resultCount := f.getStatus().ResultCount; resultCount > 2 {
		violation = fmt.Errorf("%d results remain 21 minutes after the correction", resultCount)
	}
	knownbug.ExpectFailure(t, "bug-clock-jump-with-derived-ids", violation)
}

// The clocks step back into an hour in which the shard had no write.
func TestBriefBackwardStepEvictsNoResult(t *testing.T) {
	const step = 90 * time.Minute
	f := startSpanningFixture(t, 3)
	f.RunFor(2 * step)
	first := f.newPutWithoutID(0)
	f.require(f.sendUnrecordedWrite(0, first) == nil, "the first write failed")
	second := f.NewPut(0, inlineSize)
	f.require(f.sendUnrecordedWrite(0, second) == nil, "the second write failed")
	f.stepEveryClock(-step, false)
	f.RunFor(10 * time.Minute)
	f.stepEveryClock(step, false)
	f.RunFor(time.Minute)
	err := f.sendUnrecordedWrite(0, first)
	f.require(errors.Is(err, api.ErrWriteIDRequired), "a copy of the first write returned %v", err)
	err = f.sendUnrecordedWrite(0, second)
	f.require(err == nil, "the repetition of the second write returned %v", err)
}

// The writer's clock jumps too, and the shard evicts its result before the clocks are corrected.
func TestWriteOfAClockJumpStaysExpiredWhenItsTimeComes(t *testing.T) {
	const jump = 24 * time.Hour
	f := startJumpedFixture(t, jump)
	f.stepEveryClock(jump, false)
	f.RunFor(10 * time.Second)
	write := f.NewPut(0, inlineSize)
	write.Request.ID = write.Request.ID.WithTimestamp(wire.NewTimestamp(f.GetWallTime().Add(jump)))
	f.saveVia(0, write)
	f.RunFor(time.Hour)
	f.stepEveryClock(-jump, false)
	f.RunFor(index.DefaultResultRetention + time.Minute)
	later := f.saveVia(0, f.NewPut(0, inlineSize))

	// This step stands for the time that passes until the ID is current.
	step := write.Request.ID.GetTimestamp().ToTime().Sub(f.GetWallTime()) - time.Minute
	f.stepEveryClock(step, true)
	f.RunFor(30 * time.Second)
	err := f.sendUnrecordedWrite(0, write)
	f.require(errors.Is(err, api.ErrWriteIDExpired), "a copy of the write returned %v", err)
	f.requireValue(0, 0, later)
	f.require(f.sendUnrecordedWrite(0, f.newPutWithoutID(1)) == nil, "a write without an ID failed")
	current := f.NewPut(2, inlineSize)
	current.Request.ID = current.Request.ID.WithTimestamp(wire.NewTimestamp(f.GetWallTime().Add(step)))
	err = f.sendUnrecordedWrite(0, current)
	f.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-clock-jump-with-derived-ids", err)
}
