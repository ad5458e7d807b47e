package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxHolderProbeCount keeps one stalled sync from ending a restore.
const maxHolderProbeCount = 3

// checkImportPossible refuses a restore that could store no key after it has closed the shards.
func (job *restorer) checkImportPossible(ctx context.Context, record client.RestoreRecord, states []client.RestoreState) (err error) {
	for probeCount := 1; record.AreHoldersUnavailable; probeCount++ {
		if probeCount == maxHolderProbeCount {
			return errors.New(`too few nodes store copies, or those of only one zone: see "shiftkv status --check", and start or remove the nodes that are down`)
		}
		if record, err = getRestoreRecord(ctx, job.cluster); err != nil {
			return err
		}
	}
	for shard, state := range states {
		if state.WriteIDFloor.After(record.ClusterTime.ToTime().Add(2 * wire.MaxClockSkew)) {
			return fmt.Errorf("shard %d refuses all write IDs before %s, because its clocks were ahead: wait until then, or restore into a new cluster",
				shard, state.WriteIDFloor.UTC().Format(time.RFC3339))
		}
	}
	if record.IsDiskFull {
		return job.checkFreedSpace(ctx)
	}
	return nil
}
