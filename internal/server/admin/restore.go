package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxImporterClockLead bounds the time after a restore in which the shard refuses new write IDs as expired.
// The floor follows the imports, so it takes the later of two clocks. The restore of a whole cluster sets its
// floor before the imports, takes the earlier clock, and so tolerates more skew.
const maxImporterClockLead = 5 * time.Second

// derivedIDRefusalDuration covers the 15 minutes in which a lost result would have stopped a copy of a write without an ID.
const derivedIDRefusalDuration = 15*time.Minute + wire.DerivedIDInterval

// CheckRestoreToken refuses an administrator's token that cannot import every key.
func CheckRestoreToken(actor wire.Token) *publicapi.Problem {
	if actor.Prefix != "" || actor.IsCreateOnly || actor.Roles&wire.RoleWrite == 0 {
		return publicapi.ErrForbidden.WithDetail("a restore needs the roles admin and write, and no key prefix or restriction to new keys")
	}
	return nil
}

// IsResetGeneration reports whether a shard's current generation started with a reset, and not with the restore of all shards.
func IsResetGeneration(epoch wire.Epoch, version wire.Version) bool {
	return epoch.GetGeneration() == version.GetGeneration()
}

// checkRestore returns the cluster time with which it has compared request.Time.
func (s *Service) checkRestore(ctx context.Context, actor wire.Token, request adminapi.ShardRestore) (wire.Timestamp, error) {
	if problem := CheckRestoreToken(actor); problem != nil {
		return 0, problem
	}
	if request.Shard == wire.SystemShard || int(request.Shard) > s.Genesis.ShardCount {
		return 0, adminapi.ErrRefused.WithDetail("shard must be from 1 to %d; the system shard cannot be restored alone", s.Genesis.ShardCount)
	}
	now, err := s.MeasureClusterTime(ctx)
	if err == nil && request.Time > now.Add(maxImporterClockLead) {
		err = adminapi.ErrRefused.WithDetail("time is %d, more than %v after the cluster's %d; correct the clock", request.Time, maxImporterClockLead, now)
	}
	return now, err
}

// StartRestore implements adminapi.StartRestore. It resets a lost shard, or joins the restore in progress.
func (s *Service) StartRestore(ctx context.Context, actor wire.Token, request adminapi.ShardRestore) (adminapi.ShardRestore, error) {
	now, err := s.checkRestore(ctx, actor, request)
	if err != nil {
		return request, err
	}
	if !request.AcceptsDataLoss {
		return request, adminapi.ErrRefused.WithDetail("accept_data_loss must be set")
	}
	if catalog, err := s.GetCatalog(ctx, true); err != nil || catalog.Succession.IsFrozen {
		return request, cmp.Or(err, CheckRestoreAllowed(catalog.Succession))
	}
	status, err := s.GetClusterStatus(ctx, actor)
	switch {
	case err != nil:
	case status.Shards[request.Shard].IsAvailable:
		err = adminapi.ErrRefused.WithDetail("shard %d is available, so it is not lost", request.Shard)
	case status.Shards[request.Shard].IsRestoring && !IsResetGeneration(status.Shards[request.Shard].Epoch, status.Shards[request.Shard].Version):
		err = adminapi.ErrRefused.WithDetail("shard %d is part of a restore of all shards, so it is not lost", request.Shard)
	case status.Shards[request.Shard].IsRestoring:
		request.Generation = status.Shards[request.Shard].Epoch.GetGeneration()
	default:
		request.Generation, err = s.resetShard(ctx, actor, request, status, now.ToTime())
	}
	return request, err
}

