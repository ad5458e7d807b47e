package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxListedShardCount bounds the shards in the text summary.
const maxListedShardCount = 5

// ShardMisses describes the missed reads of one shard.
type ShardMisses struct {
	Shard       wire.ShardID `json:"shard"`
	Count       int          `json:"count"`
	KeyCount    int          `json:"key_count"`
	FirstSecond int          `json:"first_second"`
	LastSecond  int          `json:"last_second"`
}

// missesByShard holds the shards with a miss.
type missesByShard map[wire.ShardID]ShardMisses

// addMisses requires that added.KeyCount counts no key of an earlier call.
func (m missesByShard) addMisses(added ShardMisses) {
	if known, isKnown := m[added.Shard]; isKnown {
		added.Count, added.KeyCount = added.Count+known.Count, added.KeyCount+known.KeyCount
		added.FirstSecond, added.LastSecond = min(added.FirstSecond, known.FirstSecond), max(added.LastSecond, known.LastSecond)
	}
	m[added.Shard] = added
}

// listShards returns the shard with the most misses first.
func (m missesByShard) listShards() []ShardMisses {
	return slices.SortedFunc(maps.Values(m), func(a, b ShardMisses) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Shard, b.Shard))
	})
}

func (c *trafficCounts) addMissedRead(input *Input, key history.KeyIndex, second int) {
	if input.GetShard == nil {
		return
	}
	missed := ShardMisses{Shard: input.GetShard(key), Count: 1, FirstSecond: second, LastSecond: second}
	if !c.hasMissedKey[key] {
		c.hasMissedKey[key], missed.KeyCount = true, 1
	}
	c.ShardMisses.addMisses(missed)
}

// SlowReads counts the attempts that their coordinators found slow for one cause, or refused. It leaves out attacked nodes.
type SlowReads struct {
	Cause            string `json:"cause"`
	Count            int    `json:"count"`
	WorstSecond      int    `json:"worst_second"`
	WorstSecondCount int    `json:"worst_second_count"`
	// Counts has an element for each second, in which the attempts ended.
	Counts []int `json:"counts"`
}

// slowReadCauses extends wire.WaitCause by the requests that a node refuses at once.
type slowReadCauses [wire.WaitCauseCount + 2]uint64

func getSlowReadCounts(sample *Sample) slowReadCauses {
	counts := slowReadCauses{wire.WaitCauseCount: sample.Counters.BudgetRefusals, sample.Counters.CongestionRefusals}
	copy(counts[:], sample.SlowReads[:])
	return counts
}

func listSlowReadCauses() (names []string) {
	for cause := range wire.WaitCauseCount {
		names = append(names, cause.String())
	}
	return append(names, "refused_by_budget", "refused_by_congestion")
}

// countSlowReads returns the causes that occurred, the most frequent one first.
func countSlowReads(input *Input, schedule *schedule, nodes []*nodeSeries) (causes []SlowReads) {
	for _, name := range listSlowReadCauses() {
		causes = append(causes, SlowReads{Cause: name, Counts: make([]int, schedule.secondCount)})
	}
	seriesByNode := map[wire.NodeID]*nodeSeries{}
	for _, series := range nodes {
		seriesByNode[series.id] = series
	}
	samples := sortSamples(input)
	for index, sample := range samples {
		var before slowReadCauses
		if index > 0 && samples[index-1].Node == sample.Node && samples[index-1].Incarnation == sample.Incarnation {
			before = getSlowReadCounts(samples[index-1])
		}
		if !schedule.span.Contains(sample.Time) || seriesByNode[sample.Node].seconds[schedule.getSecond(sample.Time)].isBlocked {
			continue
		}
		for cause, count := range getSlowReadCounts(sample) {
			causes[cause].addCount(schedule.getSecond(sample.Time), int(count-min(count, before[cause])))
		}
	}
	causes = slices.DeleteFunc(causes, func(cause SlowReads) bool { return cause.Count == 0 })
	slices.SortStableFunc(causes, func(a, b SlowReads) int { return cmp.Compare(b.Count, a.Count) })
	return causes
}

func (s *SlowReads) addCount(second, count int) {
	s.Count += count
	if s.Counts[second] += count; s.Counts[second] > s.WorstSecondCount {
		s.WorstSecond, s.WorstSecondCount = second, s.Counts[second]
	}
}

// formatMisses returns a line for the slow reads, and one for the missed ones, each if there are any.
func formatMisses(report *Report) (text string) {
	var causes, shards []string
	for _, slow := range report.SlowReads {
		causes = append(causes, fmt.Sprintf("%s %d (%d at %d s)", slow.Cause, slow.Count, slow.WorstSecondCount, slow.WorstSecond))
	}
	if len(causes) > 0 {
		text = "slow or refused attempts: " + strings.Join(causes, ", ") + "\n"
	}
	misses := report.Traffic.ShardMisses
	for _, missed := range misses[:min(len(misses), maxListedShardCount)] {
		shards = append(shards, fmt.Sprintf("shard %d has %d on %d keys from %d to %d s", missed.Shard, missed.Count, missed.KeyCount, missed.FirstSecond, missed.LastSecond))
	}
	if len(shards) > 0 {
		text += fmt.Sprintf("missed reads in %d shards: %s\n", len(misses), strings.Join(shards, ", "))
	}
	return text
}
