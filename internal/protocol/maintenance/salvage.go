package maintenance

import (
	"errors"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxSalvageBytes ends a step once the values that it copies reach that size. One node sends all copies, as for an import request of that size.
const maxSalvageBytes = 1 << 20

// SalvagePage implements api.Operations.
func (m *Maintainer) SalvagePage(request api.SalvageRequest, done func(api.SalvageResult, error)) {
	m.salvagePage(request, nil, done)
}

// salvagePage takes a page as lost only if it is still in a view from after the check, because the holders also delete a
// replaced page. checked is the page that the last check found lost, or nil.
func (m *Maintainer) salvagePage(request api.SalvageRequest, checked *wire.Page, done func(api.SalvageResult, error)) {
	// The next step sees the outcome of a swap, so each page ends with a step that changes nothing.
	repeatStep := func(err error) {
		if errors.Is(err, errSwapRejected) {
			err = api.ErrUnavailable
		}
		done(api.SalvageResult{NextStart: request.Start}, err)
	}
	m.groups.RequestView(request.Shard, wire.ViewRequest{Key: request.Start}, m.newOperation(request.Shard).Deadline, func(view *wire.View, err error) {
		isDryRun := request.RestoreGeneration == 0
		if err == nil && !isDryRun {
			err = checkRestore(view, request.RestoreGeneration)
		}
		if err != nil {
			repeatStep(err)
			return
		}
		page, result := &view.Pages[0], api.SalvageResult{NextStart: view.End, IsComplete: view.End == ""}
		if result.IsComplete && view.Salvage != nil {
			result.Salvage = *view.Salvage
		}
		if checked != nil && checked.Object.Seed == page.Object.Seed && checked.Revision == page.Revision {
			lostRanges := []wire.KeyRange{{Start: page.Start, End: view.End}}
			if isDryRun {
				result.Salvage.LostRanges = slices.Concat(result.Salvage.LostRanges, lostRanges)
				done(result, nil)
			} else {
				m.rewriteSalvagedPage(view, lostRanges, repeatStep)
			}
			return
		}
		m.checkPageLoss(view.Shard, page, func(isLost bool, err error) {
			switch {
			case err != nil:
				repeatStep(err)
			case isLost:
				m.salvagePage(request, page, done)
			case !isDryRun && hasPageFromBeforeReset(view):
				m.rewriteSalvagedPage(view, nil, repeatStep)
			case !isDryRun && hasResetSource(view):
				m.loadRewrite(view, func(r *rewrite, err error) {
					if err != nil || len(r.selectRecordsFromBeforeReset()) == 0 {
						done(result, err)
					} else {
						r.commitSalvage(repeatStep)
					}
				})
			default:
				done(result, nil)
			}
		})
	})
}

// checkPageLoss does not count a copy in this node's cache, which other nodes cannot read.
func (m *Maintainer) checkPageLoss(shard wire.ShardID, page *wire.Page, done func(isLost bool, err error)) {
	switch {
	case page.RecordCount == 0:
		done(false, nil)
	case m.objects.NeedsFetch(&page.Object):
		m.objects.GetUnlessLost(m.newOperation(shard), &page.Object, func(_ []byte, isLost bool, err error) { done(isLost, err) })
	default:
		m.objects.CheckLoss(shard, &page.Object, done)
	}
}

func hasResetSource(view *wire.View) bool { return view.Salvage != nil && view.Salvage.HasResetSource }

// hasPageFromBeforeReset reports that the page of a kept state is an object of the lost group.
func hasPageFromBeforeReset(view *wire.View) bool {
	page := &view.Pages[0]
	return hasResetSource(view) && page.RecordCount > 0 && page.Object.Epoch.GetGeneration() < view.Version.GetGeneration()
}

// rewriteSalvagedPage takes the page of view as empty if lostRanges has its range.
func (m *Maintainer) rewriteSalvagedPage(view *wire.View, lostRanges []wire.KeyRange, done func(error)) {
	readable := *view
	if readable.Pages = slices.Clone(view.Pages); len(lostRanges) > 0 {
		readable.Pages[0].RecordCount = 0
	}
	m.loadRewrite(&readable, func(r *rewrite, err error) {
		if r.swap.LostRanges = lostRanges; err != nil {
			done(err)
		} else {
			r.commitSalvage(done)
		}
	})
}

// selectRecordsFromBeforeReset returns the kept records that one step copies.
func (r *rewrite) selectRecordsFromBeforeReset() (selected []*wire.Record) {
	byteCount := 0
	for position := range r.records {
		if record := &r.records[position]; hasResetSource(r.view) && byteCount < maxSalvageBytes && record.Version.GetGeneration() < r.view.Version.GetGeneration() {
			selected, byteCount = append(selected, record), byteCount+record.GetValueSize()
		}
	}
	return selected
}

// commitSalvage gives kept records a version of the new generation and new copies, and drops those whose value is lost.
// Later commits of the lost group may have used greater versions, and their deletions of the old copies may still arrive.
func (r *rewrite) commitSalvage(done func(error)) {
	m, selected := r.maintainer, r.selectRecordsFromBeforeReset()
	r.swap.IsSalvage = true
	rpc.RunParallel(len(selected), importParallelism, func(position int, done func(error)) {
		record := selected[position]
		if record.Version = r.view.Version; record.Value == nil {
			done(nil)
			return
		}
		m.objects.GetUnlessLost(m.newOperation(r.view.Shard), record.Value, func(data []byte, isLost bool, err error) {
			if r.superseded = append(r.superseded, record.Value); isLost {
				r.swap.LostRanges = append(r.swap.LostRanges, wire.NewSingleKeyRange(record.Key))
			}
			record.Inline, record.Value, record.IsTombstone = data, nil, isLost
			done(err)
		})
	}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		r.records = slices.DeleteFunc(r.records, func(record wire.Record) bool { return record.IsTombstone })
		r.commitPages(done)
	})
}

// isKeyKept reports that the state from before a reset has the value or the absence of key, so a restore skips it.
func isKeyKept(view *wire.View, key string, exists bool) bool {
	if view.Salvage == nil || !view.Salvage.KeepsRecords {
		return false
	}
	position, isRecent := slices.BinarySearchFunc(view.Records, key, func(record wire.Record, key string) int { return strings.Compare(record.Key, key) })
	return exists || isRecent && view.Records[position].IsTombstone || !index.IsKeyLost(*view.Salvage, key)
}
