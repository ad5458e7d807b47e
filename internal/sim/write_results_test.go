package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestResultOfOldWriteIDLastsFifteenMinutes(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 3, 3
	f := startFixture(t, config)
	var writes []*sim.Write
	for _, age := range []time.Duration{170 * time.Second, 5 * time.Minute, 1130 * time.Second} {
		write := f.NewPut(0, inlineSize)
		write.Request.ID = write.Request.ID.WithTimestamp(write.Request.ID.GetTimestamp().Add(-age))
		writes = append(writes, f.saveVia(0, write))
	}
	overwrite := f.putKeys(1, inlineSize)
	for _, step := range []struct {
		delay    time.Duration
		expected api.Outcome
	}{{15 * time.Minute, api.OutcomeSaved}, {20 * time.Minute, api.OutcomeExpired}} {
		f.RunFor(step.delay)
		for _, write := range writes {
			result, _ := f.Attempt(0, write)
			f.require(result.Outcome == step.expected, "a retry returned %+v, expected %s", result, step.expected)
			f.requireResolution(0, write, step.expected)
		}
	}
	f.requireValues(overwrite)
}

func TestWriteIDFloorCatchesUpAfterOutage(t *testing.T) {
	const resultCount = 60_000
	for _, epoch := range []time.Duration{time.Minute, 10 * time.Second} {
		config := newLargeStateConfig(t, 3, resultCount, 0, func(snapshot *wire.State) {
			snapshot.Metadata.WriteIDTime = snapshot.Metadata.WriteIDTime.Add(-24 * time.Hour)
		})
		config.NodeCount, config.Settings.EpochDuration = 3, epoch
		f := startFixture(t, config)
		f.SetLayoutFrozen(false)
		f.RunFor(2 * time.Minute)
		// The results are spread over 19 minutes.
		count := f.getStatus().ResultCount
		f.require(count < resultCount && count > resultCount*16/19, "with epoch %v, %d of %d results remain after 2 minutes", epoch, count, resultCount)
	}
}

func TestMemoryLimitBoundsWriteResults(t *testing.T) {
	const memoryLimit = 16 << 20
	config := newLargeStateConfig(t, 3, index.ComputeResultLimit(memoryLimit, 1)*11/10, 0)
	config.NodeCount, config.MemoryLimit = 3, memoryLimit
	f := startFixture(t, config)
	_, err := f.Put(0, 0, inlineSize)
	f.require(errors.Is(err, api.ErrShardFull), "a write above the limit returned %v", err)
	f.RunFor(3 * time.Minute)
	f.putKeys(1, inlineSize)
}

// A flush moves the key into a page, so the shard needs a lookup to compare its version.
func TestCopyOfFlushedWriteWithoutID(t *testing.T) {
	config := newConfig()
	config.Tuning.RecentBudget = 1
	f := startFixture(t, config)
	write := f.NewPut(0, 8000)
	write.Request.ID = wire.WriteID{}
	request := f.saveVia(0, write).Request
	sendCopy := func() (result api.WriteResult, err error) {
		f.RunFor(30 * time.Second)
		f.require(f.getStatus().RecentCount == 0, "the key was not flushed: %+v", f.getStatus())
		sim.StartCall(f.Cluster, 1, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
			func(copyResult api.WriteResult, copyErr error) { result, err = copyResult, copyErr })
		f.RunFor(30 * time.Second)
		return result, err
	}
	result, err := sendCopy()
	f.require(err == nil && result == write.Result, "the first copy returned %+v and %v, expected %+v", result, err, write.Result)
	f.requireValues([]*sim.Write{write})
	overwrite := f.putKeys(1, inlineSize)
	result, err = sendCopy()
	f.require(errors.Is(err, api.ErrWriteIDRequired), "the second copy returned %+v and %v", result, err)
	f.requireValues(overwrite)
}

func TestCollidingKeysHaveSeparateWriteIDs(t *testing.T) {
	keys := []string{
		"example.org/key/\x01\x00\x00\x00\x00\x00\x00\x00-paddingexample.org/key/r\x46\x9d\xa8\x3c\xc3n\xbd-padding",
		"example.org/key/\x02\x00\x00\x00\x00\x00\x00\x00-paddingexample.org/key/\x9b\x8d\x5a\x0a\xf9m\xed\xd9-padding",
	}
	f := startFixture(t, newConfig())
	f.require(wire.HashKey(keys[0]) == wire.HashKey(keys[1]), "the keys have different hashes")
	request, versions := f.NewPut(0, inlineSize).Request, map[wire.Version]bool{}
	for _, request.Key = range keys {
		sim.StartCall(f.Cluster, 1, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
			func(result api.WriteResult, _ error) { versions[result.Version] = true })
		f.RunFor(5 * time.Second)
	}
	f.require(len(versions) == 2 && !versions[0], "the writes got the versions %v, expected two", versions)
}

func TestOldWriteIDStaysFailedForFifteenMinutesAfterItsResolution(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 3, 3
	f := startFixture(t, config)
	write := f.NewPut(0, inlineSize)
	write.Request.ID = write.Request.ID.WithTimestamp(write.Request.ID.GetTimestamp().Add(-1130 * time.Second))
	f.requireResolution(0, write, api.OutcomeFailed)
	f.RunFor(15 * time.Minute)
	f.requireResolution(0, write, api.OutcomeFailed)
	result, _ := f.Attempt(0, write)
	f.require(result.Outcome == api.OutcomeFailed, "a delayed attempt returned %+v", result)
}
