package maintenance

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// addCopiesTimeout ends the copying early enough for a repair to commit within relocateTimeout.
	addCopiesTimeout = relocateTimeout / 3
	// maxSubstitutesSize, in bytes, bounds the growth of a row of the page table, which every rotation copies.
	maxSubstitutesSize = 96
)

// repair adds the missing copies of the objects in the key range of one page. The existing copies stay. It lists the
// new ones in the page's row if it can, because all copies of a new page are many times the size of those that it adds.
type repair struct {
	*rewrite
	holderSet *placement.HolderSet
	// candidates is one random order of the nodes for all objects, so that few substitutes describe the result.
	candidates []wire.NodeID
	// pagedChanges has an entry for each value in the page, and recent has the records outside it that gained a copy.
	pagedChanges []holderChange
	recent       []wire.Record
	cost         *wire.RepairReply
}

// holderChange has the holders of one object before and after a repair.
type holderChange struct{ before, after []wire.NodeID }

func (m *Maintainer) handleRepair(caller rpc.Caller, request *wire.RepairRequest) {
	cost := new(wire.RepairReply)
	m.serveRewrite(caller, &request.View, cost, func(loaded *rewrite, done func(error)) {
		roster := m.directory.Catalog.Roster
		r := &repair{rewrite: loaded, holderSet: roster.Holders, cost: cost}
		for _, position := range m.endpoint.Random.Perm(len(roster.Order)) {
			r.candidates = append(r.candidates, roster.Order[position])
		}
		r.candidates = m.endpoint.OrderCandidates(r.candidates, 0)
		r.repairValues(func() {
			row := &r.view.Pages[0]
			if added, exists := deriveSubstitutes(r.pagedChanges, r.candidates, r.holderSet); exists && len(row.Substitutes+added) <= maxSubstitutesSize {
				r.commitRow(row, row.Substitutes+added, done)
			} else {
				r.addCost(len(page.Encode(r.records)), r.holderSet.TargetCount)
				r.commitPages(done)
			}
		})
	})
}

func (r *repair) addCost(objectSize, writtenCopyCount int) {
	r.cost.RangeBytes += uint64(objectSize * r.holderSet.TargetCount)
	r.cost.WrittenBytes += uint64(objectSize * writtenCopyCount)
}

// repairObject passes done the new holders. Once those suffice, it omits the ones whose copies do not count.
func (r *repair) repairObject(object *wire.Reference, done func(holders []wire.NodeID)) {
	m := r.maintainer
	m.objects.AddCopies(m.newOperation(r.view.Shard), object, r.candidates, func(added []wire.CopySequence, failed []wire.NodeID) {
		if len(failed) > 0 {
			r.candidates = subtractNodes(r.candidates, failed)
		}
		r.addCost(int(object.Size), len(added))
		r.copies.sequences = append(r.copies.sequences, added...)
		holders := object.Holders.GetNodes()
		for _, sequence := range added {
			holders = append(holders, sequence.Node)
		}
		if counted := r.holderSet.SelectCountedHolders(holders); len(added) > 0 && r.holderSet.MayReplaceHolders(holders, counted) {
			holders = counted
		}
		done(holders)
	})
}

func (r *repair) repairValues(done func()) {
	clock := r.maintainer.endpoint.Clock
	deadline := clock.Now() + addCopiesTimeout
	rpc.RunParallel(len(r.records), r.parallelism, func(index int, done func(error)) {
		record := &r.records[index]
		if clock.Now() >= deadline {
			r.candidates = nil
		}
		if record.Value == nil {
			done(nil)
			return
		}
		r.repairObject(record.Value, func(holders []wire.NodeID) {
			before := record.Value.Holders
			record.Value = new(*record.Value)
			record.Value.Holders = wire.NewHolders(holders)
			if !slices.ContainsFunc(r.view.Records, func(recent wire.Record) bool { return recent.Key == record.Key }) {
				r.pagedChanges = append(r.pagedChanges, holderChange{before.GetNodes(), holders})
			} else if record.Value.Holders != before {
				r.recent = append(r.recent, *record)
			}
			done(nil)
		})
	}, func(error) { done() })
}

// commitRow repairs the page itself, and updates its row. It fails if the whole repair has changed nothing.
func (r *repair) commitRow(page *wire.Page, substitutes wire.Substitutes, done func(error)) {
	commitHolders := func(holders []wire.NodeID) {
		update := r.maintainer.getPageCopies(r.view.Shard, page, wire.NewHolders(holders), r.records)
		if r.cost.WrittenBytes == 0 && update.MinCopyCount <= page.MinCopyCount {
			done(api.ErrUnavailable)
			return
		}
		update.Repair = &wire.PageRepair{Holders: wire.NewHolders(holders), Substitutes: substitutes, Recent: r.recent}
		r.maintainer.commitPageCopies(r.view.Shard, []wire.PageCopies{update}, &r.copies, done)
	}
	if page.RecordCount == 0 {
		commitHolders(nil)
	} else {
		r.repairObject(&page.Object, commitHolders)
	}
}

func subtractNodes(nodes, excluded []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool { return slices.Contains(excluded, node) })
}

// deriveSubstitutes returns substitutes under which every value has as many copies as after its change, keeps the holders
// that it needs, and lists no node without a copy. They exist if the values took their new holders from candidates in order.
func deriveSubstitutes(changes []holderChange, candidates []wire.NodeID, holderSet *placement.HolderSet) (_ wire.Substitutes, exists bool) {
	compareCandidates := func(first, second wire.NodeID) int {
		return slices.Index(candidates, first) - slices.Index(candidates, second)
	}
	var pairs [][]wire.NodeID
	for _, change := range changes {
		removed, added := subtractNodes(change.before, change.after), subtractNodes(change.after, change.before)
		slices.SortFunc(added, compareCandidates)
		for position, node := range added[:min(len(added), holderSet.TargetCount-holderSet.CountCopies(change.before))] {
			pair := []wire.NodeID{node, node}
			if position < len(removed) {
				pair[0] = removed[position]
			}
			if !slices.ContainsFunc(pairs, func(other []wire.NodeID) bool { return slices.Equal(other, pair) }) {
				pairs = append(pairs, pair)
			}
		}
	}
	slices.SortStableFunc(pairs, func(first, second []wire.NodeID) int { return compareCandidates(first[1], second[1]) })
	substitutes := wire.Substitutes(wire.NewHolders(slices.Concat(pairs...)))
	return substitutes, !slices.ContainsFunc(changes, func(change holderChange) bool {
		listed := substitutes.Apply(wire.NewHolders(change.before)).GetNodes()
		hasNodeWithoutCopy := len(subtractNodes(listed, slices.Concat(change.before, change.after))) > 0
		return hasNodeWithoutCopy || holderSet.CountCopies(listed) < holderSet.CountCopies(change.after) || !holderSet.MayReplaceHolders(change.before, listed)
	})
}
