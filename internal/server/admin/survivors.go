package admin

import (
	"context"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// ScanSurvivors returns one page of scan. The caller authorizes it.
func (s *Service) ScanSurvivors(ctx context.Context, scan adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
	if scan.ScanID == 0 || scan.Shard == 0 || int(scan.Shard) > s.Genesis.ShardCount {
		return adminapi.SurvivorPage{}, publicapi.ErrMalformedRequest.WithDetail("scan_id must not be 0, and shard must be from 1 to %d", s.Genesis.ShardCount)
	}
	request := api.SurvivorScanRequest{
		ScanID: scan.ScanID, Shard: scan.Shard, Start: string(scan.Start), LostNodes: scan.LostNodes,
		BackupVersion: scan.BackupVersion, BackupFinishedAt: scan.BackupFinishedAt,
	}
	result, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
		operations.ScanSurvivors(request, done)
	})
	if errors.Is(err, api.ErrSurvivorsSilent) {
		err = publicapi.ErrUnavailable.WithDetail("%v; start them, repair their peer links, or name them as lost; %s", err, adminapi.OutdatedRosterHint)
	} else if errors.Is(err, api.ErrBackupOrderUnknown) {
		err = adminapi.ErrRefused.WithDetail("%v; salvage with an earlier --fallback, or with none", err)
	}
	page := adminapi.SurvivorPage{
		NextStart: []byte(result.NextStart), LostRanges: publicapi.DescribeKeyRanges(result.LostRanges), UndecidedRanges: publicapi.DescribeKeyRanges(result.UndecidedRanges),
		Version: result.Version, Generation: result.Generation, CompleteBefore: result.DrawnAt, NewestWriteTime: result.NewestWriteTime,
		LacksRestoredKeys: result.LacksRestoredKeys, IsDiverged: result.IsDiverged,
	}
	for _, entry := range result.Entries {
		page.Entries = entrycodec.Append(page.Entries, entrycodec.Entry(entry))
	}
	for _, key := range result.KnownKeys {
		page.KnownKeys = append(page.KnownKeys, []byte(key))
	}
	return page, err
}
