package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newDerivedWrite(nonce byte, sentAt time.Duration, value string, condition wire.Condition) *wire.Write {
	write := &wire.Write{Record: wire.Record{Key: "a", Inline: []byte(value), IsTombstone: value == "-"}, Condition: condition, PageSeed: wire.Seed{1}}
	write.Fingerprint = uint64(nonce)
	write.ID = wire.DeriveWriteID(wire.WriteID{15: nonce}.WithTimestamp(wire.Timestamp(0).Add(sentAt)), "a", wire.ComputeFingerprint(wire.Digest{value[0]}, condition))
	return write
}

func TestIdenticalRequestsWithoutID(t *testing.T) {
	type step struct {
		// A value of "-" is a delete.
		value    string
		ifAbsent bool
		status   wire.Status
		version  wire.Version
	}
	const required, failed = wire.StatusIDRequired, wire.StatusPreconditionFailed
	for name, steps := range map[string][]step{
		"unchanged key": {{value: "x", version: 2}, {value: "x", version: 2}, {value: "-", version: 3}, {value: "-", version: 3}},
		"changed key":   {{value: "x", version: 2}, {value: "-", version: 3}, {value: "x", status: required}, {value: "y", version: 4}, {value: "-", status: required}},
		"saved condition": {
			{value: "x", ifAbsent: true, version: 2}, {value: "x", ifAbsent: true, status: wire.StatusConflictOrCopy},
			{value: "-", version: 3}, {value: "x", ifAbsent: true, status: required},
		},
		"failed condition": {
			{value: "y", version: 2}, {value: "x", ifAbsent: true, status: failed}, {value: "x", ifAbsent: true, status: failed},
			{value: "-", version: 3}, {value: "x", ifAbsent: true, status: required},
		},
	} {
		for _, interval := range []time.Duration{0, 4 * time.Minute, -time.Minute} {
			state := NewGenesisState(1, nil, 0, 0)
			for index, step := range steps {
				write := newDerivedWrite(byte(index), time.Hour+time.Duration(index)*interval, step.value, wire.Condition{IfNoneMatch: wire.VersionSet{IsPresent: step.ifAbsent, IsWildcard: step.ifAbsent}})
				if result := applyCommand(state, &wire.Command{Body: write}); result.Status != step.status || result.Version != step.version {
					t.Errorf("%s, interval %v, step %d: got %+v, expected %+v", name, interval, index, result, step)
				}
			}
			reloadState(t, state)
		}
	}
}

func TestMergedCopiesTakeEffectOnce(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	applyMerged := func(nonce byte, mergedValue string) wire.Result {
		merged := newDerivedWrite(nonce+1, 0, mergedValue, wire.Condition{})
		merged.Record = wire.Record{}
		return applyCommand(state, &wire.Command{Body: newDerivedWrite(nonce, 0, "x", wire.Condition{}), Merged: []wire.MergedWrite{{Write: *merged}}})
	}
	if result := applyMerged(1, "x"); result.Version != 2 || result.Merged[0].Version != 2 {
		t.Errorf("two copies in one command got %+v, expected version 2 for both", result)
	}
	// The copy stores nothing, so it cannot overwrite a merged write.
	if result := applyMerged(3, "y"); result.Version != 2 || result.Merged[0].Status != wire.StatusOutdated || string(state.FindRecent("a").Inline) != "x" {
		t.Errorf("a copy with a merged write got %+v, and stored %+v", result, state.FindRecent("a"))
	}
}

func TestIdenticalRequestDuringImportNeedsID(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	applyCommand(state, &wire.Command{Body: newDerivedWrite(1, 0, "x", wire.Condition{})})
	applyCommand(state, &wire.Command{Body: &wire.ImportCommand{Action: wire.ImportStart, ID: wire.WriteID{15: 1}}})
	if result := applyCommand(state, &wire.Command{Body: newDerivedWrite(2, 0, "x", wire.Condition{})}); result.Status != wire.StatusIDRequired {
		t.Errorf("got %+v for a write that the import would overwrite", result)
	}
}

func TestIdenticalRequestReplacesTheCopiesAtTheSameVersion(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	for nonce := range byte(2) {
		write := newDerivedWrite(nonce, 0, "x", wire.Condition{})
		write.Record.Inline, write.Record.Value = nil, &wire.Reference{Seed: wire.Seed{nonce}, PlacedAt: wire.Timestamp(0).Add(time.Duration(nonce) * time.Minute)}
		if result := applyCommand(state, &wire.Command{Body: write}); result.Version != 2 || *state.FindRecent("a").Value != *write.Record.Value {
			t.Fatalf("request %d got %+v, and the record has the reference %+v", nonce, result, state.FindRecent("a").Value)
		}
	}
}

