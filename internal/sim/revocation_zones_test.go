package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

func TestRevocationIsPendingUntilASecondZoneHasIt(t *testing.T) {
	synctest.Test(t, checkRevocationAcrossZones)
}

func checkRevocationAcrossZones(t *testing.T) {
	c := NewCluster(Config{
		Seed: 1, NodeCount: 5, ShardCount: 1, ZoneCount: 2, ZoneIndexes: []int{0, 0, 0, 1, 1},
		Settings: wire.Settings{EpochDuration: time.Hour, RelocationPeriod: 1000 * time.Hour},
	})
	requirePendingCount := func(expected int) {
		t.Helper()
		c.RunFor(10 * time.Second)
		revocation, err := callAdmin(c, 0, (*admin.Service).RevokeTokens, adminapi.RevokeTokensRequest{})
		if err != nil || revocation.PendingShardCount != expected {
			t.Fatalf("got %d pending shards and the error %v, expected %d", revocation.PendingShardCount, err, expected)
		}
	}
	requirePendingCount(0)
	c.Isolate(3, 4)
	requirePendingCount(2)
	c.Heal()
	requirePendingCount(0)
}
