package report

import (
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// Partition is what a report needs of the operations on a subset of the keys. Its size does not depend on their
// number, so each subset can be checked on another machine.
type Partition struct {
	// Span identifies the run, and is the origin of the seconds of Traffic.
	Span    Interval       `json:"span"`
	History history.Result `json:"history"`
	Traffic *trafficCounts `json:"traffic"`
}

// CheckPartition checks and counts input.Operations, which must include every operation on each of their keys.
func CheckPartition(input Input) Partition {
	result := history.Check(input.Operations, history.Options{ClockError: input.ClockError, PreloadedKeyCount: input.PreloadedKeyCount})
	schedule, _ := newBoundedSchedule(&input)
	return Partition{Span: schedule.span, History: result, Traffic: countTraffic(&input, &schedule)}
}

// AddPartition merges a partition of further keys into i.Checked.
func (i *Input) AddPartition(partition Partition) error {
	if expected := newSchedule(i).span; partition.Span != expected || partition.Traffic == nil {
		return fmt.Errorf("the partition is not of this run: its span is %v, expected %v", partition.Span, expected)
	}
	if i.Checked == nil {
		i.Checked = &partition
		return nil
	}
	i.Checked.History.Merge(partition.History)
	i.Checked.Traffic.mergeCounts(partition.Traffic)
	return nil
}

func (c *trafficCounts) mergeCounts(other *trafficCounts) {
	for index, series := range c.listSeries() {
		(*series).mergeSeries(*other.listSeries()[index])
	}
	addElements(c.FloodReads, other.FloodReads)
	addElements(c.Goodput, other.Goodput)
	addElements(c.FineGoodput, other.FineGoodput)
	for outcome, count := range other.Outcomes {
		c.Outcomes[outcome] += count
	}
	for _, missed := range other.ShardMisses {
		c.ShardMisses.addMisses(missed)
	}
	c.PostCutoffMisses.addCounts(other.PostCutoffMisses)
	c.OperationCount += other.OperationCount
	c.SuccessCount += other.SuccessCount
	c.SavedCount += other.SavedCount
	c.FrequentKeyMissCount += other.FrequentKeyMissCount
}

func (s *latencySeries) mergeSeries(other *latencySeries) {
	for second, histogram := range other.Histograms {
		if s.Histograms[second] == nil {
			s.Histograms[second] = histogram
		} else if histogram != nil {
			s.Histograms[second].Merge(histogram.Histogram)
		}
	}
	addElements(s.Counts, other.Counts)
	addElements(s.Misses, other.Misses)
	s.Summary.Count += other.Summary.Count
	s.Summary.MissCount += other.Summary.MissCount
	s.Summary.ErrorCount += other.Summary.ErrorCount
	s.Summary.AttackCount += other.Summary.AttackCount
	s.Summary.AttackMissCount += other.Summary.AttackMissCount
}

func addElements(sums, additions []float64) {
	for index, addition := range additions {
		sums[index] += addition
	}
}

// encodableHistogram is in JSON a string with HdrHistogram's compressed encoding.
type encodableHistogram struct{ *hdrhistogram.Histogram }

func (h *encodableHistogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *encodableHistogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}
