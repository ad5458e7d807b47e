package manage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestOnlyALastingBlockOfStreamsIsConfirmed(t *testing.T) {
	for duration, expected := range map[time.Duration]bool{5 * time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			health, err := confirmBlockedStreams(t.Context(), func() (adminapi.ClusterHealth, error) {
				return adminapi.ClusterHealth{Nodes: []adminapi.NodeHealth{{AreStreamsBlocked: time.Since(startedAt) < duration}}}, nil
			})
			if err != nil || health.Nodes[0].AreStreamsBlocked != expected {
				t.Errorf("a block of %v gave %+v and %v", duration, health, err)
			}
		})
	}
}
