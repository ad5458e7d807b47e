package node

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestChangingRosterIsSavedRarelyAndOnceItIsStable(t *testing.T) {
	const nodeCount = 256
	var agent rosterAgent
	now, version, saveCount := time.Now(), wire.Version(1), 0
	for range 40 * time.Second / rosterPollInterval {
		now, version = now.Add(rosterPollInterval), version+1
		if agent.isSaveDue(version, nodeCount, now) {
			agent.savedVersion = version
			saveCount++
		}
	}
	if saveCount != 1 {
		t.Errorf("got %d rewrites in 40 s of changes, expected one after 30 s", saveCount)
	}
	if !agent.isSaveDue(version, nodeCount, now.Add(6*time.Second)) {
		t.Error("no rewrite is due 6 s after the last change")
	}
}

func TestSmallRosterIsSavedAtOnce(t *testing.T) {
	now := time.Now()
	agent := rosterAgent{}
	if !agent.isSaveDue(2, 16, now.Add(rosterPollInterval)) {
		t.Error("no rewrite is due at the first poll after a change of 16 nodes")
	}
}
