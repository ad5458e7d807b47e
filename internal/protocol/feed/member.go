package feed

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// These bound one wire.ChangesReply, which a member builds in one task of its event loop.
	maxReplySize         = 1 << 20
	maxReplySegmentCount = 32
	maxViewPageCount     = 16
	// typicalPageValueSize is the size of the values that one page refers to, at 1 KB each.
	typicalPageValueSize = 64 << 10
)

// serveChanges makes this node answer a wire.ChangesRequest for its groups, from memory.
func serveChanges(endpoint *rpc.Endpoint, store *tstore.Store) {
	rpc.Handle(endpoint, func(caller rpc.Caller, request *wire.ChangesRequest) {
		store.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
			if state.Shard == wire.SystemShard || state.Metadata.IsRetired || store.IsClosedByDivergence(state) {
				caller.Refuse(wire.RefusalUnavailable)
			} else {
				caller.Reply(listChanges(state, request))
			}
		})
	})
}

func listChanges(state *index.State, request *wire.ChangesRequest) *wire.ChangesReply {
	log, position := state.GetChangeLog(), request.Position
	reply := &wire.ChangesReply{
		Position: state.GetChangePosition(), ExpiredSequence: log.GetExpiredSequence(), Version: state.Metadata.Version, IsRestoring: state.IsRestoring(),
	}
	if position == (wire.ChangePosition{}) {
		position = reply.Position
	}
	if reply.LastSequence = position.Sequence; checkPosition(position, reply) != nil {
		return reply
	}
	prefixes, remainingSize := request.Prefixes.GetPrefixes(), min(int(request.MaxSize), maxReplySize)
	hasRoom := func() bool { return remainingSize > 0 && len(reply.Segments) < maxReplySegmentCount }
	log.AscendSegments(position.Sequence, func(segment wire.Segment) bool {
		if segment.FirstSequence > reply.LastSequence+1 {
			return false
		}
		reply.Segments, reply.LastSequence, remainingSize = append(reply.Segments, segment), segment.LastSequence, remainingSize-int(segment.Object.Size)
		return hasRoom()
	})
	if hasRoom() {
		log.AscendTail(reply.LastSequence, func(change wire.Change) bool {
			if change.Sequence > reply.LastSequence+1 {
				// The next reply starts with the segment in between.
				return false
			}
			if reply.LastSequence = change.Sequence; wire.HasAnyPrefix(change.Record.Key, prefixes) {
				reply.Changes, remainingSize = append(reply.Changes, change), remainingSize-index.GetChangeSize(&change)
			}
			return hasRoom()
		})
	}
	if request.NeedsView && reply.LastSequence == reply.Position.Sequence {
		pages, _ := state.GetPageRun(state.FindPage(request.ViewKey).Start, min(1+int(request.MaxSize)/typicalPageValueSize, maxViewPageCount))
		pageCount := len(pages)
		if outside := slices.IndexFunc(pages[1:], func(page wire.Page) bool { return !wire.HasAnyPrefix(page.Start, prefixes) }); outside >= 0 {
			pageCount = 1 + outside
		}
		reply.View = state.GetView(request.ViewKey, pageCount, 0)
	}
	return reply
}
