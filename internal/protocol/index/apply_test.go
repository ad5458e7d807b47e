package index

import (
	"bytes"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newWriteCommand(id byte, key string, valueSize int) *wire.Command {
	return &wire.Command{Body: &wire.Write{ID: wire.WriteID{15: id}, Record: wire.Record{Key: key, Inline: make([]byte, valueSize)}}}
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
	reused.Body.(*wire.Write).Fingerprint = 1
	requireStatus(t, state, reused, wire.StatusIDReused)
	reused.Body.(*wire.Write).Record.Key = "b"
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
	requireStatus(t, state, &wire.Command{Body: &wire.Swap{
		OldSeeds: []wire.Seed{state.FindPage("").Object.Seed}, NewPages: []wire.Page{{RecordCount: 1}}, Version: state.Metadata.Version,
		FreshVersions: []wire.Version{state.Metadata.Version},
	}}, wire.StatusApplied)
	requireStatus(t, state, newWriteCommand(2, "b", 1), wire.StatusApplied)
}

// FuzzApply applies two arbitrary entries to a state with a record. The state must stay loadable, keep its
// floors, and leave its earlier clone unchanged.
func FuzzApply(f *testing.F) {
	record := wire.Record{Key: "b", Value: &wire.Reference{Epoch: 1, Holders: "ab"}}
	commands := []*wire.Command{
		newWriteCommand(1, "a", 1),
		{Body: &wire.Write{Record: record, Condition: wire.Condition{IfMatch: wire.VersionSet{IsPresent: true, Versions: []wire.Version{2}}}}},
		{Body: &wire.Cancel{Key: "a"}},
		{Body: &wire.Swap{OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{}, {Start: "b", RecordCount: 1}}, Version: 2, ImportedKeys: []wire.KeyHash{1}}},
		{Body: &wire.CatalogFloor{CatalogVersion: 2}},
		{Body: &wire.RestoreStart{Version: 9, WriteIDTime: 1}},
		{Body: &wire.CatalogChange{ExpectedVersion: 2, Records: []wire.Record{record}}},
		{Body: &wire.Seal{Successor: wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: 2}, Members: []wire.Member{{}}, Watermark: 2}}},
	}
	for _, first := range commands {
		for _, second := range commands {
			f.Add(wire.EncodeCommand(first), wire.EncodeCommand(second))
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		state := NewGenesisState(1, nil, 0, 0)
		applyCommand(state, &wire.Command{Body: &wire.Write{ID: wire.WriteID{15: 9}, Record: record}})
		for _, command := range [][]byte{first, second} {
			before, encodedBefore := state.Clone(), wire.AppendValue(nil, state.GetSnapshot())
			_, err := state.Apply(wire.Entry{Position: wire.Position{Term: 1, Index: state.Applied.Index + 1}, Command: command})
			if err != nil && state.GetCheckpoint() != before.GetCheckpoint() {
				t.Fatalf("Apply changed the state, and failed with %v", err)
			}
			if !bytes.Equal(wire.AppendValue(nil, before.GetSnapshot()), encodedBefore) {
				t.Fatal("Apply changed a clone")
			}
			if state.Metadata.CatalogVersion < before.Metadata.CatalogVersion || state.Metadata.WriteIDTime < before.Metadata.WriteIDTime ||
				state.Metadata.Version < before.Metadata.Version || state.Watermark < before.Watermark {
				t.Fatalf("the floors fell from %+v to %+v, or the watermark from %d to %d", before.Metadata, state.Metadata, before.Watermark, state.Watermark)
			}
			loaded := reloadState(t, state)
			if view := loaded.GetView("b", 2, 0); len(view.Pages) == 0 || len(loaded.GetRanges()) != state.GetPageCount() {
				t.Fatalf("the page table does not cover the keys: %+v", state.GetSnapshot().Pages)
			}
		}
	})
}

// applyCommand panics for a kind that it has no case for.
func TestEveryCommandKindHasARule(t *testing.T) {
	for _, kind := range wire.ListCommandKinds() {
		state := NewGenesisState(1, nil, 0, 0)
		entry := wire.Entry{Position: wire.Position{Term: 1, Index: 2}, Command: wire.EncodeCommand(&wire.Command{Nonce: 7, Body: kind.NewBody()})}
		if effect, err := state.Apply(entry); err != nil || effect.Nonce != 7 || state.Applied != entry.Position {
			t.Errorf("kind %d returned %+v and %v at %+v, expected to be applied", kind, effect, err, state.Applied)
		}
	}
}
