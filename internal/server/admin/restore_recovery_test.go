package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const restoreStartTime = wire.Timestamp(1_800_000_000_000)

// recoveredBackend has a restore that has imported for an hour, and a generation switch to epoch in shard.
type recoveredBackend struct {
	*tableBackend
	shard wire.ShardID
	epoch wire.Epoch
}

func (backend recoveredBackend) Submit(task func(api.Operations)) { task(backend) }

func (recoveredBackend) MeasureClusterTime(done func(wire.Timestamp, error)) {
	done(restoreStartTime.Add(time.Hour), nil)
}

func (backend recoveredBackend) GetNodeStatus() api.NodeStatus {
	status := api.NodeStatus{Time: testTime, Directory: make([]api.GroupSummary, 2)}
	status.Directory[backend.shard].Epoch = backend.epoch
	return status
}

func (backend recoveredBackend) GetCatalog(isLinearizable bool, done func(api.Catalog, error)) {
	backend.tableBackend.GetCatalog(isLinearizable, func(catalog api.Catalog, err error) {
		if catalog.Restore = (wire.Restore{Generation: 1, MaxGeneration: 1, RaisedAt: restoreStartTime, Phase: wire.RestoreImporting}); backend.shard == wire.SystemShard {
			catalog.Version += (backend.epoch - 1).GetFirstCatalogVersion()
		}
		done(catalog, err)
	})
}

func (recoveredBackend) UpdateCatalog(_ api.CatalogUpdate, done func(wire.Version, error)) {
	done(1, nil)
}

// isRestoreRefused reports whether the restore fails after a switch of shard, delay after its start.
func isRestoreRefused(t *testing.T, shard wire.ShardID, delay time.Duration) bool {
	service := &Service{Backend: recoveredBackend{newTableBackend(rootToken), shard, wire.Epoch(1).GetSwitchEpoch(restoreStartTime.Add(delay))}}
	_, err := service.UpdateRestoreRecord(t.Context(), rootToken, func(record *wire.Restore) error {
		record.AdvancePhase(wire.RestoreOpening, false)
		return nil
	})
	if err != nil && !errors.Is(err, publicapi.ErrPreconditionFailed) {
		t.Fatal(err)
	}
	return err != nil
}

func TestRestoreFailsAfterARecoveryOfTheSystemShard(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{-time.Minute: false, 0: false, time.Minute: true, 2 * time.Hour: false} {
		if isRefused := isRestoreRefused(t, wire.SystemShard, delay); isRefused != expected {
			t.Errorf("with a switch %v after the start, isRefused=%t, expected %t", delay, isRefused, expected)
		}
	}
}

func TestRestoreFailsAfterARecoveryOfADataShard(t *testing.T) {
	var violation error
	if !isRestoreRefused(t, 1, time.Minute) {
		violation = errors.New("the restore has recorded that every key is stored, after a generation switch of shard 1")
	}
	knownbug.ExpectFailure(t, "bug-waiver-keeps-change-count", violation)
}