func TestIdenticalRequestsAfterAnImportHasStartedNeedNoID(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	applyCommand(state, &wire.Command{Body: &wire.ImportCommand{Action: wire.ImportStart, ID: wire.WriteID{15: 1}}})
	for nonce := range byte(2) {
		if result := applyCommand(state, &wire.Command{Body: newDerivedWrite(nonce, 0, "x", wire.Condition{})}); result.Status != wire.StatusApplied || result.Version != 2 {
			t.Errorf("request %d got %+v, expected version 2", nonce, result)
		}
	}
}

func TestSwapKeepsTheCopiesThatAnIdenticalRequestStoredAfterItsView(t *testing.T) {
	original := &wire.Reference{Seed: wire.Seed{1}}
	for name, test := range map[string]struct {
		replacement wire.Record
		expected    wire.Status
	}{
		"reference":   {replacement: wire.Record{Key: "a", Value: &wire.Reference{Seed: wire.Seed{2}, PlacedAt: wire.Timestamp(0).Add(time.Minute)}}},
		"fresh value": {replacement: wire.Record{Key: "a", Inline: make([]byte, DefaultInlineValueSize+1)}},
		"small value": {replacement: wire.Record{Key: "a", Inline: []byte("x")}, expected: wire.StatusOutdated},
	} {
		state := NewGenesisState(1, nil, 0, 0)
		for nonce, record := range []wire.Record{{Key: "a", Value: original}, test.replacement} {
			write := newDerivedWrite(byte(nonce), 0, "x", wire.Condition{})
			write.Record = record
			applyCommand(state, &wire.Command{Body: write})
		}
		repaired := state.Clone()
		applyCommand(repaired, &wire.Command{Body: &wire.CopyUpdate{Pages: []wire.PageCopies{{Seed: wire.Seed{1}, Repair: &wire.PageRepair{Recent: []wire.Record{{Key: "a", Version: 2, Value: original}}}}}}})
		result := applyCommand(state, &wire.Command{Body: &wire.Swap{
			OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{2}}}}, Version: 2,
			MergedSeedPrefixes: []uint64{GetSeedPrefix(original)},
		}})
		for _, record := range []*wire.Record{state.FindRecent("a"), repaired.FindRecent("a")} {
			if result.Status != test.expected || record == nil || RefersTo(record, original) {
				t.Errorf("%s: the swap got %+v, and recent has %+v", name, result, record)
			}
		}
	}
}

func TestIdenticalDeleteAfterAFlushGetsANewVersion(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	applyCommand(state, &wire.Command{Body: newDerivedWrite(1, 0, "-", wire.Condition{})})
	applyCommand(state, &wire.Command{Body: newDerivedWrite(2, 0, "x", wire.Condition{})})
	applyCommand(state, &wire.Command{Body: &wire.Write{ID: wire.WriteID{15: 3}, Record: wire.Record{Key: "a", IsTombstone: true}}})
	applyCommand(state, &wire.Command{Body: &wire.Swap{OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{2}}}}, Version: 4}})
	write := newDerivedWrite(4, 0, "-", wire.Condition{})
	write.PageSeed = wire.Seed{2}
	if result := applyCommand(state, &wire.Command{Body: write}); result.Status != wire.StatusApplied || result.Version != 5 {
		t.Errorf("got %+v, expected version 5", result)
	}
}

// The result with the least scoped nonce stands for its interval. With one firstNonce, it has the first of two versions.
func TestIdenticalDeleteSucceedsAfterItsTombstoneWasRenewed(t *testing.T) {
	for _, firstNonce := range []byte{0, 0x80} {
		state := NewGenesisState(1, nil, 0, 0)
		applyCommand(state, &wire.Command{Body: newDerivedWrite(firstNonce, 0, "-", wire.Condition{})})
		applyCommand(state, &wire.Command{Body: &wire.Swap{OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{2}}}}, Version: 2}})
		for index, step := range []struct {
			value    string
			expected wire.Status
		}{{"-", wire.StatusApplied}, {"-", wire.StatusApplied}, {"-", wire.StatusApplied}, {"x", wire.StatusApplied}, {"-", wire.StatusIDRequired}} {
			write := newDerivedWrite(firstNonce+0x80+byte(index), 0, step.value, wire.Condition{})
			write.PageSeed = wire.Seed{2}
			if result := applyCommand(state, &wire.Command{Body: write}); result.Status != step.expected {
				t.Errorf("request %d returned %+v, expected status %v", index, result, step.expected)
			}
		}
	}
}

