package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// metric selects one counter of a sample.
type metric int

const (
	metricRequests metric = iota
	metricClientRequests
	metricPeerRequests
	metricPeerReadRequests
	metricPackets
	metricBytes
	metricCPUMicroseconds
	metricMaintenanceBytes
	metricRotations
	metricCount
)

type metricValues [metricCount]float64

func getMetricValues(sample *Sample) metricValues {
	return metricValues{
		metricRequests:         float64(sample.ClientRequests + sample.Counters.PeerRequests),
		metricClientRequests:   float64(sample.ClientRequests),
		metricPeerRequests:     float64(sample.Counters.PeerRequests),
		metricPeerReadRequests: float64(sample.Counters.PeerReadRequests),
		metricPackets:          float64(sample.Packets),
		metricBytes:            float64(sample.Bytes),
		metricCPUMicroseconds:  float64(sample.CPUTime.Microseconds()),
		metricMaintenanceBytes: float64(sample.Counters.MaintenanceBytes),
		metricRotations:        float64(sample.Counters.Rotations),
	}
}

// nodeSecond is what one node counted in one second.
type nodeSecond struct {
	values metricValues
	// coverage is the share of the second that lies between two samples.
	coverage  float64
	isBlocked bool
}

// nodeSeries is the seconds of one node.
type nodeSeries struct {
	id       wire.NodeID
	hasFault bool
	seconds  []nodeSecond
}

// blockMargin extends a block on both sides, because interpolation moves a count by up to one sampling
// period, and would otherwise move a flood into the node's unblocked seconds.
const blockMargin = time.Second

func (k FaultKind) isBlocking() bool {
	return k == FaultBlock || k == FaultBlockInbound || k == FaultBlockPeers || k == FaultFlood || k == FaultIsolateZone
}

// sortSamples orders the samples by node, and then by time.
func sortSamples(input *Input) []*Sample {
	samples := make([]*Sample, len(input.Samples))
	for index := range samples {
		samples[index] = &input.Samples[index]
	}
	slices.SortFunc(samples, func(a, b *Sample) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Time, b.Time)) })
	return samples
}

// buildNodeSeries returns a series for each node that has a sample or a fault, sorted by ID.
func buildNodeSeries(input *Input, schedule *schedule) []*nodeSeries {
	seriesByNode := map[wire.NodeID]*nodeSeries{}
	getSeries := func(id wire.NodeID) *nodeSeries {
		if seriesByNode[id] == nil {
			seriesByNode[id] = &nodeSeries{id: id, seconds: make([]nodeSecond, schedule.secondCount)}
		}
		return seriesByNode[id]
	}
	samples := sortSamples(input)
	for index, sample := range samples {
		series := getSeries(sample.Node)
		if index > 0 && samples[index-1].Node == sample.Node {
			series.addIncrease(samples[index-1], sample, schedule)
		}
	}
	for _, fault := range input.Faults {
		interval := schedule.getFaultInterval(fault)
		seconds := schedule.getOverlappingSeconds(Interval{interval.Start.Add(-blockMargin), interval.End.Add(blockMargin)})
		for _, id := range fault.Nodes {
			series := getSeries(id)
			series.hasFault = true
			for second := seconds.first; second < seconds.end && fault.Kind.isBlocking(); second++ {
				series.seconds[second].isBlocked = true
			}
		}
	}
	return slices.SortedFunc(maps.Values(seriesByNode), func(a, b *nodeSeries) int { return cmp.Compare(a.id, b.id) })
}

// addIncrease spreads the increase between two consecutive samples evenly over the time between them.
// After a restart, the whole count of the new process goes into the second before its first sample.
func (s *nodeSeries) addIncrease(previous, current *Sample, schedule *schedule) {
	interval := Interval{previous.Time, current.Time}
	before, after := getMetricValues(previous), getMetricValues(current)
	isRestarted := previous.Incarnation != current.Incarnation
	for metric := range metricCount {
		isRestarted = isRestarted || current.Incarnation == 0 && after[metric] < before[metric]
	}
	if isRestarted {
		before, interval.Start = metricValues{}, max(interval.Start, interval.End.Add(-time.Second))
	}
	if interval.IsEmpty() {
		return
	}
	start, end := schedule.getOffset(interval.Start), schedule.getOffset(interval.End)
	seconds := schedule.getOverlappingSeconds(interval)
	for second := seconds.first; second < seconds.end; second++ {
		overlap := min(end, float64(second+1)) - max(start, float64(second))
		s.seconds[second].coverage += overlap
		for metric := range metricCount {
			s.seconds[second].values[metric] += max(0, after[metric]-before[metric]) * overlap / (end - start)
		}
	}
}
