package refill

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// batch collects the inventories of one run of pages, for the waiters that need a part of it.
type batch struct {
	shard wire.ShardID
	// waiters and holders are ordered by node.
	waiters []*waiter
	holders wire.Holders
	replies map[wire.NodeID]*wire.InventoryReply
	// pages has the pages with records, and recentKeys the sorted keys whose records in those pages are superseded.
	pages      []wire.Page
	recentKeys []string
	// recordCount and byteCount measure the records that the inspections have returned.
	recordCount, byteCount int
}

// newBatch selects the pages in the ranges of due that the most candidates need. candidates is ordered by node, and has due.
func newBatch(state *index.State, due *waiter, candidates []*waiter) *batch {
	var allRanges []wire.KeyRange
	for _, candidate := range candidates {
		allRanges = append(allRanges, candidate.request.Ranges...)
	}
	selected := selectSharedRange(due.request.Ranges, allRanges)
	pageCount := batchPageCount
	if due.request.NeedsDatagrams {
		pageCount = 1
	}
	pages, _ := state.GetPageRun(state.FindPage(selected.Start).Start, pageCount)
	pages = slices.DeleteFunc(pages, func(row wire.Page) bool { return selected.End != "" && row.Start >= selected.End })
	view := state.GetView(selected.Start, len(pages), 0)
	b, keys := &batch{shard: state.Shard, replies: map[wire.NodeID]*wire.InventoryReply{}}, wire.KeyRange{Start: view.Pages[0].Start, End: view.End}
	var nodes []wire.NodeID
	for _, candidate := range candidates {
		if node := candidate.caller.Node; slices.ContainsFunc(candidate.request.Ranges, func(needed wire.KeyRange) bool { return areOverlapping(needed, keys) }) {
			candidate.isInBatch, b.waiters, nodes = true, append(b.waiters, candidate), append(nodes, node)
			b.replies[node] = &wire.InventoryReply{Sequence: state.GetCommittedCopySequence(node), Keys: keys, IsComplete: true}
		}
	}
	b.holders, b.pages = wire.NewHolders(nodes), slices.DeleteFunc(view.Pages, func(row wire.Page) bool { return row.RecordCount == 0 })
	for position := range b.pages {
		b.addReference(&b.pages[position].Object)
	}
	for _, record := range view.Records {
		b.recentKeys = append(b.recentKeys, record.Key)
		b.addReference(record.Value)
	}
	return b
}

// addReference ignores nil.
func (b *batch) addReference(reference *wire.Reference) {
	if reference == nil {
		return
	}
	for _, holder := range reference.Holders.GetNodes() {
		if reply := b.replies[holder]; reply != nil {
			reply.Held = append(reply.Held, *reference)
		}
	}
}

// addInspection takes the result of pstore.Store.InspectPage.
func (b *batch) addInspection(inspection *wire.InspectPageReply, err error) {
	if err != nil {
		for _, served := range b.waiters {
			b.replies[served.caller.Node].IsComplete = false
		}
		return
	}
	for _, record := range inspection.Held {
		b.recordCount, b.byteCount = b.recordCount+1, b.byteCount+page.GetRecordSize(&record)
		if _, isSuperseded := slices.BinarySearch(b.recentKeys, record.Key); !isSuperseded {
			b.addReference(record.Value)
		}
	}
}

// getSharedByteCount estimates the bytes of the inspections beyond those that the largest inventory alone would take.
func (b *batch) getSharedByteCount() int {
	maxHeldCount := 0
	for _, served := range b.waiters {
		maxHeldCount = max(maxHeldCount, len(b.replies[served.caller.Node].Held))
	}
	if len(b.waiters) == 1 || maxHeldCount >= b.recordCount {
		return 0
	}
	return b.byteCount * (b.recordCount - maxHeldCount) / b.recordCount
}
