package pstore

import (
	"testing"
	"time"
)

func TestNearlyFullNodeKeepsADeletionUntilItIsConfirmed(t *testing.T) {
	c := newTestCluster(t, "aaa")
	reference, _ := c.putValue("name")
	c.GetMachine(0).Disk.IsNearlyFull = true
	c.GetMachine(2).Crash()
	runSweeps := func() {
		for range 30 {
			c.GetMachine(0).Submit(c.stores[0].dropStoredDeletionsUnlessFull)
			c.RunFor(time.Second)
		}
	}
	c.GetMachine(0).Submit(func() { c.stores[0].DeleteLater(testShard, reference) })
	runSweeps()
	c.restartNode(2)
	c.restartNode(0)
	c.runOperation(0, func(s *Store, _ Operation) {
		if err := s.RepeatStoredDeletions(); err != nil {
			t.Error(err)
		}
	})
	runSweeps()
	if holders, storedCount := c.listNodesWithCopy(reference), len(c.stores[0].collector.stored); len(holders) > 0 || storedCount > 0 {
		t.Fatalf("nodes %v have a copy, and %d deletions are stored, expected none", holders, storedCount)
	}
}
