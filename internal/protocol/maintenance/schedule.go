package maintenance

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxFlushJobs and maxRelocationJobs bound the rewrites that one leader has started.
	maxFlushJobs      = 8
	maxRelocationJobs = 4
	flushTimeout      = 2 * stepTimeout
	relocateTimeout   = 10 * stepTimeout
	// failureBackoff keeps a page whose rewrite failed from being chosen again.
	failureBackoff = 2 * time.Second
	// planInterval is the least time between two passes over a shard's state.
	planInterval = 20 * time.Millisecond
	// budgetInterval is the time between two estimates of a shard's write rate.
	budgetInterval = 250 * time.Millisecond
	// The periodic scan skips pages younger than a quarter of the period, and runs 4/3 as fast to make up.
	minAgeDivisor = 4
	// priorityShare is the relocation rate of often-read pages, as a share of the periodic rate. It is
	// capped because an attacker can read too.
	priorityShare = 0.25
	// unknownPlacementTime replaces a placement time in the future, and precedes every real time.
	unknownPlacementTime wire.Timestamp = 1
)

// A periodic relocation copies everyValue of its page, and a flush noValue.
var everyValue, noValue = wire.PlacementLimit{Time: index.NeverPlaced}, wire.PlacementLimit{}

// schedule is a leader's plan for one shard and one epoch.
type schedule struct {
	epoch wire.Epoch
	// busyUntil holds, by seed, the pages that are being rewritten or whose rewrite failed recently.
	busyUntil       map[wire.Seed]time.Duration
	flushCount      int
	relocationCount int
	flushQueue      []index.Range
	nextFlushPlanAt time.Duration
	recentBudget    int
	nextBudgetAt    time.Duration
	// nextValueOffloadAt is the maximum duration while a value offload is running.
	nextValueOffloadAt time.Duration
	// scanCredit and priorityCredit count the relocations that the rate limits allow now.
	scanCredit     float64
	priorityCredit float64
	creditedAt     time.Duration
	nextScanAt     time.Duration
	// readCounts counts the lookups in each page that this leader served: a sample of the shard's reads.
	readCounts map[wire.Seed]int
	repair     repairSchedule
	// hasUnknownTime holds, by seed, the pages that were seen with a placement time in the future.
	hasUnknownTime map[wire.Seed]bool
	// urgentAttemptCounts counts the urgent relocations of each range.
	urgentAttemptCounts map[urgentAttempt]int
}

// CountPagedRead notes a lookup in page, if this node schedules the shard.
func (m *Maintainer) CountPagedRead(shard wire.ShardID, page *wire.Page) {
	if s := m.schedules[shard]; s != nil && s.epoch == m.directory.GetDescriptor(shard).Group.Epoch {
		s.readCounts[page.Object.Seed]++
	}
}

// Schedule starts the flushes and relocations that are due in a shard that this node leads.
func (m *Maintainer) Schedule(state *index.State) {
	if state.Shard == wire.SystemShard {
		return
	}
	now, s := m.endpoint.Clock.Now(), m.schedules[state.Shard]
	if s == nil || s.epoch != state.Epoch {
		// Random initial credit keeps the mean rate when it is below one relocation an epoch.
		s = &schedule{
			epoch: state.Epoch, busyUntil: map[wire.Seed]time.Duration{}, readCounts: map[wire.Seed]int{}, urgentAttemptCounts: map[urgentAttempt]int{},
			scanCredit: m.endpoint.Random.Float64(), priorityCredit: m.endpoint.Random.Float64(), creditedAt: now,
			repair: repairSchedule{failureCounts: map[wire.Seed]int{}}, hasUnknownTime: map[wire.Seed]bool{},
		}
		m.schedules[state.Shard] = s
		m.dropScheduleLater(state.Shard, s)
	}
	m.scheduleFlushes(s, state)
	if now >= s.nextScanAt && !m.store.IsLayoutFrozen {
		m.scheduleRelocations(s, state)
	}
	m.scheduleRepairs(s, state)
	m.scheduleValueOffload(s, state)
}