// Two identical requests of one minute draw the same derived ID with a probability of 2^-24.
func TestRequestWithACollidingDerivedIDGetsNoEarlierResult(t *testing.T) {
	f := newImportFixture(t)
	for _, step := range []struct {
		fingerprint uint64
		expected    wire.Status
	}{{1<<32 - 1, wire.StatusApplied}, {1<<32 - 1, wire.StatusApplied}, {1, wire.StatusIDReused}} {
		write := newDerivedWrite(1, f.state.Metadata.WriteIDTime.ToTime().Sub(time.UnixMilli(0)), "x", wire.Condition{})
		write.Fingerprint = step.fingerprint
		if result := applyCommand(f.state, &wire.Command{Body: write}); result.Status != step.expected {
			t.Errorf("the request with fingerprint %d returned %+v, expected status %v", step.fingerprint, result, step.expected)
		}
		f.transferState()
	}
}

func TestIdenticalRequestRepeatsTheVersionOfAKeyThatARestoreHasKept(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	first := applyCommand(state, &wire.Command{Body: newDerivedWrite(1, time.Hour, "x", wire.Condition{})})
	applyCommand(state, &wire.Command{Body: &wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, RestoringGeneration: 1}})
	applyCommand(state, &wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1}})
	if result := applyCommand(state, &wire.Command{Body: newDerivedWrite(2, time.Hour+time.Minute, "x", wire.Condition{})}); result.Status != wire.StatusApplied || result.Version != first.Version {
		t.Errorf("the identical request got %+v, expected version %d", result, first.Version)
	}
}

func newLegacyDerivedID(nonce byte, value string) wire.WriteID {
	return legacy.DowngradeDerivedID(newDerivedWrite(nonce, time.Hour, value, wire.Condition{}).ID)
}

// loadLegacyState returns a state of format 6, in which a request without an ID has stored "x", and a later one "y".
func loadLegacyState(t *testing.T) *importFixture {
	state, err := LoadState(&wire.State{
		Shard: 1, Epoch: 1, Metadata: wire.ShardMetadata{Version: 3}, Pages: []wire.Page{{}},
		Recent: []wire.Record{{Key: "a", Version: 3, Inline: []byte("y")}}, Results: []wire.WriteRecord{{ID: scopeWriteID(newLegacyDerivedID(1, "x"), "a"), Version: 2}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return &importFixture{T: t, state: state}
}

func TestCopyOfARequestFromBeforeTheUpgradeChangesNoValue(t *testing.T) {
	f := loadLegacyState(t)
	f.requireStatus(wire.StatusIDRequired, wire.Command{Body: newDerivedWrite(2, time.Hour+time.Minute, "x", wire.Condition{})})
	if result := f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.Cancel{ID: newLegacyDerivedID(1, "x"), Key: "a"}}); result.Version != 2 {
		t.Errorf("the ID that the old program returned resolves as %+v, expected version 2", result)
	}
	if count := f.state.GetResultCount(); count != 1 {
		t.Errorf("the shard has %d results after the upgrade, expected 1", count)
	}
	f.transferState()
	restoredAt := wire.Timestamp(0).Add(time.Hour + 2*time.Minute)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, RestoringGeneration: 1, WriteIDTime: restoredAt}})
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1}})
	f.requireStatus(wire.StatusIDRequired, wire.Command{Body: newDerivedWrite(3, time.Hour+3*time.Minute, "x", wire.Condition{})})
}

func TestIDFromBeforeTheUpgradeResolvesAsFailedOnlyIfNoCopyIsEverSaved(t *testing.T) {
	f := loadLegacyState(t)
	sendCopy := func(expected wire.Status, value string) {
		t.Helper()
		f.requireStatus(expected, wire.Command{Body: newDerivedWrite(9, time.Hour+time.Minute, value, wire.Condition{})})
	}
	sendCopy(wire.StatusApplied, "saved after the upgrade")
	for value, expected := range map[string]wire.Status{"x": wire.StatusIDExpired, "saved after the upgrade": wire.StatusIDExpired, "delayed": wire.StatusCancelled} {
		for _, nonce := range []byte{2, 2, 3} {
			f.requireStatus(expected, wire.Command{Body: &wire.Cancel{ID: newLegacyDerivedID(nonce, value), Key: "a"}})
		}
	}
	sendCopy(wire.StatusIDRequired, "delayed")
}
