package manage

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRelocationIsCompleteOnlyAfterTheRotation(t *testing.T) {
	requested := adminapi.Settings{RelocationVersion: 7, RelocateBefore: time.Unix(1_800_000_000, 0)}
	for name, test := range map[string]struct {
		rotationVersion wire.Version
		pendingCount    int
		clockStep       time.Duration
		expectsRotation bool
		isComplete      bool
		expectedText    string
	}{
		"rotated":                     {rotationVersion: 7, isComplete: true, expectedText: "pages to relocate: 0"},
		"about to rotate":             {expectsRotation: true, expectedText: "Groups to rotate: 1"},
		"stalled rotation":            {expectedText: "moved only by its placement times"},
		"stalled with pending pages":  {pendingCount: 2, expectedText: "pages to relocate: 2"},
		"stalled after a clock step":  {pendingCount: 2, clockStep: -time.Hour, expectedText: "repeat the command"},
		"rotated before a clock step": {rotationVersion: 7, pendingCount: 2, clockStep: -time.Hour, expectedText: "pages to relocate: 2"},
	} {
		layout := layoutStatus{settings: requested}
		layout.settings.ClusterTime = requested.RelocateBefore.Add(test.clockStep)
		layout.Shards = []adminapi.ShardStatus{{IsAvailable: true, SettingsVersion: 7, RotationVersion: test.rotationVersion, PendingRelocationCount: test.pendingCount}}
		isComplete, text, err := layout.checkRelocation(requested, test.expectsRotation)
		if err != nil {
			text = err.Error()
		}
		if isComplete != test.isComplete || !strings.Contains(text, test.expectedText) {
			t.Errorf("%s: got %t and %q, expected %t and %q", name, isComplete, text, test.isComplete, test.expectedText)
		}
	}
}
