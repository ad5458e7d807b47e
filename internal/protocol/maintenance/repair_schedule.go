package maintenance

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// repairPlanInterval separates two searches for a shortfall, unless an operator waits for the repairs.
	repairPlanInterval = 2 * time.Second
	// countBatchSize and repairBatchSize bound the pages that one search counts or repairs.
	countBatchSize  = 32
	repairBatchSize = 64
	// minRepairRate, in bytes per second for each node, is about relocation's rate at full scale. A cluster with
	// little data relocates so slowly that a few missing copies would otherwise wait for hours.
	minRepairRate = 10e3
)

// repairSchedule is the part of a leader's plan that restores missing copies.
type repairSchedule struct {
	isRunning bool
	// nextStartAt is when the rate limit allows the next count or repair.
	nextStartAt time.Duration
	// failureCounts counts the failed repairs of each page, so that a lost object does not starve the others.
	failureCounts map[wire.Seed]int
}

// orderPages returns a random batch of pages to count, and all pages to repair, with the fewest copies first.
func (r *repairSchedule) orderPages(shortfall index.CopyShortfall, random *rand.Rand) (uncounted, underReplicated []*wire.Page) {
	for _, pages := range append(shortfall.ByCopyCount, shortfall.Uncounted) {
		random.Shuffle(len(pages), func(first, second int) { pages[first], pages[second] = pages[second], pages[first] })
	}
	underReplicated = slices.Concat(shortfall.ByCopyCount...)
	slices.SortStableFunc(underReplicated, func(first, second *wire.Page) int {
		return r.failureCounts[first.Object.Seed] - r.failureCounts[second.Object.Seed]
	})
	return shortfall.Uncounted[:min(len(shortfall.Uncounted), countBatchSize)], underReplicated
}

// isRepairUrgent reports whether an operator waits for the repair of page, after a drain or a join.
// While relocation is paused, every repair keeps to the rate limit.
func (m *Maintainer) isRepairUrgent(page *wire.Page) bool {
	catalog := m.directory.Catalog
	if catalog.Settings.IsRelocationPaused {
		return false
	}
	return catalog.Roster.HasLeavingNode || len(catalog.Roster.AbsentNodes) == 0 && page.OldestPlacedAt < catalog.Settings.RepairBefore
}

// scheduleRepairs counts the copies of the pages whose count is outdated, and repairs the pages with the fewest.
func (m *Maintainer) scheduleRepairs(s *schedule, state *index.State) {
	catalog, now := m.directory.Catalog, m.endpoint.Clock.Now()
	if s.repair.isRunning || now < s.repair.nextStartAt || m.store.IsLayoutFrozen {
		return
	}
	uncounted, pages := s.repair.orderPages(state.GetCopyShortfall(catalog.Roster.Holders), m.endpoint.Random)
	interval, parallelism := repairPlanInterval, 1
	if urgent := slices.DeleteFunc(slices.Clone(pages), func(page *wire.Page) bool { return !m.isRepairUrgent(page) }); len(urgent) > 0 || slices.ContainsFunc(uncounted, m.isRepairUrgent) {
		pages, interval, parallelism = urgent, planInterval, maxRelocationJobs
	}
	s.repair.isRunning, s.repair.nextStartAt = true, now
	m.countCopies(state.Shard, uncounted, func() {
		rpc.RunParallel(min(len(pages), repairBatchSize), parallelism, func(index int, done func(error)) {
			if s.repair.nextStartAt >= now+repairPlanInterval {
				done(nil)
			} else {
				m.startRepair(s, state.Shard, pages[index], func() { done(nil) })
			}
		}, func(error) {
			s.repair.isRunning, s.repair.nextStartAt = false, max(s.repair.nextStartAt, now+interval)
			if parallelism > 1 {
				m.endpoint.Clock.RunAfter(interval, func() { m.scheduleIfLeader(state.Shard) })
			}
		})
	})
}

