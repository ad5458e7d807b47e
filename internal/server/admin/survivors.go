package admin

import (
	"context"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newBackupOrderError(shard wire.ShardID) error {
	return adminapi.ErrRefused.WithDetail(`shard %d: %v, because the state is from during the backup, or the backup lacks shard_versions. `+
		`Use another backup, or choose with --prefer survivors or --prefer backup. To keep both, first save the state with "shiftkv backup salvage"`,
		shard, api.ErrBackupOrderUnknown)
}

// ScanSurvivors returns one page of scan. The caller authorizes it.
func (s *Service) ScanSurvivors(ctx context.Context, scan adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
	if scan.ScanID == 0 || scan.Shard == 0 || int(scan.Shard) > s.Genesis.ShardCount {
		return adminapi.SurvivorPage{}, publicapi.ErrMalformedRequest.WithDetail("scan_id must not be 0, and shard must be from 1 to %d", s.Genesis.ShardCount)
	}
	request := api.SurvivorScanRequest{
		ScanID: scan.ScanID, Shard: scan.Shard, Start: string(scan.Start), LostNodes: scan.LostNodes,
		BackupVersion: scan.BackupVersion, BackupEndVersion: scan.BackupEndVersion, IsForReset: scan.IsForReset,
	}
	result, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
		operations.ScanSurvivors(request, done)
	})
	if errors.Is(err, api.ErrSurvivorsSilent) {
		err = publicapi.ErrUnavailable.WithDetail("%v; start them, repair their peer links, or name them as lost; %s", err, adminapi.OutdatedRosterHint)
	} else if errors.Is(err, api.ErrBackupOrderUnknown) {
		err = newBackupOrderError(scan.Shard)
	}
	page := adminapi.SurvivorPage{
		NextStart: []byte(result.NextStart), LostRanges: publicapi.DescribeKeyRanges(result.LostRanges), UndecidedRanges: publicapi.DescribeKeyRanges(result.UndecidedRanges),
		Version: result.Version, Generation: result.Generation, CompleteBefore: result.DrawnAt, NewestWriteTime: result.NewestWriteTime,
		LacksRestoredKeys: result.LacksRestoredKeys, IsDiverged: result.IsDiverged, IsOfEarlierGroup: result.IsOfEarlierGroup,
	}
	for _, entry := range result.Entries {
		page.Entries = entrycodec.Append(page.Entries, entrycodec.Entry(entry))
	}
	for _, write := range result.UndecidedWrites {
		page.UndecidedWrites = append(page.UndecidedWrites, adminapi.UndecidedWrite{Key: []byte(write.Key), Value: write.Value, IsDeletion: write.IsDeletion})
	}
	for _, key := range result.KnownKeys {
		page.KnownKeys = append(page.KnownKeys, []byte(key))
	}
	return page, err
}
