package sim_test

import "testing"

// Nodes 5 and 6 have old disks, which is k. Nothing shows that they are the only ones, so the group waits for node 0.
func TestWaiverEndsTheWaitAfterAPowerLossWithKOldDisks(t *testing.T) {
	f := startSpanningFixture(t, 12)
	write := f.saveOnBareMajority(5)
	f.Restart(1, 2, 3, 4)
	f.requireAwaitedNodes(1, 0)
	f.waiveNodes(1, f.Genesis.Tokens[0].Hash, 0)
	f.requireValue(1, 0, write)
}
