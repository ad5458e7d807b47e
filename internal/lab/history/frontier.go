package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// initialFrontierWidth is the number of configurations that the first attempt of searchFrontier keeps.
const initialFrontierWidth = 16

// A pool holds optional writes that differ only in their call time. They are used in call order, so a
// count says which of them took effect.
const (
	poolDelete = iota
	poolPut
	poolPutIfAbsent
	poolCount
)

// configuration is one way to linearize a prefix of a reduced history.
type configuration struct {
	state      keyState
	chainIndex int
	usedCounts [poolCount]int
	// pending holds the indexes in frontierSearch.unordered of the operations that were called and are not
	// linearized, in ascending order. It is shared between configurations, and never modified.
	pending []int
}

// frontierSearch decides a reduced history of any length in one pass over its deadlines. It uses
// just-in-time linearization: a write is linearized only when a
// deadline forces it, and every configuration that can result is kept. Two rules keep that set small. An
// observer is linearized as soon as the state allows, and a configuration is dropped if another dominates it.
type frontierSearch struct {
	chain []timedOperation
	// unordered and each pool are sorted by call.
	unordered []timedOperation
	pools     [poolCount][]timedOperation
	// conditional holds the optional writes with ConditionIfVersion, sorted by that version. They need no
	// count, since a key leaves a version only once.
	conditional []timedOperation
	timeoutAt   time.Time
}

// obligation is the deadline of chain[chainIndex], or of unordered[unorderedIndex] if chainIndex is -1.
type obligation struct {
	timedOperation
	chainIndex     int
	unorderedIndex int
}

// searchFrontier returns the verdict and, unless it is verdictLinearizable, the operation at which the
// search stopped. A narrow frontier suffices to find most linearizations, but only an attempt that
// discarded nothing proves that there is none.
func searchFrontier(reduced *reducedHistory, timeout time.Duration) (verdict, *Operation) {
	search := newFrontierSearch(reduced, timeout)
	obligations := search.listObligations()
	for width := initialFrontierWidth; ; width *= 4 {
		stoppedAt, isExhaustive := search.run(obligations, width)
		switch {
		case stoppedAt == nil:
			return verdictLinearizable, nil
		case isExhaustive:
			return verdictNotLinearizable, stoppedAt
		case search.isTimedOut():
			return verdictUndecided, stoppedAt
		}
	}
}

func newFrontierSearch(reduced *reducedHistory, timeout time.Duration) *frontierSearch {
	compareCalls := func(a, b timedOperation) int { return cmp.Compare(a.Call, b.Call) }
	search := &frontierSearch{chain: reduced.chain, unordered: reduced.unordered, timeoutAt: time.Now().Add(timeout)}
	slices.SortFunc(search.unordered, compareCalls)
	slices.SortFunc(reduced.optional, compareCalls)
	for _, write := range reduced.optional {
		list := &search.pools[poolPut]
		switch {
		case write.Condition == ConditionIfVersion:
			list = &search.conditional
		case write.Condition == ConditionIfAbsent:
			list = &search.pools[poolPutIfAbsent]
		case write.Kind == KindDelete:
			list = &search.pools[poolDelete]
		}
		*list = append(*list, write)
	}
	slices.SortFunc(search.conditional, func(a, b timedOperation) int { return cmp.Compare(a.ExpectedVersion, b.ExpectedVersion) })
	return search
}

func (s *frontierSearch) isTimedOut() bool { return !time.Now().Before(s.timeoutAt) }

func (s *frontierSearch) listObligations() []obligation {
	obligations := make([]obligation, 0, len(s.chain)+len(s.unordered))
	for index, operation := range s.chain {
		obligations = append(obligations, obligation{operation, index, -1})
	}
	for index, operation := range s.unordered {
		obligations = append(obligations, obligation{operation, -1, index})
	}
	slices.SortStableFunc(obligations, func(a, b obligation) int { return cmp.Compare(a.deadline, b.deadline) })
	return obligations
}

// run returns the first operation that no configuration could linearize, or nil. isExhaustive is false if
// a configuration was discarded because of width or the timeout.
func (s *frontierSearch) run(obligations []obligation, width int) (stoppedAt *Operation, isExhaustive bool) {
	frontier := []configuration{{}}
	calledCount := 0
	isExhaustive = true
	for _, due := range obligations {
		for ; calledCount < len(s.unordered) && s.unordered[calledCount].Call <= due.deadline; calledCount++ {
			for index := range frontier {
				if current := &frontier[index]; !s.isSatisfied(calledCount, current.state) {
					current.pending = append(slices.Clip(current.pending), calledCount)
				}
			}
		}
		if !slices.ContainsFunc(frontier, due.isOpen) {
			continue
		}
		if frontier = s.meetObligation(frontier, due); len(frontier) == 0 {
			return due.Operation, isExhaustive && !s.isTimedOut()
		}
		if len(frontier) > width {
			// Deletes are the scarcest: only they explain a "not found".
			slices.SortStableFunc(frontier, func(a, b configuration) int {
				return cmp.Or(cmp.Compare(a.countUsed(), b.countUsed()), slices.Compare(a.usedCounts[:], b.usedCounts[:]), cmp.Compare(a.chainIndex, b.chainIndex))
			})
			frontier, isExhaustive = frontier[:width], false
		}
	}
	return nil, isExhaustive
}

func (c configuration) countUsed() int {
	return c.usedCounts[poolDelete] + c.usedCounts[poolPut] + c.usedCounts[poolPutIfAbsent]
}

