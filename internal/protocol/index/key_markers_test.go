package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestIdenticalWriteNeedsItsPageOnlyAfterAChangeOfItsKey(t *testing.T) {
	for name, changeKey := range map[string]func(*importFixture){
		"no change": nil,
		"delete":    func(f *importFixture) { f.deleteKey("a") },
		"import": func(f *importFixture) {
			f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.Swap{
				OldSeeds: []wire.Seed{{1}}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{2}}}},
				ImportedKeys: []wire.KeyHash{wire.HashKey("a")}, ImportID: f.newID(), Version: f.state.Metadata.Version,
			}})
		},
		"restore": func(f *importFixture) {
			f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{Version: 1 << wire.VersionGenerationShift}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, expected := newImportFixture(t), wire.StatusApplied
			f.sendDerivedWrite(wire.StatusApplied, DefaultResultRetention, "x", 0)
			if f.advanceTime(15 * time.Minute); changeKey != nil {
				changeKey(f)
				expected = wire.StatusLookupRequired
			}
			f.flushRecent()
			f.transferState()
			write := newDerivedWrite(0, DefaultResultRetention+15*time.Minute, "x", wire.Condition{})
			f.requireStatus(expected, wire.Command{Body: write})
		})
	}
}
