package main

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestTwoRestartLoopsCannotStopAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("node ok-to-stop 0 --wait")
	second := c.startCommand(c.token, "node ok-to-stop 1 --wait --wait-timeout 30s")
	waitUntil(t, "the second check ends", second.hasExited)
	var violation error
	if second.command.ProcessState.Success() {
		violation = errors.New("ok-to-stop approved 2 of 3 nodes before either had stopped")
	}
	knownbug.ExpectFailure(t, "bug-ok-to-stop-is-no-lock", violation)
}
