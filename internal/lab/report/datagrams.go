package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// minListedDatagrams is the least count for each read that the text summary lists.
const minListedDatagrams = 0.02

// DatagramCounts holds the datagrams that nodes have sent, by kind and by the start of the second.
type DatagramCounts map[string]map[history.Time]uint64

// AddCount adds count datagrams of kind to the second that starts at start.
func (c DatagramCounts) AddCount(kind string, start history.Time, count uint64) {
	if c[kind] == nil {
		c[kind] = map[history.Time]uint64{}
	}
	c[kind][start] += count
}

// DatagramKind describes the sent datagrams of one kind. A datagram that arrives is two of ReadCost.Packets.
type DatagramKind struct {
	Kind string `json:"kind"`
	// StartupPerNode counts the datagrams before the first second of the timeline.
	StartupPerNode  float64 `json:"startup_per_node"`
	BaselinePerRead float64 `json:"baseline_per_read"`
	AttackPerRead   float64 `json:"attack_per_read"`
	// Counts has an element for each second.
	Counts []float64 `json:"counts"`
}

// summarizeDatagrams returns the kind that was most frequent during the attack first.
func (e *evaluation) summarizeDatagrams() (kinds []DatagramKind) {
	divideByReads := func(counts []float64, interval Interval) float64 {
		seconds, datagramCount, readCount := e.schedule.getContainedSeconds(interval), 0.0, 0.0
		for second := seconds.first; second < seconds.end; second++ {
			datagramCount += counts[second]
			readCount += e.traffic.AllReads.Counts[second] + e.traffic.FloodReads[second]
		}
		return divide(datagramCount, readCount)
	}
	for name, countsByTime := range e.input.Datagrams {
		kind := DatagramKind{Kind: name, Counts: make([]float64, e.schedule.secondCount)}
		for start, count := range countsByTime {
			if e.schedule.span.Contains(start) {
				kind.Counts[e.schedule.getSecond(start)] += float64(count)
			} else if start < e.schedule.span.Start {
				kind.StartupPerNode += float64(count)
			}
		}
		kind.StartupPerNode = divide(kind.StartupPerNode, float64(e.input.NodeCount))
		kind.BaselinePerRead, kind.AttackPerRead = divideByReads(kind.Counts, e.input.Baseline), divideByReads(kind.Counts, e.schedule.attack)
		kinds = append(kinds, kind)
	}
	slices.SortFunc(kinds, func(a, b DatagramKind) int {
		return cmp.Or(cmp.Compare(b.AttackPerRead, a.AttackPerRead), cmp.Compare(a.Kind, b.Kind))
	})
	return kinds
}

// IsFrequent reports whether the summaries list the kind.
func (k DatagramKind) IsFrequent() bool {
	return max(k.BaselinePerRead, k.AttackPerRead) >= minListedDatagrams
}

// formatDatagrams returns one line, or nothing if no datagram was counted.
func formatDatagrams(kinds []DatagramKind) string {
	if len(kinds) == 0 {
		return ""
	}
	var baselineSum, attackSum float64
	var listed strings.Builder
	for _, kind := range kinds {
		baselineSum, attackSum = baselineSum+kind.BaselinePerRead, attackSum+kind.AttackPerRead
		if kind.IsFrequent() {
			fmt.Fprintf(&listed, ", %s %.2f;%.2f", kind.Kind, kind.BaselinePerRead, kind.AttackPerRead)
		}
	}
	return fmt.Sprintf("datagrams a read (baseline;attack): all %.2f;%.2f%s\n", baselineSum, attackSum, &listed)
}
