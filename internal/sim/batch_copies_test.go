package sim_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// stopHoldersOfThreeCopies saves a value while 3 of 100 nodes are active, and activates the others. Before any repair,
// absentCount nodes become absent, with one of its holders. It then requests a batch of the other two holders, and
// stops the approved nodes. It returns an error if the value is unreadable afterwards. Without isCounted, the batch
// precedes the count of the copies that follows the absence.
func stopHoldersOfThreeCopies(t *testing.T, format wire.Format, absentCount int, isCounted bool) error {
	config := newCopiesConfig(100)
	config.Settings.Format = format
	f := startFixture(t, config)
	joiningNodes := f.ListNodes()[3:]
	f.setDraining(true, joiningNodes...)
	write := f.save(f.NewPut(0, objectSize))
	if !isCounted {
		// The copies of a record in recent need no count, and the frozen layout counts no page.
		f.flush()
	}
	f.setDraining(false, joiningNodes...)
	holders := f.getEntry(0).ValueHolders
	f.require(len(holders) == 3, "the value has the holders %v, expected 3", holders)

	others := excludeNodes(f.getNonMembers(), holders...)
	via, absentNodes := others[0], append([]wire.NodeID{holders[0]}, others[1:absentCount]...)
	f.Crash(absentNodes...)
	f.updateCatalog(api.CatalogUpdate{StartAbsences: absentNodes})
	f.RunFor(10 * time.Second)
	f.requireValue(via, 0, write)

	verdict, err := f.ApproveStopBatch(via, holders[1:])
	f.require(err == nil, "the stop check failed: %v", err)
	if verdict.Obstacle != "" {
		expected := "an object has only 2 of 16 copies"
		if !isCounted {
			expected = "the copies in 1 pages have not been counted since the last node change"
		}
		f.require(verdict.Obstacle == expected, "got the unrelated obstacle %q", verdict.Obstacle)
		return nil
	}
	f.Crash(verdict.IDs...)
	if _, err := f.Get(via, 0); err != nil {
		return fmt.Errorf("the read failed after the approved stop of nodes %v: %w", verdict.IDs, err)
	}
	return nil
}

func TestBatchKeepsTheLastCopiesWhileOneNodeIsAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := stopHoldersOfThreeCopies(t, sim.PreviousFormat, 1, true); err != nil {
			t.Error(err)
		}
	})
}

func TestBatchKeepsTheLastCopiesWhileManyNodesAreAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := stopHoldersOfThreeCopies(t, wire.FormatVersion, 10, true); err != nil {
			t.Error(err)
		}
	})
}

func TestBatchKeepsTheLastCopiesBeforeAnAbsenceIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := stopHoldersOfThreeCopies(t, wire.FormatVersion, 1, false); err != nil {
			t.Error(err)
		}
	})
}
