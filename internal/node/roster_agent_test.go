package node

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/wire"
)

func TestChangingRosterIsSavedRarelyAndOnceItIsStable(t *testing.T) {
	const nodeCount = 256
	var agent rosterAgent
	now, version, saveCount := time.Now(), wire.Version(1), 0
	for range 40 * time.Second / rosterPollInterval {
		now, version = now.Add(rosterPollInterval), version+1
		if agent.isSaveDue(version, nodeCount, now) {
			agent.savedAt = now
			saveCount++
		}
	}
	if saveCount != 2 {
		t.Errorf("got %d rewrites in 40 s of changes, expected one at the start and one after 30 s", saveCount)
	}
	if !agent.isSaveDue(version, nodeCount, now.Add(6*time.Second)) {
		t.Error("no rewrite is due 6 s after the last change")
	}
}

func TestSmallRosterIsSavedAtOnce(t *testing.T) {
	now := time.Now()
	agent := rosterAgent{savedAt: now}
	if !agent.isSaveDue(2, 16, now.Add(rosterPollInterval)) {
		t.Error("no rewrite is due at the first poll after a change of 16 nodes")
	}
}

func TestAttemptsRarelyOverlapWhenTheSystemShardIsSlow(t *testing.T) {
	const nodeCount = 240
	for _, attemptDuration := range []time.Duration{0, 10 * time.Millisecond, 400 * time.Millisecond} {
		if window := getContentionWindow(nodeCount, attemptDuration); window <= 0 || window < nodeCount*attemptDuration {
			t.Errorf("a window of %v does not fit %d attempts of %v", window, nodeCount, attemptDuration)
		}
	}
	if window := getContentionWindow(1, time.Minute); window > rosterPollInterval {
		t.Errorf("after a timeout, a single node has a window of %v, expected an attempt at every poll", window)
	}
}
