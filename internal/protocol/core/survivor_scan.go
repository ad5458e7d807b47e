package core

import (
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/maintenance"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const maxSurvivorFetchCount = 4

// survivorScanStep is one call of ScanSurvivors.
type survivorScanStep struct {
	node    *Node
	request api.SurvivorScanRequest
	done    func(api.SurvivorScanResult, error)
	// isMissing has the objects that had no copy before the last fetch of the state.
	isMissing  map[wire.Reference]bool
	fetchCount int
}

// ScanSurvivors implements api.Operations.
func (n *Node) ScanSurvivors(request api.SurvivorScanRequest, done func(api.SurvivorScanResult, error)) {
	if request.Shard == wire.SystemShard || !n.directory.HasShard(request.Shard) {
		done(api.SurvivorScanResult{}, api.ErrUnknownShard)
		return
	}
	step := &survivorScanStep{node: n, request: request, done: done, isMissing: map[wire.Reference]bool{}}
	if state := n.store.FindSurvivorState(request); state != nil {
		step.readState(state, nil)
	} else {
		step.fetchState()
	}
}

func (step *survivorScanStep) fetchState() {
	if step.fetchCount++; step.fetchCount > maxSurvivorFetchCount {
		step.done(api.SurvivorScanResult{}, api.ErrUnavailable)
	} else {
		step.node.store.FetchSurvivorState(step.request, step.readState)
	}
}

func (step *survivorScanStep) readState(state *tstore.SurvivorState, err error) {
	n, request := step.node, step.request
	if err != nil {
		step.done(api.SurvivorScanResult{}, err)
		return
	}
	restore, backup := n.directory.Catalog.Restore, api.ResetRequest{BackupVersion: request.BackupVersion, BackupFinishedAt: request.BackupFinishedAt}
	if state == nil || state.Source.Version < request.BackupVersion || state.Source.PrecedesRestore(restore.ReplacedGeneration) {
		step.returnResult(api.SurvivorScanResult{LostRanges: []wire.KeyRange{{Start: request.Start}}})
		return
	}
	// Without a BackupVersion, the comparison of times can prove only that the state is newer.
	if isOlderThanBackup(state.Source, backup) {
		step.done(api.SurvivorScanResult{}, api.ErrBackupOrderUnknown)
		return
	}
	view := state.GetView(request.Start, 1, 0)
	n.maintainer.ReadSurvivorPage(view, request, func(page maintenance.SurvivorPage, err error) {
		if err != nil {
			step.done(api.SurvivorScanResult{}, err)
			return
		}
		// A group that still commits deletes the objects that it replaces, so only a later state proves a loss.
		if slices.ContainsFunc(page.LostObjects, func(object wire.Reference) bool { return !step.isMissing[object] }) {
			for _, object := range page.LostObjects {
				step.isMissing[object] = true
			}
			step.fetchState()
			return
		}
		if page.NextStart == "" {
			page.UndecidedRanges = wire.MergeKeyRanges(n.listUndecidedRanges(state.Source), math.MaxInt)
		}
		page.Version, page.DrawnAt, page.NewestWriteTime = view.Version, state.Source.DrawnAt, state.GetNewestWriteTime(n.endpoint.GetTimestamp())
		page.LacksRestoredKeys = view.IsRestoring && (view.Salvage == nil || !view.Salvage.KeepsRecords) || state.Source.PrecedesRestore(restore.ImportedGeneration)
		page.IsDiverged = n.store.IsClosedByDivergence(state.State)
		step.returnResult(page.SurvivorScanResult)
	})
}

func (step *survivorScanStep) returnResult(result api.SurvivorScanResult) {
	if result.NextStart == "" {
		step.node.store.ReleaseSurvivorState(step.request)
	}
	result.Generation = max(result.Version.GetGeneration(), step.node.directory.Catalog.Restore.MaxGeneration)
	step.done(result, nil)
}