func (s *Service) resetShard(
	ctx context.Context, actor wire.Token, request adminapi.ShardRestore, status adminapi.ClusterStatus, now time.Time,
) (wire.Generation, error) {
	// The catalog lacks the generations of format 2. A restore raises all shards alike, and the clock covers one that did not finish.
	generation := max(uint64(request.Generation), publicapi.GetClockGeneration(now)+1)
	for _, shard := range status.Shards {
		generation = max(generation, uint64(shard.Version)>>publicapi.GenerationShift+1)
	}
	if err := publicapi.ValidateGeneration(generation, now); err != nil {
		return 0, adminapi.ErrRefused.WithDetail("%v", err)
	}
	started, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(wire.Generation, error)) {
		operations.ResetShard(api.ResetRequest{
			Shard: request.Shard, MinGeneration: wire.Generation(generation), TokenHash: actor.Hash, WaivedNodes: request.WaivedNodes,
			BackupVersion: request.BackupVersion, BackupEndVersion: request.BackupEndVersion, IsDryRun: request.IsDryRun,
		}, done)
	})
	switch silent, isSilent := errors.AsType[*api.SilentSurvivorsError](err); {
	case errors.Is(err, api.ErrResetInProgress):
		err = adminapi.ErrRefused.WithDetail("%v; repeat the command when the shard is restoring", err)
	case isSilent:
		err = adminapi.ErrRefused.WithDetail("%v; start them with a program that runs the active format, or discard the writes that only they have with --without-nodes %s",
			err, adminapi.FormatNodeIDs(slices.Concat(request.WaivedNodes, silent.Nodes)))
	case errors.Is(err, api.ErrBackupOrderUnknown):
		err = newBackupOrderError(request.Shard)
	case errors.Is(err, api.ErrMembersRemain):
		err = adminapi.ErrRefused.WithDetail(`%v; remove the lost ones of nodes %v with "shiftkv node remove --lost-shard %d --accept-data-loss"`,
			err, status.Shards[request.Shard].Members, request.Shard)
	}
	return started, explainFenceError(err)
}

func explainFenceError(err error) error {
	if errors.Is(err, api.ErrNoFenceQuorum) {
		return adminapi.ErrRefused.WithDetail("%v; start the roster's nodes that are down, or restore the backup into a new cluster", err)
	}
	return err
}

func (s *Service) checkSalvaged(ctx context.Context, shard wire.ShardID) error {
	status, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	if err == nil && status.NeedsSalvage {
		return adminapi.ErrRefused.WithDetail("shard %d has kept a state from before its reset; complete POST %s, and then import the backup", shard, publicapi.SalvagePath)
	}
	return err
}

// waitForFence returns nil once the lost group of shard cannot answer any more.
func (s *Service) waitForFence(ctx context.Context, shard wire.ShardID) error {
	// maxWait leaves the rest of the request's timeout to the other steps.
	const maxWait = 5 * time.Second
	remaining, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(time.Duration, error)) { operations.FenceShard(shard, done) })
	if err != nil || remaining == 0 {
		return explainFenceError(err)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(min(remaining, maxWait)):
	}
	if remaining > maxWait {
		return adminapi.ErrFencePending.WithDetail("repeat the request on this node for %v", (remaining - maxWait).Round(time.Second))
	}
	return s.waitForFence(ctx, shard)
}

// FinishRestore implements adminapi.FinishRestore. It opens the shard to clients, and completes there the
// revocations that the lost state had.
func (s *Service) FinishRestore(ctx context.Context, actor wire.Token, request adminapi.ShardRestore) (adminapi.ShardRestore, error) {
	if _, err := s.checkRestore(ctx, actor, request); err != nil {
		return request, err
	}
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil {
		return request, err
	}
	end := &wire.RestoreEnd{CatalogVersion: catalog.Version, RestoredGeneration: request.Generation}
	switch status := s.getShardStatus(ctx, request.Shard); {
	case !status.IsAvailable && !status.IsRestoring:
		return request, api.ErrUnavailable
	case status.Epoch.GetGeneration() != request.Generation:
		return request, adminapi.ErrRefused.WithDetail("shard %d was reset in generation %d, not %d", request.Shard, status.Epoch.GetGeneration(), request.Generation)
	case status.IsRestoring:
		if err := s.checkSalvaged(ctx, request.Shard); err != nil {
			return request, err
		}
		if err := s.waitForFence(ctx, request.Shard); err != nil {
			return request, err
		}
		// The floor must exceed every ID that the lost group accepted, up to the end of the fence.
		now, err := s.MeasureClusterTime(ctx)
		if err != nil {
			return request, err
		}
		// A delayed import of an interrupted run would otherwise overwrite a client's write.
		end.WriteIDTime, end.DerivedIDTime = max(request.Time, now), now.Add(derivedIDRefusalDuration)
	}
	return request, s.updateMetadata(ctx, request.Shard, end)
}
