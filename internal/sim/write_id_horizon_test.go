package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// newPutWithoutID returns a write that a shard accepts at once after a waiver of the system shard.
func (f *fixture) newPutWithoutID(key history.KeyIndex) *sim.Write {
	write := f.NewPut(key, inlineSize)
	write.Request.ID = wire.WriteID{}
	return write
}

func (f *fixture) sendUnrecordedWrite(via wire.NodeID, write *sim.Write) error {
	_, err := callNode(f, via, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Write(write.Request, done)
	})
	return err
}

// The waiver also loses the record of the lead. Each copy is the first that the new generation receives.
func TestWaiverExpiresTheWriteIDOfAFastClock(t *testing.T) {
	const lead = wire.MaxWriteIDLead - time.Second
	for _, delay := range []time.Duration{0, lead - time.Minute, lead, 2 * lead} {
		f := startSpanningFixture(t, 3)
		var cancelled, saved *sim.Write
		var runID wire.WriteID
		f.loseWrites(func() {
			cancelled, saved = f.NewPut(1, inlineSize), f.NewPut(2, inlineSize)
			timestamp := wire.NewTimestamp(f.GetWallTime().Add(lead))
			cancelled.Request.ID, saved.Request.ID = cancelled.Request.ID.WithTimestamp(timestamp), saved.Request.ID.WithTimestamp(timestamp)
			runID = f.NewPut(3, inlineSize).Request.ID.WithTimestamp(timestamp)
			result, err := f.Resolve(1, cancelled)
			f.require(err == nil && result.Outcome == api.OutcomeFailed, "Resolve returned %+v and %v", result, err)
			f.saveVia(1, saved)
			f.require(f.sendImportAction(1, runID, wire.ImportStart) == nil, "the import did not start")
		})
		f.RunFor(delay)
		result, err := callNode(f, 0, func(operations api.Operations, done func(api.WriteResult, error)) {
			operations.Resolve(api.ResolveRequest{ID: saved.Request.ID, Key: saved.Request.Key, TokenHash: saved.Request.TokenHash}, done)
		})
		f.require(err == nil && result.Outcome == api.OutcomeExpired, "after %v, Resolve returned %+v and %v", delay, result, err)
		for _, err := range []error{f.sendImportAction(0, runID, wire.ImportStart), f.sendUnrecordedWrite(0, cancelled), f.sendUnrecordedWrite(0, saved)} {
			f.require(errors.Is(err, api.ErrWriteIDExpired), "after %v, a copy returned %v", delay, err)
		}
		f.DiscardHistory()
	}
}

func TestWritesResumeAtTheReportedHorizon(t *testing.T) {
	f := startSpanningFixture(t, 3)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	f.loseWrites(func() {})
	_, err := f.Get(0, 0)
	f.require(err == nil, "Get of version %d: %v", write.Result.Version, err)
	refusal, isRefused := errors.AsType[*api.HorizonError](f.sendUnrecordedWrite(0, f.NewPut(1, inlineSize)))
	f.require(isRefused, "a new ID got no HorizonError")
	estimate, delay := f.GetNode(0).GetNodeStatus().WriteIDHorizon, refusal.Horizon.ToTime().Sub(f.GetWallTime())
	f.require(delay <= wire.MaxWriteIDLead && estimate >= refusal.Horizon, "the horizon is in %v at %d, and the estimate is %d", delay, refusal.Horizon, estimate)
	f.RunFor(delay)
	f.DiscardHistory()
	f.saveVia(0, f.NewPut(1, inlineSize))
}

func TestRepeatedPutIsSavedAtOnceAfterAWaiver(t *testing.T) {
	f := startSpanningFixture(t, 3)
	first := f.newPutWithoutID(0)
	f.require(f.sendUnrecordedWrite(0, first) == nil && f.sendUnrecordedWrite(0, f.newPutWithoutID(0)) == nil, "a write failed")
	f.RunFor(time.Second)
	f.loseWrites(func() {})
	var violation error
	if errWithoutID := f.sendUnrecordedWrite(0, first); errors.Is(errWithoutID, api.ErrWriteIDRequired) {
		first.Request.ID = f.NewPut(0, inlineSize).Request.ID
		violation = f.sendUnrecordedWrite(0, first)
		f.require(violation == nil || errors.Is(violation, api.ErrWriteIDExpired), "the write with a new ID returned %v", violation)
	} else {
		f.require(errWithoutID == nil, "the write without an ID returned %v", errWithoutID)
	}
	f.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-waiver-stops-clients-writes", violation)
}

func TestSalvageAfterAWaiverCoversTheLostWriteIDs(t *testing.T) {
	f := startSpanningFixture(t, 3)
	var lostTime wire.Timestamp
	f.loseWrites(func() {
		cancelled := f.NewPut(1, inlineSize)
		lostTime = wire.NewTimestamp(f.GetWallTime().Add(wire.MaxWriteIDLead - time.Second))
		cancelled.Request.ID = cancelled.Request.ID.WithTimestamp(lostTime)
		result, err := f.Resolve(1, cancelled)
		f.require(err == nil && result.Outcome == api.OutcomeFailed, "Resolve returned %+v and %v", result, err)
	})
	page, err := callNode(f, 0, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
		operations.ScanSurvivors(api.SurvivorScanRequest{ScanID: 1, Shard: dataShard, LostNodes: []wire.NodeID{2}}, done)
	})
	f.require(err == nil && page.NewestWriteTime >= lostTime, "the scan returned the newest write time %d and %v, expected at least %d", page.NewestWriteTime, err, lostTime)
}

func TestResetAfterAWaiverOfTheSystemShardOutlastsEveryLead(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	s.via = others[0]
	emptied := s.GetNode(s.via).GetNodeStatus().Directory[wire.SystemShard].Members[:3]
	s.ExceedFaultBound()
	s.Crash(emptied...)
	lastID := s.newLeadingID(wire.MaxWriteIDLead)
	s.restartWithEmptyDisks(emptied...)
	s.RunFor(recoveryTimeout)
	s.waiveNodes(s.via, s.Genesis.Tokens[0].Hash, emptied...)
	// The data shard has lost no result.
	s.saveValue("key", []byte("saved"))
	s.loseAndOpenShard()
	_, err := s.write(api.WriteRequest{ID: lastID, Key: "key", IsDelete: true, TokenHash: s.Genesis.Tokens[0].Hash})
	s.require(errors.Is(err, api.ErrWriteIDExpired), "an ID that the lost catalog may have permitted returned %v", err)
	s.saveValue("key", []byte("later"))
}