func (m *Maintainer) scheduleIfLeader(shard wire.ShardID) {
	if state := m.store.GetLedState(shard); state != nil {
		m.Schedule(state)
	}
}

func (m *Maintainer) dropScheduleLater(shard wire.ShardID, s *schedule) {
	m.endpoint.Clock.RunAfter(m.directory.Catalog.Settings.EpochDuration, func() {
		switch {
		case m.schedules[shard] != s:
		case m.store.GetLedState(shard) == nil:
			delete(m.schedules, shard)
		default:
			m.dropScheduleLater(shard, s)
		}
	})
}

func (m *Maintainer) getRecentBudget(s *schedule, state *index.State) int {
	if now := m.endpoint.Clock.Now(); now >= s.nextBudgetAt {
		s.recentBudget, s.nextBudgetAt = state.GetRecentBudget(m.endpoint.GetUnverifiedTimestamp()), now+budgetInterval //nolint:forbidigo // It only sizes a flush.
	}
	return cmp.Or(m.config.RecentBudget, s.recentBudget)
}

// getIdleRanges returns the ranges that no rewrite is using.
func (m *Maintainer) getIdleRanges(s *schedule, state *index.State, now time.Duration) []index.Range {
	maps.DeleteFunc(s.busyUntil, func(_ wire.Seed, until time.Duration) bool { return now >= until })
	bounds := m.directory.GetPlacementBounds()
	bounds.Earliest = unknownPlacementTime
	ranges := state.GetCorrectedRanges(bounds)
	if m.endpoint.HasClusterTime() {
		s.retainUnknownTimes(ranges)
	}
	return slices.DeleteFunc(ranges, func(summary index.Range) bool { return s.busyUntil[summary.Page.Object.Seed] != 0 })
}

// retainUnknownTimes keeps a placement time unknown after it has passed. Otherwise, after a backward step of the clocks,
// the pages that have already moved would precede the others of their epoch.
func (s *schedule) retainUnknownTimes(ranges []index.Range) {
	for position, summary := range ranges {
		if seed := summary.Page.Object.Seed; summary.OldestPlacedAt == unknownPlacementTime {
			s.hasUnknownTime[seed] = true
		} else if s.hasUnknownTime[seed] && summary.OldestPlacedAt != index.NeverPlaced {
			ranges[position].OldestPlacedAt = unknownPlacementTime
		}
	}
}

// scheduleFlushes flushes the fullest pages while recent is over its budget.
func (m *Maintainer) scheduleFlushes(s *schedule, state *index.State) {
	now, budget := m.endpoint.Clock.Now(), m.getRecentBudget(s, state)
	if len(s.flushQueue) == 0 && s.flushCount < maxFlushJobs && state.GetRecentSize()-state.GetFreshSize() > budget && now >= s.nextFlushPlanAt {
		s.nextFlushPlanAt = now + planInterval
		ranges := m.getIdleRanges(s, state, now)
		slices.SortStableFunc(ranges, func(first, second index.Range) int { return second.RecentSize - first.RecentSize })
		// Ranges that are being flushed already do not count, and a sixteenth of slack saves passes.
		excess := budget/16 - budget
		for _, summary := range ranges {
			excess += summary.RecentSize
		}
		for ; excess > 0; ranges = ranges[1:] {
			s.flushQueue, excess = append(s.flushQueue, ranges[0]), excess-ranges[0].RecentSize
		}
	}
	for len(s.flushQueue) > 0 && s.flushCount < maxFlushJobs {
		summary := s.flushQueue[0]
		if s.flushQueue = s.flushQueue[1:]; state.FindPage(summary.Page.Start) != summary.Page {
			continue
		}
		// A page that is always being flushed is never idle for the relocation scan.
		if s.relocationCount < maxRelocationJobs && m.takeScanTurn(s, summary, true) {
			m.startJob(s, state, summary.Page, everyValue)
		} else {
			m.startJob(s, state, summary.Page, noValue)
		}
	}
}