// countCopies has a holder of each page count the copies of its values, and commits the results.
func (m *Maintainer) countCopies(shard wire.ShardID, pages []*wire.Page, done func()) {
	var updates []wire.PageCopies
	rpc.RunParallel(len(pages), copyParallelism, func(index int, done func(error)) {
		m.objects.InspectPage(m.newOperation(shard), pages[index], "", func(inspection *wire.InspectPageReply, err error) {
			if err == nil {
				update := m.getPageCopies(shard, pages[index], pages[index].Object.Holders, nil)
				update.MinCopyCount, update.CountedVersion = min(update.MinCopyCount, inspection.MinCopyCount), min(update.CountedVersion, inspection.CountedVersion)
				update.HasFewHolders = update.HasFewHolders || inspection.HasFewHolders && m.marksFewHolders(shard)
				update.IsDrained = update.IsDrained && inspection.IsDrained
				updates = append(updates, update)
			}
			done(nil)
		})
	}, func(error) {
		if len(updates) == 0 {
			done()
		} else {
			m.commitPageCopies(shard, updates, new(newCopies), func(error) { done() })
		}
	})
}

func (m *Maintainer) marksFewHolders(shard wire.ShardID) bool {
	return m.directory.GetDescriptor(shard).GetFormat() >= wire.SafetyFormat
}

func (m *Maintainer) getPageCopies(shard wire.ShardID, page *wire.Page, pageHolders wire.Holders, records []wire.Record) wire.PageCopies {
	holders := m.directory.Catalog.Roster.Holders
	return wire.PageCopies{
		Start: page.Start, Seed: page.Object.Seed, Revision: page.Revision, CountedVersion: holders.Version,
		MinCopyCount:  uint8(min(holders.GetReportedCopyCount(pageHolders.GetNodes()), holders.GetMinCopyCount(records))),
		HasFewHolders: m.marksFewHolders(shard) && (page.RecordCount > 0 && holders.HasFewHolders(pageHolders) || holders.HasValueWithFewHolders(records)),
		IsDrained:     m.marksFewHolders(shard) && holders.IsDrained(pageHolders) && holders.AreValuesDrained(records),
	}
}

func (m *Maintainer) commitPageCopies(shard wire.ShardID, updates []wire.PageCopies, copies *newCopies, done func(error)) {
	m.groups.Propose(shard, wire.ClassMaintenance, copies.newCommand(&wire.CopyUpdate{Pages: updates}, 0), m.newOperation(shard).Deadline, func(_ wire.Result, err error) { done(err) })
}

// startRepair has a random node repair page, unless it has changed or is busy, and charges the rate limit.
func (m *Maintainer) startRepair(s *schedule, shard wire.ShardID, page *wire.Page, done func()) {
	state, seed := m.store.GetLedState(shard), page.Object.Seed
	if state == nil || state.Epoch != s.epoch || state.FindPage(page.Start) != page || s.busyUntil[seed] > m.endpoint.Clock.Now() {
		done()
		return
	}
	s.busyUntil[seed] = m.endpoint.Clock.Now() + relocateTimeout
	m.callWorker(m.directory.Catalog.Roster.Order, &wire.RepairRequest{View: *state.GetView(page.Start, 1, 0)}, relocateTimeout, func(reply wire.Value) {
		s.busyUntil[seed] = m.endpoint.Clock.Now() + planInterval
		if cost, isRepaired := reply.(*wire.RepairReply); !isRepaired {
			s.repair.failureCounts[seed]++
			s.repair.nextStartAt = max(s.repair.nextStartAt, m.endpoint.Clock.Now()) + failureBackoff
		} else if !m.isRepairUrgent(page) {
			s.repair.nextStartAt += m.getRepairDuration(cost, state.GetPageCount())
		}
		done()
	})
}

// getRepairDuration returns the time in which the relocation of a shard of pageCount pages, or else minRepairRate,
// writes as many bytes as a repair did.
func (m *Maintainer) getRepairDuration(cost *wire.RepairReply, pageCount int) time.Duration {
	catalog := m.directory.Catalog
	relocationRate := float64(cost.RangeBytes) * float64(pageCount) / catalog.Settings.RelocationPeriod.Seconds()
	minRate := minRepairRate * float64(len(catalog.Roster.Nodes)) / float64(m.directory.GetShardCount())
	return time.Duration(float64(cost.WrittenBytes) / max(relocationRate, minRate) * float64(time.Second))
}
