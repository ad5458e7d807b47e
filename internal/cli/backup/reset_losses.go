package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ResetLosses lists the keys of one shard that may be absent or stale after its reset.
type ResetLosses struct {
	Shard  int
	Losses []Loss
	// BackupVersion identifies the backup that supplies the lost keys.
	BackupVersion wire.Version
	// UndecidedPath, unless empty, names the file with the values of the undecided writes.
	UndecidedPath string
}

// PredictResetLosses reads the state that the reset of restore would keep, and saves its undecided writes in a file whose
// path starts with pathPrefix. It changes nothing in the cluster.
func PredictResetLosses(ctx context.Context, scanPage PageScanner, restore adminapi.ShardRestore, pathPrefix string) (result ResetLosses, _ error) {
	scan := newSurvivorScan(int(restore.Shard), restore.WaivedNodes)
	result.BackupVersion = restore.BackupVersion
	scan.IsForReset, scan.BackupVersion, scan.BackupEndVersion = true, restore.BackupVersion, restore.BackupEndVersion
	shard, err := scanPage.scanShard(ctx, scan, func(adminapi.SurvivorPage) error { return nil })
	if result.Shard, result.Losses = int(restore.Shard), shard.losses; err == nil {
		result.UndecidedPath, err = saveUndecidedWrites(pathPrefix, shard.undecidedWrites)
	}
	return result, err
}

// PredictRemovalLosses returns the keys of shard whose committed state only lostNodes have. It omits the undecided
// writes, whose values stay on the other nodes.
func PredictRemovalLosses(ctx context.Context, scanPage PageScanner, shard wire.ShardID, lostNodes []wire.NodeID) (ResetLosses, error) {
	scan := newSurvivorScan(int(shard), lostNodes)
	scan.IsForReset = true
	scanned, err := scanPage.scanShard(ctx, scan, func(adminapi.SurvivorPage) error { return nil })
	return ResetLosses{Shard: int(shard), Losses: slices.DeleteFunc(scanned.losses, func(loss Loss) bool {
		return loss.Cause != causeNoState && loss.Cause != causeNoCopy && loss.Cause != causeEarlierGroup
	})}, err
}

// ListResetLosses returns the losses of a shard that is reset, and whose SalvageShard has returned salvage.
func ListResetLosses(shard int, salvage publicapi.Salvage) ResetLosses {
	total := adminapi.SurvivorPage{LostRanges: []publicapi.KeyRange{{}}}
	if salvage.KeepsRecords {
		total = adminapi.SurvivorPage{Version: 1, LostRanges: salvage.LostRanges, UndecidedRanges: salvage.UndecidedRanges}
	}
	return ResetLosses{Shard: shard, Losses: summarizeShard(shard, total).losses}
}

// mergeRanges returns the same ranges for any division of the same keys.
func (list ResetLosses) mergeRanges() (merged []wire.KeyRange) {
	var ranges []wire.KeyRange
	for _, loss := range list.Losses {
		ranges = append(ranges, wire.KeyRange{Start: string(loss.Keys.Start), End: string(loss.Keys.End)})
	}
	for _, next := range wire.MergeKeyRanges(ranges, math.MaxInt) {
		if last := len(merged) - 1; last >= 0 && merged[last].End == next.Start {
			merged[last].End = next.End
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// omitEarlierGroup removes the loss that covers the whole shard, although the shard keeps a state.
func (list ResetLosses) omitEarlierGroup() ResetLosses {
	list.Losses = slices.DeleteFunc(slices.Clone(list.Losses), func(loss Loss) bool { return loss.Cause == causeEarlierGroup })
	return list
}

// IsWithin reports whether other covers every key of list, which is a result of ListResetLosses.
func (list ResetLosses) IsWithin(other ResetLosses) bool {
	other = other.omitEarlierGroup()
	union := ResetLosses{Losses: slices.Concat(list.Losses, other.Losses)}
	return slices.Equal(union.mergeRanges(), other.mergeRanges())
}

// CheckAccepted refuses any loss unless one of acceptedCodes identifies exactly these keys and this backup, so that nobody accepts an unknown loss.
func (list ResetLosses) CheckAccepted(acceptedCodes ...string) error {
	unreadable := list.omitEarlierGroup()
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %t %q", list.Shard, list.BackupVersion, len(unreadable.Losses) < len(list.Losses), unreadable.mergeRanges()))
	code := fmt.Sprintf("%x", digest[:4])
	if len(list.Losses) == 0 || slices.Contains(acceptedCodes, code) {
		return nil
	}
	return fmt.Errorf("%sTo accept that these keys may be absent or stale, add --accept-stale-keys %s", formatLosses(list.Losses, list.UndecidedPath), code)
}