// getAge returns the age of a range's oldest placement.
func (m *Maintainer) getAge(summary index.Range) time.Duration {
	return time.Duration(int64(m.endpoint.GetUnverifiedTimestamp()-summary.OldestPlacedAt)) * time.Millisecond //nolint:forbidigo // It only paces the scan.
}

// takeScanTurn reports whether the periodic scan relocates a range now, and if so spends its credit. With
// mayOverdraw, a range that is about to outlast the period needs no credit.
func (m *Maintainer) takeScanTurn(s *schedule, summary index.Range, mayOverdraw bool) bool {
	settings, age := m.directory.Catalog.Settings, m.getAge(summary)
	period := settings.RelocationPeriod
	if settings.IsRelocationPaused || m.store.IsLayoutFrozen || summary.OldestPlacedAt == index.NeverPlaced || age < period/minAgeDivisor {
		return false
	}
	if s.scanCredit < 1 && (!mayOverdraw || age < period-period/8) {
		return false
	}
	s.scanCredit = max(0, s.scanCredit-1)
	return true
}

// scheduleRelocations starts, in this order: what the settings ask for now, the oldest pages at the
// periodic rate, and the most-read page that has been in place for over an epoch.
func (m *Maintainer) scheduleRelocations(s *schedule, state *index.State) {
	now, settings := m.endpoint.Clock.Now(), m.directory.Catalog.Settings
	period := settings.RelocationPeriod
	rate := float64(state.GetPageCount()) / (period - period/minAgeDivisor).Seconds()
	elapsed := (now - s.creditedAt).Seconds()
	// An idle leader scans once a second. The cap must hold the credit of that second and the remainder of the last scan.
	s.scanCredit = min(s.scanCredit+rate*elapsed, 1+max(1, rate))
	s.priorityCredit = min(s.priorityCredit+max(rate*priorityShare, 1/settings.EpochDuration.Seconds())*elapsed, 2)
	s.creditedAt, s.nextScanAt = now, now+min(time.Second, max(planInterval, time.Duration(float64(time.Second)/rate)))
	ranges := m.getIdleRanges(s, state, now)
	for _, summary := range ranges {
		// No flush or relocation selects an empty page, so it is merged into the next one here.
		if summary.Page.RecordCount == 0 && summary.End != "" && s.flushCount < maxFlushJobs/2 {
			m.startJob(s, state, summary.Page, noValue)
		}
	}
	m.flushDeletedKeys(s, state, ranges)
	if settings.IsRelocationPaused {
		return
	}
	ranges = slices.DeleteFunc(ranges, func(summary index.Range) bool { return summary.OldestPlacedAt == index.NeverPlaced })
	// Epochs come first, because no clock can reorder them.
	slices.SortStableFunc(ranges, func(first, second index.Range) int {
		return cmp.Or(cmp.Compare(first.OldestEpoch, second.OldestEpoch), cmp.Compare(first.OldestPlacedAt, second.OldestPlacedAt))
	})
	m.startUrgentJobs(s, state, ranges)
	var mostRead *wire.Page
	for position, summary := range ranges {
		switch readCount := s.readCounts[summary.Page.Object.Seed]; {
		case s.relocationCount >= maxRelocationJobs:
			return
		case m.takeScanTurn(s, summary, position == 0):
			m.startJob(s, state, summary.Page, everyValue)
		case m.getAge(summary) > settings.EpochDuration && readCount > 0 && (mostRead == nil || readCount > s.readCounts[mostRead.Object.Seed]):
			mostRead = summary.Page
		}
	}
	if mostRead != nil && s.priorityCredit >= 1 {
		s.priorityCredit--
		m.startJob(s, state, mostRead, everyValue)
	}
}

