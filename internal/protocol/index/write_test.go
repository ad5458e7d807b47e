package index

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestMergedWriteTakesEffectOnlyIfOverwritten(t *testing.T) {
	const recordedID, cancelledID, oldSize, newSize = 1, 2, 10, 20
	newWrite := func(id byte, requiredVersions ...wire.Version) wire.Write {
		condition := wire.Condition{IfMatch: wire.VersionSet{IsPresent: len(requiredVersions) > 0, Versions: requiredVersions}}
		return wire.Write{ID: wire.WriteID{15: id}, Condition: condition, CatalogVersion: 1}
	}
	failed, outdated := wire.MergedResult{Status: wire.StatusPreconditionFailed}, wire.MergedResult{Status: wire.StatusOutdated}
	cancelled, revoked := wire.MergedResult{Status: wire.StatusCancelled}, wire.MergedResult{Status: wire.StatusCatalogOutdated}
	// The key starts at version 2. The first write of each case has the value.
	for name, test := range map[string]struct {
		writes       []wire.Write
		expected     []wire.MergedResult
		expectedSize int
	}{
		"overwritten":      {[]wire.Write{newWrite(3), newWrite(4, 2), newWrite(5, 2), newWrite(6)}, []wire.MergedResult{{Version: 5}, {Version: 3}, failed, {Version: 4}}, newSize},
		"repeated IDs":     {[]wire.Write{newWrite(3), newWrite(3), newWrite(4), newWrite(4)}, []wire.MergedResult{{Version: 4}, {Version: 4}, {Version: 3}, {Version: 3}}, newSize},
		"recorded results": {[]wire.Write{newWrite(3), newWrite(recordedID), newWrite(cancelledID), {}}, []wire.MergedResult{{Version: 3}, {Version: 2}, cancelled, revoked}, newSize},
		"duplicate":        {[]wire.Write{newWrite(recordedID), newWrite(3)}, []wire.MergedResult{{Version: 2}, outdated}, oldSize},
		"cancelled":        {[]wire.Write{newWrite(cancelledID), newWrite(3)}, []wire.MergedResult{cancelled, outdated}, oldSize},
		"revoked":          {[]wire.Write{{}, newWrite(3)}, []wire.MergedResult{revoked, outdated}, oldSize},
		"true condition":   {[]wire.Write{newWrite(3, 2), newWrite(4, 2), newWrite(5, 3)}, []wire.MergedResult{{Version: 3}, failed, outdated}, newSize},
		"false condition":  {[]wire.Write{newWrite(3, 1), newWrite(4, 2), newWrite(5, 1)}, []wire.MergedResult{failed, outdated, failed}, oldSize},
	} {
		t.Run(name, func(t *testing.T) {
			state := NewGenesisState(1, nil, 0, 0)
			applyCommand(state, newWriteCommand(recordedID, "a", oldSize))
			applyCommand(state, &wire.Command{Body: &wire.Cancel{ID: wire.WriteID{15: cancelledID}, Key: "a"}})
			applyCommand(state, &wire.Command{Body: &wire.CatalogFloor{CatalogVersion: 1}})
			command := &wire.Command{Body: &test.writes[0]}
			test.writes[0].Record = wire.Record{Key: "a", Inline: make([]byte, newSize)}
			for _, write := range test.writes[1:] {
				command.Merged = append(command.Merged, wire.MergedWrite{Write: write})
			}
			result := applyCommand(state, command)
			results := append([]wire.MergedResult{{Status: result.Status, Version: result.Version}}, result.Merged...)
			if size := len(state.FindRecent("a").Inline); size != test.expectedSize || !slices.Equal(results, test.expected) {
				t.Errorf("value size = %d and results = %v, expected %d and %v", size, results, test.expectedSize, test.expected)
			}
			reloadState(t, state)
		})
	}
}
