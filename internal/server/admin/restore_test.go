package admin

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// clockBackend implements only MeasureClusterTime.
type clockBackend struct{ api.Operations }

func (backend clockBackend) Submit(task func(api.Operations)) { task(backend) }

func (clockBackend) MeasureClusterTime(done func(wire.Timestamp, error)) { done(testTime, nil) }

// The backend has no other operation, so the refusal must precede the reset of the shard.
func TestStartRestoreRefusesTheClockThatFinishRestoreRefuses(t *testing.T) {
	service := &Service{Backend: clockBackend{}, Genesis: wire.Genesis{ShardCount: 1}}
	request := adminapi.ShardRestore{Shard: 1, AcceptsDataLoss: true, Time: testTime.Add(time.Minute)}
	_, err := service.StartRestore(t.Context(), rootToken, request)
	requireRefusal(t, err, "correct the clock")
	_, err = service.FinishRestore(t.Context(), rootToken, request)
	requireRefusal(t, err, "correct the clock")
}
