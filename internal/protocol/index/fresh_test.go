package index

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestValueOffloadSupersedesExactlyTheUnreferencedValues(t *testing.T) {
	const size = DefaultInlineValueSize + 1
	settle := func(seed byte) *wire.Command {
		record := wire.Record{Key: "a", Version: 2, Value: &wire.Reference{Seed: wire.Seed{seed}, Epoch: wire.Epoch(seed)}}
		return &wire.Command{Body: &wire.ValueOffload{ID: wire.WriteID{14: seed}, Records: []wire.Record{record}}}
	}
	flush := func(freshVersions ...wire.Version) *wire.Command {
		pages := []wire.Page{{RecordCount: 1, OldestEpoch: 2}}
		return &wire.Command{Body: &wire.Swap{OldSeeds: []wire.Seed{{1}}, NewPages: pages, Version: 2, FreshVersions: freshVersions}}
	}
	for name, test := range map[string]struct {
		commands          []*wire.Command
		expectedSeeds     []byte
		expectedFreshSize int
	}{
		"duplicate":                     {[]*wire.Command{settle(2), settle(2)}, nil, 0},
		"duplicate after a flush":       {[]*wire.Command{settle(2), flush(), settle(2)}, nil, 0},
		"two leaders":                   {[]*wire.Command{settle(2), settle(3)}, []byte{3}, 0},
		"after an overwrite":            {[]*wire.Command{newWriteCommand(2, "a", size), settle(2)}, []byte{2}, size},
		"before an overwrite":           {[]*wire.Command{settle(2), newWriteCommand(2, "a", size)}, []byte{2}, size},
		"after a flush stored a copy":   {[]*wire.Command{flush(2), settle(2)}, []byte{2}, 0},
		"while a flush stores its copy": {[]*wire.Command{settle(2), flush(2)}, []byte{2}, 0},
		"below the watermark":           {[]*wire.Command{settle(1)}, []byte{1}, size},
	} {
		t.Run(name, func(t *testing.T) {
			state := NewGenesisState(1, nil, 0, 0)
			state.Watermark = 2
			applyCommand(state, newWriteCommand(1, "a", size))
			var seeds []byte
			for _, command := range test.commands {
				for _, value := range applyEntry(state, wire.Entry{Command: wire.EncodeCommand(command)}).Superseded {
					seeds = append(seeds, value.Seed[0])
				}
			}
			if freshSize := state.GetFreshSize(); freshSize != test.expectedFreshSize || freshSize != reloadState(t, state).GetFreshSize() || !slices.Equal(seeds, test.expectedSeeds) {
				t.Errorf("fresh size = %d and superseded seeds = %v, expected %d and %v", freshSize, seeds, test.expectedFreshSize, test.expectedSeeds)
			}
		})
	}
}
