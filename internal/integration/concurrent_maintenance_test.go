package integration

import (
	"strconv"
	"testing"
)

func TestTwoRestartLoopsCannotStopAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("node ok-to-stop 0 --wait")
	second := c.startCommand(c.token, "node ok-to-stop 1 --wait --wait-timeout 30s")
	waitUntil(t, "the second check ends", second.hasExited)
	if second.command.ProcessState.Success() {
		t.Fatal("ok-to-stop approved 2 of 3 nodes before either had stopped")
	}
}

func TestOneOfConcurrentStopsIsApprovedUntilItsNodeRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startCommand(c.token, "node ok-to-stop 0 --reserve 1h").requireExit(t, 1, "--reserve is 1h")
	for slot := range 3 {
		c.runCommand("node ok-to-stop --wait --reserve 0", strconv.Itoa(slot))
	}
	var query *process
	waitUntil(t, "a check without --wait succeeds", func() bool {
		query = c.startCommand(c.token, "node ok-to-stop 0")
		waitUntil(t, "that check ends", query.hasExited)
		return query.command.ProcessState.Success()
	})
	query.requireExit(t, 0, "not reserved")
	checks := map[int]*process{}
	for slot := range 3 {
		checks[slot] = c.startCommand(c.token, "node ok-to-stop --wait --reserve 15m", strconv.Itoa(slot))
	}
	for len(checks) > 0 {
		approvedSlot := 0
		hasApproval := func() bool {
			for slot, check := range checks {
				if check.hasExited() {
					approvedSlot = slot
					return true
				}
			}
			return false
		}
		waitUntil(t, "a stop is approved", hasApproval)
		checks[approvedSlot].requireExit(t, 0, "it is safe to stop")
		delete(checks, approvedSlot)
		c.startCommand(c.token, "node ok-to-stop", strconv.Itoa((approvedSlot+1)%3)).requireExit(t, 2, "not safe")
		if c.nodes[approvedSlot].stop(t); hasApproval() {
			t.Fatalf("the check of node %d ended during another stop", approvedSlot)
		}
		c.startNode(approvedSlot)
		c.waitUntilReady(approvedSlot)
	}
}
