package legacy_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var tracePath = flag.String("traces", "testdata/traces.gob.gz", "the output of testdata/generator_test.go.txt")

// traceStep is a log entry or a reset, as the old program applied it. The first step of a trace has only a snapshot.
type traceStep struct {
	Command, ResetDescriptor []byte
	// StateHash, unless zero, is hashObservableState after the step.
	StateHash uint32
	// Snapshot, unless nil, has the disk records of the header and the pieces after the step.
	Snapshot [][]byte
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runTraces(t *testing.T, run func(t *testing.T, steps []traceStep)) {
	data, err := os.ReadFile(*tracePath)
	requireSuccess(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(data))
	requireSuccess(t, err)
	var traces [][]traceStep
	if requireSuccess(t, gob.NewDecoder(reader).Decode(&traces)); len(traces) == 0 {
		t.Fatalf("%s has no trace", *tracePath)
	}
	for seed, steps := range traces {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { run(t, steps) })
	}
}

// hashObservableState must print the same text as the function of that name in the generator.
func hashObservableState(state *index.State) uint32 {
	s, hash := state.GetSnapshot(), crc32.NewIEEE()
	m := s.Metadata
	fmt.Fprintln(hash, s.Epoch, s.Applied, s.Watermark, s.CopySequences, s.ResultCharges, s.RecentCharges, m.CatalogVersion, m.Version, m.WriteIDTime,
		m.RestoredGeneration, m.RestoringGeneration, m.DivergedEpoch, m.AcknowledgedEpoch, m.DerivedIDTime, m.StrictDerivedIDTime, m.OpeningVersion,
		m.KeyMarkerTime, m.ReplacedWriteIDTime, m.CatchUpTime, len(s.LegacyTombstones))
	for _, page := range s.Pages {
		fmt.Fprintln(hash, page.Start, page.Object.Seed, page.RecordCount, page.Revision, page.MinCopyCount)
	}
	for _, record := range s.Recent {
		if fmt.Fprintf(hash, "%s %d %t %d\n", record.Key, record.Version, record.IsTombstone, record.Inline); record.Value != nil {
			fmt.Fprintln(hash, record.Value.Seed)
		}
	}
	for _, result := range s.Results {
		fmt.Fprintln(hash, result.ID, result.Fingerprint, result.Status, result.Version, result.IDSalt)
	}
	if s.Salvage != nil {
		fmt.Fprintln(hash, s.Salvage.KeepsRecords, s.Salvage.KeepsDerivedResults, s.Salvage.LostRanges)
	}
	hash.Write(s.LegacyImports)
	return hash.Sum32()
}

func loadSnapshot(t *testing.T, records [][]byte) *index.State {
	header, err := index.DecodeStoredHeader(records[0])
	requireSuccess(t, err)
	builder, err := index.NewBuilder(header)
	requireSuccess(t, err)
	for _, record := range records[1:] {
		var piece wire.StatePiece
		requireSuccess(t, wire.DecodeDiskRecord(record, &piece))
		requireSuccess(t, builder.AddPiece(piece))
	}
	state, err := builder.GetState(wire.Checkpoint{})
	requireSuccess(t, err)
	return state
}

// reloadState passes state through a snapshot of the current format.
func reloadState(t *testing.T, state *index.State) *index.State {
	records := [][]byte{wire.EncodeDiskRecord(state.GetHeader())}
	for cursor := new(index.PieceCursor); cursor.HasMore(); {
		records = append(records, wire.EncodeDiskRecord(new(state.EncodePiece(cursor))))
	}
	return loadSnapshot(t, records)
}

// applyStep returns the next state, which after a seal is the successor's.
func applyStep(t *testing.T, state *index.State, step traceStep) *index.State {
	if step.ResetDescriptor != nil {
		descriptor := new(wire.Descriptor)
		requireSuccess(t, wire.DecodeDiskRecord(step.ResetDescriptor, descriptor))
		return state.StartReset(descriptor)
	}
	_, err := state.Apply(wire.Entry{Position: wire.Position{Term: 2, Index: state.Applied.Index + 1}, Command: step.Command})
	if requireSuccess(t, err); state.Successor != nil {
		return state.StartSuccessor()
	}
	return state
}

// One member starts from each old snapshot. The first also stores and loads its state in the current format, as after a
// compaction or a transfer between two old entries.
func TestMembersReachTheOldProgramsStateFromEverySnapshot(t *testing.T) {
	const reloadInterval = 37
	runTraces(t, func(t *testing.T, steps []traceStep) {
		var members []*index.State
		upgrade := traceStep{Command: wire.EncodeCommand(&wire.Command{Body: &wire.NoOp{}})}
		for stepIndex, step := range append(steps, upgrade) {
			for member := range members {
				members[member] = applyStep(t, members[member], step)
			}
			if step.Snapshot != nil {
				members = append(members, loadSnapshot(t, step.Snapshot))
			}
			if stepIndex%reloadInterval == 0 {
				members[0] = reloadState(t, members[0])
			}
			if step.StateHash != 0 && hashObservableState(members[0]) != step.StateHash {
				t.Fatalf("after step %d, the state differs from that of the old program: %+v", stepIndex, members[0].GetSnapshot())
			}
			for member, state := range members {
				if actual, expected := state.GetCheckpoint(), members[0].GetCheckpoint(); actual != expected {
					t.Fatalf("after step %d, member %d has checkpoint %+v, and member 0 has %+v", stepIndex, member, actual, expected)
				}
			}
		}
		if upgraded := members[0].GetSnapshot(); upgraded.LegacyImports != nil || upgraded.LegacyTombstones != nil {
			t.Errorf("the first current command left an import table of %d bytes and %d tombstones", len(upgraded.LegacyImports), len(upgraded.LegacyTombstones))
		}
	})
}

// A reset reports the keys that the undecided entries of a log would change.
func TestOldEntryReportsChangedKeysAndLeavesClonesUnchanged(t *testing.T) {
	runTraces(t, func(t *testing.T, steps []traceStep) {
		state := loadSnapshot(t, steps[0].Snapshot)
		for stepIndex, step := range steps[1:] {
			clone := state.Clone()
			effect, err := clone.Apply(wire.Entry{Command: step.Command})
			requireSuccess(t, err)
			for _, record := range clone.GetSnapshot().Recent {
				isWritten := record.Version > state.Metadata.Version && state.Shard != wire.SystemShard
				if isWritten && (effect.Changed == nil || !effect.Changed.ContainsKey(record.Key)) {
					t.Fatalf("step %d wrote %.20q, and reported %.40v", stepIndex+1, record.Key, effect.Changed)
				}
			}
			if state = applyStep(t, state, step); step.StateHash != 0 && hashObservableState(state) != step.StateHash {
				t.Fatalf("step %d on a clone changed the original", stepIndex+1)
			}
		}
	})
}
