package operations

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

// The service has no backend, so the refusal must precede the reset of the shard.
func TestStartRestoreRefusesTheClockThatFinishRestoreRefuses(t *testing.T) {
	service := &Service{Genesis: wire.Genesis{ShardCount: 1}}
	request := adminapi.ShardRestore{Shard: 1, AcceptsDataLoss: true, Time: wire.NewTimestamp(time.Now().Add(time.Minute))}
	_, err := service.StartRestore(t.Context(), rootToken, request)
	requireRefusal(t, err, "correct the clock")
	_, err = service.FinishRestore(t.Context(), rootToken, request)
	requireRefusal(t, err, "correct the clock")
}
