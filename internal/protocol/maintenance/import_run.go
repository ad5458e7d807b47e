package maintenance

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// UpdateImportRun commits the command of request in its shards. One shard's error does not stop the others, so that
// a failed import is closed wherever that is possible.
func (m *Maintainer) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	total := api.ImportRunResult{StartVersions: map[wire.ShardID]wire.Version{}}
	var firstError error
	request.Command.ConfirmsStart, request.Command.RecomputesStart = true, true
	request.Command.RefusesByConfirmedStart, request.Command.RefusesLateRuns = true, true
	rpc.RunParallel(len(request.Shards), importParallelism, func(position int, done func(error)) {
		shard, body := request.Shards[position], request.Command
		command := wire.Command{Body: &body, Token: wire.GetTokenTag(request.TokenHash)}
		resetVersion := m.directory.Catalog.GetResetVersion(shard)
		body.PrecedesReset = request.StartCatalogVersion != 0 && request.StartCatalogVersion < resetVersion
		m.groups.Propose(shard, wire.ClassMaintenance, command, m.newOperation(shard).Deadline, func(result wire.Result, err error) {
			if err == nil {
				err = getImportRunError(result.Status)
			}
			if err == nil && request.AssumedCatalogVersion != 0 && request.AssumedCatalogVersion < resetVersion {
				err = api.ErrAssumedStartOutdated
			}
			// These errors ask for a flag, so they must not hide a shard that needs the command again, or refuses it permanently.
			if firstError == nil || err != nil && (errors.Is(firstError, api.ErrImportUnconfirmed) || errors.Is(firstError, api.ErrAssumedStartOutdated)) {
				firstError = err
			}
			if shard == wire.SystemShard {
				total.StartCatalogVersion = max(result.Version, result.ConfirmedVersion)
			}
			if result.Version != 0 {
				total.StartVersions[shard] = result.Version
			}
			if result.ImportCounts != nil {
				total.Counts = total.Counts.Add(*result.ImportCounts)
			}
			done(nil)
		})
	}, func(error) { done(total, firstError) })
}

func getImportRunError(status wire.Status) error {
	switch status {
	case wire.StatusApplied:
		return nil
	case wire.StatusImportEnded:
		return api.ErrImportEnded
	case wire.StatusImportOutdated:
		return api.ErrImportOutdated
	case wire.StatusAssumedStartOutdated:
		return api.ErrAssumedStartOutdated
	case wire.StatusOutdated:
		return api.ErrImportPartUndecided
	case wire.StatusImportUnconfirmed:
		return api.ErrImportUnconfirmed
	case wire.StatusCancelled:
		return api.ErrWriteCancelled
	case wire.StatusIDExpired:
		return api.ErrWriteIDExpired
	case wire.StatusFull:
		return api.ErrShardFull
	case wire.StatusRestoring:
		return api.ErrRestoring
	default:
		return api.ErrUnavailable
	}
}
