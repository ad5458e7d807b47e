package restore

import (
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/maintenance"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const maxSurvivorFetchCount = 4

// Salvager reads what remains of a shard: the pages of its state after a reset, or the newest state of any survivor.
type Salvager struct {
	endpoint    *rpc.Endpoint
	directory   *directory.Directory
	coordinator Coordinator
	store       *tstore.Store
	maintainer  *maintenance.Maintainer
	states      *survivorCache
}

// NewSalvager returns the salvager of one node.
func NewSalvager(endpoint *rpc.Endpoint, shards *directory.Directory, coordinator Coordinator, store *tstore.Store, maintainer *maintenance.Maintainer) *Salvager {
	return &Salvager{
		endpoint: endpoint, directory: shards, coordinator: coordinator, store: store, maintainer: maintainer,
		states: &survivorCache{endpoint: endpoint, directory: shards, store: store},
	}
}

// SalvagePage implements api.Operations.
func (s *Salvager) SalvagePage(request api.SalvageRequest, done func(api.SalvageResult, error)) {
	if !isDataShard(s.directory, request.Shard) {
		done(api.SalvageResult{}, api.ErrUnknownShard)
		return
	}
	s.maintainer.SalvagePage(request, func(result api.SalvageResult, err error) {
		if err != nil || !result.Salvage.HasResetSource {
			done(result, err)
			return
		}
		s.coordinator.RefreshCatalog(func(err error) {
			if reset := s.directory.Catalog.FindReset(request.Shard); reset != nil && reset.Source != nil {
				result.UndecidedRanges, result.SourceVersion = reset.Source.UndecidedRanges, reset.Source.Version
			}
			done(result, err)
		})
	})
}

// survivorScanStep is one call of ScanSurvivors.
type survivorScanStep struct {
	salvager *Salvager
	request  api.SurvivorScanRequest
	done     func(api.SurvivorScanResult, error)
	// isMissing has the objects that had no copy before the last fetch of the state.
	isMissing  map[wire.Reference]bool
	fetchCount int
}

// ScanSurvivors implements api.Operations.
func (s *Salvager) ScanSurvivors(request api.SurvivorScanRequest, done func(api.SurvivorScanResult, error)) {
	if !isDataShard(s.directory, request.Shard) {
		done(api.SurvivorScanResult{}, api.ErrUnknownShard)
		return
	}
	step := &survivorScanStep{salvager: s, request: request, done: done, isMissing: map[wire.Reference]bool{}}
	if state := s.states.findState(request); state != nil {
		step.readState(state, nil)
	} else {
		step.fetchState()
	}
}

func (step *survivorScanStep) fetchState() {
	if step.fetchCount++; step.fetchCount > maxSurvivorFetchCount {
		step.done(api.SurvivorScanResult{}, api.ErrUnavailable)
	} else {
		step.salvager.states.fetchState(step.request, step.readState)
	}
}

func (step *survivorScanStep) readState(state *survivorState, err error) {
	s, request := step.salvager, step.request
	if err != nil {
		step.done(api.SurvivorScanResult{}, err)
		return
	}
	restore := s.directory.Catalog.Restore
	if state == nil || isSuperseded(state.Source, request.BackupVersion, s.directory.Catalog) {
		step.returnResult(api.SurvivorScanResult{LostRanges: []wire.KeyRange{{Start: request.Start}}})
		return
	}
	if state.Source.Version < request.BackupEndVersion {
		step.done(api.SurvivorScanResult{}, api.ErrBackupOrderUnknown)
		return
	}
	view := state.GetView(request.Start, 1, 0)
	s.maintainer.ReadSurvivorPage(view, request, func(page maintenance.SurvivorPage, err error) {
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
			page.UndecidedRanges = wire.MergeKeyRanges(listUndecidedRanges(s.directory, state.Source), math.MaxInt)
		}
		page.Version, page.DrawnAt, page.NewestWriteTime = view.Version, state.Source.DrawnAt, s.store.GetNewestWriteTime(state.State)
		keepsRecords := view.Salvage != nil && view.Salvage.KeepsRecords
		page.LacksRestoredKeys = view.IsRestoring && !keepsRecords || state.Source.PrecedesRestore(restore.ImportedGeneration)
		page.IsDiverged = s.store.IsClosedByDivergence(state.State)
		newest := s.directory.GetDescriptor(request.Shard)
		page.IsOfEarlierGroup = request.IsForReset && newest.Group.Epoch > state.Source.Group.Epoch && (newest.IsEstablished || !newest.IsReset() && newest.Predecessor != state.Source.Group)
		keys := wire.KeyRange{Start: request.Start, End: page.NextStart}
		s.maintainer.ReadUndecidedWrites(state.undecidedRecords, keys, request, func(writes []api.UndecidedWrite, err error) {
			if page.UndecidedWrites = writes; err != nil {
				step.done(api.SurvivorScanResult{}, err)
			} else {
				step.returnResult(page.SurvivorScanResult)
			}
		})
	})
}

func (step *survivorScanStep) returnResult(result api.SurvivorScanResult) {
	if result.NextStart == "" {
		step.salvager.states.releaseState(step.request)
	}
	result.Generation = max(result.Version.GetGeneration(), step.salvager.directory.Catalog.Restore.MaxGeneration)
	step.done(result, nil)
}