// isOpen reports whether current has yet to linearize the obligation's operation.
func (o obligation) isOpen(current configuration) bool {
	if o.chainIndex >= 0 {
		return current.chainIndex <= o.chainIndex
	}
	_, isPending := slices.BinarySearch(current.pending, o.unorderedIndex)
	return isPending
}

// isSatisfied reports whether unordered[index] is an observer that is possible in state.
func (s *frontierSearch) isSatisfied(index int, state keyState) bool {
	operation := s.unordered[index]
	if !operation.isObserver() {
		return false
	}
	_, isPossible := state.apply(operation)
	return isPossible
}

// meetObligation extends each configuration in every way that ends with the linearization of due. It
// visits the chain indexes in ascending order, so that it compares only configurations at one index. It
// returns nil after the timeout.
func (s *frontierSearch) meetObligation(frontier []configuration, due obligation) []configuration {
	slices.SortStableFunc(frontier, func(a, b configuration) int { return cmp.Compare(a.chainIndex, b.chainIndex) })
	var met, level, advanced []configuration
	for len(frontier) > 0 || len(advanced) > 0 {
		level = level[:0]
		for _, current := range advanced {
			level = s.addUndominated(level, current)
		}
		for len(frontier) > 0 && (len(level) == 0 || frontier[0].chainIndex == level[0].chainIndex) {
			level, frontier = s.addUndominated(level, frontier[0]), frontier[1:]
		}
		advanced = advanced[:0]
		for index := 0; index < len(level); index++ {
			if current := level[index]; due.isOpen(current) {
				if s.isTimedOut() {
					return nil
				}
				level = s.addUnorderedWrites(level, current, due.deadline)
				if next, isPossible := s.advanceChain(current, due.deadline); isPossible {
					advanced = append(advanced, next)
				}
			}
		}
		// A configuration can only be dominated by one that was added after it.
		for index, current := range level {
			if !due.isOpen(current) && !s.isDominated(current, level[index+1:]) {
				met = append(met, current)
			}
		}
	}
	return met
}

func (s *frontierSearch) advanceChain(current configuration, now Time) (configuration, bool) {
	if current.chainIndex == len(s.chain) {
		return current, false
	}
	next, isPossible := s.linearize(current, s.chain[current.chainIndex], now)
	next.chainIndex++
	return next, isPossible
}

// addUnorderedWrites adds to level the results of one write from outside the chain.
func (s *frontierSearch) addUnorderedWrites(level []configuration, current configuration, now Time) []configuration {
	isChainOpen := current.chainIndex < len(s.chain)
	if isChainOpen && !s.chain[current.chainIndex].IsWrite() {
		return level // The next get needs the current value.
	}
	for position, index := range current.pending {
		if write := s.unordered[index]; !write.isObserver() {
			without := current
			without.pending = slices.Concat(current.pending[:position], current.pending[position+1:])
			if next, isPossible := s.linearize(without, write, now); isPossible {
				level = s.addUndominated(level, next)
			}
		}
	}
	for poolIndex, pool := range s.pools {
		if usedCount := current.usedCounts[poolIndex]; usedCount < len(pool) {
			if next, isPossible := s.linearize(current, pool[usedCount], now); isPossible {
				next.usedCounts[poolIndex]++
				level = s.addUndominated(level, next)
			}
		}
	}
	first := sort.Search(len(s.conditional), func(i int) bool { return s.conditional[i].ExpectedVersion >= current.state.version })
	for _, write := range s.conditional[first:] {
		if isChainOpen && write.ExpectedVersion >= s.chain[current.chainIndex].observedVersion {
			break
		}
		if next, isPossible := s.linearize(current, write, now); isPossible {
			level = s.addUndominated(level, next)
		}
	}
	return level
}

// linearize applies operation at time now, and then every pending observer that the new state satisfies.
func (s *frontierSearch) linearize(current configuration, operation timedOperation, now Time) (configuration, bool) {
	state, isPossible := current.state.apply(operation)
	if !isPossible || operation.Call > now {
		return current, false
	}
	current.state = state
	isSatisfied := func(index int) bool { return s.isSatisfied(index, state) }
	if slices.ContainsFunc(current.pending, isSatisfied) {
		current.pending = slices.DeleteFunc(slices.Clone(current.pending), isSatisfied)
	}
	return current, true
}

func (s *frontierSearch) addUndominated(level []configuration, candidate configuration) []configuration {
	if s.isDominated(candidate, level) {
		return level
	}
	return append(level, candidate)
}

// isDominated reports whether one of others, which have candidate's chain index, can continue in every way
// that candidate can: it has the same state and pending writes, no other pending observer, and used no
// more of any pool.
func (s *frontierSearch) isDominated(candidate configuration, others []configuration) bool {
	for index := range others {
		other := &others[index]
		if other.state == candidate.state &&
			other.usedCounts[poolDelete] <= candidate.usedCounts[poolDelete] &&
			other.usedCounts[poolPut] <= candidate.usedCounts[poolPut] &&
			other.usedCounts[poolPutIfAbsent] <= candidate.usedCounts[poolPutIfAbsent] &&
			s.lacksOnlyObservers(other.pending, candidate.pending) {
			return true
		}
	}
	return false
}

// lacksOnlyObservers reports whether subset results from the removal of observers from superset.
func (s *frontierSearch) lacksOnlyObservers(subset, superset []int) bool {
	for _, index := range superset {
		if len(subset) > 0 && subset[0] == index {
			subset = subset[1:]
		} else if !s.unordered[index].isObserver() {
			return false
		}
	}
	return len(subset) == 0
}
