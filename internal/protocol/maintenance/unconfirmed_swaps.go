package maintenance

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxUnconfirmedSwaps bounds the swaps that a node watches. The watermark collects the objects of any others.
	maxUnconfirmedSwaps = 256
	// The delay before each check of a swap doubles from stepTimeout, until it exceeds maxSwapCheckDelay.
	maxSwapCheckDelay = time.Hour
)

// unconfirmedSwap is a swap that was rejected or timed out. Another attempt of it may have committed, or may still do so.
// That is decided once oldSeed has left the page table, to which no seed returns. From then on, each of its old and
// new objects is garbage unless the shard refers to it.
type unconfirmedSwap struct {
	maintainer *Maintainer
	shard      wire.ShardID
	oldSeed    wire.Seed
	// start and end delimit the keys of the swap. An empty end is unbounded.
	start, end string
	// candidates holds the objects that no view after the decision has referred to.
	candidates map[wire.Seed]*wire.Reference
	delay      time.Duration
}

func (r *rewrite) watchUnconfirmedSwap() {
	m := r.maintainer
	if m.unconfirmedSwapCount >= maxUnconfirmedSwaps {
		return
	}
	m.unconfirmedSwapCount++
	swap := &unconfirmedSwap{
		maintainer: m, shard: r.view.Shard, oldSeed: r.swap.OldSeeds[0], start: r.view.Pages[0].Start, end: r.view.End,
		candidates: map[wire.Seed]*wire.Reference{}, delay: stepTimeout,
	}
	for _, object := range slices.Concat(r.superseded, r.listNewObjects()) {
		swap.candidates[object.Seed] = new(*object)
	}
	swap.scheduleCheck()
}

// listNewObjects returns the values and the pages that r has stored for its swap alone.
func (r *rewrite) listNewObjects() []*wire.Reference {
	objects := slices.Clone(r.copies.values)
	for index := range r.swap.NewPages {
		if page := &r.swap.NewPages[index].Object; page.Size > 0 {
			objects = append(objects, page)
		}
	}
	return objects
}

func (u *unconfirmedSwap) scheduleCheck() {
	if u.delay > maxSwapCheckDelay {
		u.maintainer.unconfirmedSwapCount--
		return
	}
	u.maintainer.endpoint.Clock.RunAfter(u.delay, func() { u.checkPages(u.start) })
	u.delay *= 2
}

// checkPages visits the pages from the one that covers key, and then deletes the remaining candidates.
func (u *unconfirmedSwap) checkPages(key string) {
	m := u.maintainer
	m.groups.GetView(u.shard, key, 0, m.newOperation(u.shard).Deadline, func(view *wire.View, err error) {
		if err != nil || view.Pages[0].Object.Seed == u.oldSeed {
			u.scheduleCheck()
			return
		}
		m.objects.LoadView(m.newOperation(u.shard), view, func(records []wire.Record, replaced []*wire.Reference, err error) {
			if err != nil {
				u.scheduleCheck()
				return
			}
			delete(u.candidates, view.Pages[0].Object.Seed)
			for _, record := range records {
				if record.Value != nil {
					delete(u.candidates, record.Value.Seed)
				}
			}
			for _, value := range replaced {
				delete(u.candidates, value.Seed)
			}
			if view.End != "" && (u.end == "" || view.End < u.end) {
				u.checkPages(view.End)
				return
			}
			m.unconfirmedSwapCount--
			m.DeleteSuperseded(u.shard, slices.SortedFunc(maps.Values(u.candidates), func(first, second *wire.Reference) int {
				return slices.Compare(first.Seed[:], second.Seed[:])
			})...)
		})
	})
}
