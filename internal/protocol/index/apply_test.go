package index

import (
	"bytes"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newWriteCommand(id byte, key string, valueSize int) *wire.Command {
	return &wire.Command{Write: &wire.Write{ID: wire.WriteID{15: id}, Record: wire.Record{Key: key, Inline: make([]byte, valueSize)}}}
}

func requireStatus(t *testing.T, state *State, command *wire.Command, expected wire.Status) {
	t.Helper()
	if result := applyCommand(state, command); result.Status != expected {
		t.Fatalf("status = %d, expected %d", result.Status, expected)
	}
}

func TestWriteIDIsBoundToItsKeyAndRequest(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	requireStatus(t, state, newWriteCommand(1, "a", 1), wire.StatusApplied)
	reused := newWriteCommand(1, "a", 2)
	reused.Write.Fingerprint = 1
	requireStatus(t, state, reused, wire.StatusIDReused)
	reused.Write.Record.Key = "b"
	requireStatus(t, state, reused, wire.StatusApplied)
	if len(state.FindRecent("a").Inline) != 1 || state.FindRecent("b") == nil {
		t.Errorf("recent = %+v, expected the first write of a, and b", state.GetSnapshot().Recent)
	}
}

func TestFullShardRefusesNewWritesAndStillAnswersRetries(t *testing.T) {
	state, first := NewGenesisState(1, nil, 0, 0), newWriteCommand(1, "a", MaxRecentSize)
	requireStatus(t, state, first, wire.StatusApplied)
	requireStatus(t, state, newWriteCommand(2, "b", 1), wire.StatusFull)
	requireStatus(t, state, first, wire.StatusApplied)
	requireStatus(t, state, &wire.Command{Swap: &wire.Swap{
		OldSeeds: []wire.Seed{state.FindPage("").Object.Seed}, NewPages: []wire.Page{{RecordCount: 1}}, Version: state.Floors.Version,
	}}, wire.StatusApplied)
	requireStatus(t, state, newWriteCommand(2, "b", 1), wire.StatusApplied)
}

// FuzzApply applies two arbitrary entries to a state with a record. The state must stay loadable, keep its
// floors, and leave its earlier clone unchanged.
func FuzzApply(f *testing.F) {
	record := wire.Record{Key: "b", Value: &wire.Reference{Epoch: 1, Holders: "ab"}}
	commands := []*wire.Command{
		newWriteCommand(1, "a", 1),
		{Write: &wire.Write{Record: record, Condition: wire.Condition{IfMatch: wire.VersionSet{IsPresent: true, Versions: []wire.Version{2}}}}},
		{Cancel: &wire.Cancel{Key: "a"}},
		{Swap: &wire.Swap{OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{}, {Start: "b", RecordCount: 1}}, Version: 2, ImportedKeys: []wire.KeyHash{1}}},
		{Floors: &wire.Floors{CatalogVersion: 2, Version: 9, WriteIDTime: 1}},
		{Catalog: &wire.CatalogChange{ExpectedVersion: 2, Records: []wire.Record{record}}},
		{Seal: &wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: 2}, Members: []wire.Member{{}}, Watermark: 2}},
	}
	for _, first := range commands {
		for _, second := range commands {
			f.Add(wire.EncodeCommand(first), wire.EncodeCommand(second))
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		state := NewGenesisState(1, nil, 0, 0)
		applyCommand(state, &wire.Command{Write: &wire.Write{ID: wire.WriteID{15: 9}, Record: record}})
		for _, command := range [][]byte{first, second} {
			before, encodedBefore := state.Clone(), wire.AppendValue(nil, state.GetSnapshot())
			state.Apply(wire.Entry{Position: wire.Position{Term: 1, Index: state.Applied.Index + 1}, Command: command})
			if !bytes.Equal(wire.AppendValue(nil, before.GetSnapshot()), encodedBefore) {
				t.Fatal("Apply changed a clone")
			}
			if state.Floors.CatalogVersion < before.Floors.CatalogVersion || state.Floors.WriteIDTime < before.Floors.WriteIDTime ||
				state.Floors.Version < before.Floors.Version || state.Watermark < before.Watermark {
				t.Fatalf("the floors fell from %+v to %+v, or the watermark from %d to %d", before.Floors, state.Floors, before.Watermark, state.Watermark)
			}
			loaded := reloadState(t, state)
			if view := loaded.GetView("b", 2, 0); len(view.Pages) == 0 || len(loaded.GetRanges()) != state.GetPageCount() {
				t.Fatalf("the page table does not cover the keys: %+v", state.GetSnapshot().Pages)
			}
		}
	})
}