// getJobView returns the view of page, together with the following pages while they all fit half a page, or
// all before are empty.
func (m *Maintainer) getJobView(s *schedule, state *index.State, page *wire.Page) *wire.View {
	const maxMergedPages = 16
	pageCount, size := 0, 0
	pages, _ := state.GetPageRun(page.Start, maxMergedPages)
	for _, next := range pages {
		// A page is split by the size of its whole keys. Its object omits their prefix, which is about as long as Start.
		nextSize := int(next.Object.Size) + next.RecordCount*len(next.Start)
		if size > 0 && size+nextSize > m.config.PageSize/2 || s.busyUntil[next.Object.Seed] != 0 {
			break
		}
		pageCount, size = pageCount+1, size+nextSize
	}
	return state.GetView(page.Start, pageCount, 0)
}

// startJob has a random node rewrite page, so that the leader does not carry the shard's whole traffic.
func (m *Maintainer) startJob(s *schedule, state *index.State, page *wire.Page, relocation wire.PlacementLimit) {
	if s.busyUntil[page.Object.Seed] != 0 {
		return
	}
	request := &wire.RewriteRequest{View: *m.getJobView(s, state, page), Relocation: relocation}
	// A schedule that needs over half of its jobs cannot afford longer ones.
	request.IsDeferrable = relocation == everyValue && s.relocationCount < maxRelocationJobs/2 && !m.bundlesCopies()
	markBusy := func(duration time.Duration) {
		for _, page := range request.View.Pages {
			s.busyUntil[page.Object.Seed] = m.endpoint.Clock.Now() + duration
		}
	}
	timeout, jobCount := flushTimeout, &s.flushCount
	if !relocation.IsZero() {
		timeout, jobCount = relocateTimeout, &s.relocationCount
	}
	markBusy(timeout)
	*jobCount++
	finishJob := func(isRewritten bool) {
		*jobCount--
		markBusy(failureBackoff)
		if !isRewritten {
			s.nextScanAt = max(s.nextScanAt, m.endpoint.Clock.Now()+failureBackoff/4)
		}
		m.scheduleIfLeader(request.View.Shard)
	}
	m.callWorker(m.directory.Catalog.Roster.Order, request, timeout, func(reply wire.Value) {
		err := getJobError(reply)
		if errors.Is(err, api.ErrDiskFull) {
			m.store.ReportFullDisks(request.View.Shard)
		}
		finishJob(err == nil)
	})
}

// callWorker sends request to a random one of nodes, and passes done its reply, or nil after timeout.
func (m *Maintainer) callWorker(nodes []wire.NodeID, request wire.Value, timeout time.Duration, done func(wire.Value)) {
	m.findWorker(nodes, func(worker wire.NodeID) {
		race := &rpc.Race{Class: wire.ClassMaintenance, Delay: timeout, Deadline: m.endpoint.Clock.Now() + timeout}
		race.OnTimeout = func() { done(nil) }
		race.RunRound = func(int) {
			race.Call(worker, request, func(reply wire.Value) {
				race.Finish()
				done(reply)
			})
		}
		m.endpoint.StartRace(race)
	})
}

// findWorker passes done a random one of nodes that answers a probe now, or else this node. A job is too costly
// to hedge, and one that went to a blocked node would hold its page until it timed out.
func (m *Maintainer) findWorker(nodes []wire.NodeID, done func(wire.NodeID)) {
	race := &rpc.Race{Class: wire.ClassMaintenance, Latency: &m.endpoint.RoundTrip.Excess, Deadline: m.endpoint.Clock.Now() + 4*m.endpoint.RoundTrip.GetTimeout()}
	race.OnTimeout = func() { done(m.endpoint.Self) }
	race.RunRound = func(int) {
		node := m.endpoint.Self
		if len(nodes) > 0 {
			node = nodes[m.endpoint.Random.IntN(len(nodes))]
		}
		if m.endpoint.IsSuspected(node) {
			node = m.endpoint.Self
		}
		race.Call(node, &wire.ProbeRequest{IsForJob: true}, func(reply wire.Value) {
			if _, isAvailable := reply.(*wire.ProbeReply); isAvailable {
				race.Finish()
				done(node)
			}
		})
	}
	m.endpoint.StartRace(race)
}
