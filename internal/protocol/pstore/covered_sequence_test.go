package pstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// putWithSequence stores a value, and returns the copy sequence of node 1.
func (c *testCluster) putWithSequence() uint64 {
	c.t.Helper()
	if _, err := c.putValue("name"); err != nil || len(c.copySequences) != 3 {
		c.t.Fatalf("the put returned %v, and the copy sequences %v", err, c.copySequences)
	}
	return CompactCopySequences(c.copySequences)[1].Sequence
}

// verifyNode reports whether node 1 finds its disk behind committed.
func (c *testCluster) verifyNode(committed uint64) (isBehind bool) {
	c.runOperation(1, func(s *Store, _ Operation) { isBehind = s.VerifySequence(testShard, committed) })
	return isBehind
}

// restartInSafetyFormat restarts node 1.
func (c *testCluster) restartInSafetyFormat() {
	if err := c.restartNode(1).endpoint.LoadFormat(wire.FormatVersion, wire.SafetyFormat, ""); err != nil {
		c.t.Fatal(err)
	}
}

// The second image takes copies that no command lists. The first one then returns, and takes a listed copy.
func TestUncommittedCopySequencesHideNoCopyOfAnotherImage(t *testing.T) {
	c := newTestCluster(t, "aaa")
	for _, store := range c.stores {
		if err := store.endpoint.LoadFormat(wire.FormatVersion, wire.SafetyFormat, ""); err != nil {
			t.Fatal(err)
		}
	}
	machine, committed := c.GetMachine(1), c.putWithSequence()
	firstImage := machine.Disk.SaveImage()
	for range 3 {
		if c.restartInSafetyFormat(); c.verifyNode(committed) {
			t.Fatal("a disk that has every listed copy is behind")
		}
		c.putWithSequence()
	}
	secondImage := machine.Disk.SaveImage()

	machine.Crash()
	machine.Disk.RestoreImage(firstImage)
	c.restartInSafetyFormat()
	c.verifyNode(committed)
	committed = c.putWithSequence()

	machine.Crash()
	machine.Disk.RestoreImage(secondImage)
	if c.restartInSafetyFormat(); !c.verifyNode(committed) {
		t.Error("the second image is not behind, although it lacks a listed copy")
	}
}

// The reference to a copy of the previous process commits after this one has taken copies that no command lists.
func TestUncommittedCopySequencesHideNoLateReference(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		c := newTestCluster(t, "aaa")
		machine, committed := c.GetMachine(1), c.putWithSequence()
		image := machine.Disk.SaveImage()
		c.restartNode(1)
		c.verifyNode(committed)
		lateSequence := c.putWithSequence()
		if machine.Crash(); isRolledBack {
			machine.Disk.RestoreImage(image)
		}
		c.restartNode(1)
		c.verifyNode(committed)
		c.putWithSequence()
		c.putWithSequence()
		if isBehind := c.verifyNode(lateSequence); isBehind != isRolledBack {
			t.Errorf("isBehind = %t, expected %t", isBehind, isRolledBack)
		}
	}
}
