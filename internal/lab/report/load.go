package report

import "math"

const (
	loadWindowSeconds = 10
	// minCoverage is the share of the unblocked nodes that must have samples for a second or a window to
	// count. It excludes the edges of the sampling, where the few sampled nodes would look busy.
	minCoverage = 0.8
	// These bound the size of a HeatMap.
	maxHeatMapRows    = 256
	maxHeatMapColumns = 600
)

// clusterSecond is what all nodes counted in one second.
type clusterSecond struct {
	// total includes the blocked nodes. The other fields leave them out.
	total, mean metricValues
	maxRequests float64
	coverage    float64
}

func (s *clusterSecond) isSampled() bool { return s.coverage >= minCoverage }

// clusterLoad holds the samples of a run by second.
type clusterLoad struct {
	nodes   []*nodeSeries
	seconds []clusterSecond
}

func newClusterLoad(input *Input, schedule *schedule) *clusterLoad {
	load := &clusterLoad{nodes: buildNodeSeries(input, schedule), seconds: make([]clusterSecond, schedule.secondCount)}
	for second := range load.seconds {
		cluster := &load.seconds[second]
		unblockedCount := 0.0
		for _, node := range load.nodes {
			current := &node.seconds[second]
			for metric, value := range current.values {
				cluster.total[metric] += value
				if !current.isBlocked {
					cluster.mean[metric] += value
				}
			}
			if !current.isBlocked {
				unblockedCount++
				cluster.coverage += current.coverage
				cluster.maxRequests = max(cluster.maxRequests, current.values[metricRequests])
			}
		}
		cluster.coverage = divide(cluster.coverage, unblockedCount)
		for metric := range cluster.mean {
			cluster.mean[metric] = divide(cluster.mean[metric], unblockedCount)
		}
	}
	return load
}

// divide returns zero for a zero denominator, because JSON has no NaN.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// findWorstRatio slides a window of windowSeconds over seconds. A node counts only in the seconds in which
// it is unblocked, so an attack that moves does not hide it for the whole window.
func (l *clusterLoad) findWorstRatio(metric metric, seconds secondRange, windowSeconds int) LoadRatio {
	var worst LoadRatio
	windowSeconds = min(windowSeconds, max(1, seconds.countSeconds()))
	for first := seconds.first; first+windowSeconds <= seconds.end; first++ {
		mean, coverage := 0.0, 0.0
		for second := first; second < first+windowSeconds; second++ {
			mean += l.seconds[second].mean[metric]
			coverage += l.seconds[second].coverage
		}
		if coverage < minCoverage*float64(windowSeconds) {
			continue
		}
		for _, node := range l.nodes {
			if ratio := divide(node.sumUnblocked(metric, secondRange{first, first + windowSeconds}), mean); ratio > worst.Ratio {
				worst = LoadRatio{Ratio: ratio, Node: int(node.id), WindowStart: first}
			}
		}
	}
	return worst
}

func (s *nodeSeries) sumUnblocked(metric metric, seconds secondRange) float64 {
	sum := 0.0
	for second := seconds.first; second < seconds.end; second++ {
		if !s.seconds[second].isBlocked {
			sum += s.seconds[second].values[metric]
		}
	}
	return sum
}

// getUnblockedCoverage returns for how many of seconds the node was sampled and not blocked.
func (s *nodeSeries) getUnblockedCoverage(seconds secondRange) (coverage float64) {
	for second := seconds.first; second < seconds.end; second++ {
		if !s.seconds[second].isBlocked {
			coverage += s.seconds[second].coverage
		}
	}
	return coverage
}

// getReadCost counts the attacker's answered reads as reads, because their peer requests cannot be told
// from those of legitimate reads.
func (l *clusterLoad) getReadCost(traffic *trafficCounts, seconds secondRange) ReadCost {
	var total metricValues
	readCount := 0.0
	for second := seconds.first; second < seconds.end; second++ {
		if l.seconds[second].isSampled() {
			readCount += traffic.AllReads.Counts[second] + traffic.FloodReads[second]
			for metric, value := range l.seconds[second].total {
				total[metric] += value
			}
		}
	}
	return ReadCost{
		PeerReadRequests: divide(total[metricPeerReadRequests], readCount),
		PeerRequests:     divide(total[metricPeerRequests], readCount),
		Packets:          divide(total[metricPackets], readCount),
		PeerBytes:        divide(total[metricBytes]/2, readCount), // The sender and the receiver both count a byte.
		CPUMicroseconds:  divide(total[metricCPUMicroseconds], readCount),
	}
}

func (l *clusterLoad) summarize(input *Input, schedule *schedule, traffic *trafficCounts) Load {
	measured := schedule.getContainedSeconds(schedule.measured)
	attackSeconds := schedule.attack.End.Sub(schedule.attack.Start).Seconds()
	summary := Load{
		UnsampledNodeCount: max(0, input.NodeCount-len(l.nodes)),
		ReadRatePerNode:    divide(float64(traffic.AllReads.Summary.AttackCount), attackSeconds*float64(input.NodeCount)),
		RequestRatio:       l.findWorstRatio(metricRequests, measured, loadWindowSeconds),
		OneSecondRatio:     l.findWorstRatio(metricRequests, measured, 1),
		ClientRequestRatio: l.findWorstRatio(metricClientRequests, measured, loadWindowSeconds),
		ByteRatio:          l.findWorstRatio(metricBytes, measured, loadWindowSeconds),
		CPURatio:           l.findWorstRatio(metricCPUMicroseconds, measured, loadWindowSeconds),
		BaselineCost:       l.getReadCost(traffic, schedule.getContainedSeconds(input.Baseline)),
		AttackCost:         l.getReadCost(traffic, schedule.getContainedSeconds(schedule.attack)),
	}
	rotationCount := 0.0
	for second := range l.seconds {
		rotationCount += l.seconds[second].total[metricRotations]
	}
	summary.RotationCount = int(math.Round(rotationCount))
	for index := range input.Samples {
		summary.PeakResidentBytes = max(summary.PeakResidentBytes, input.Samples[index].ResidentBytes)
	}
	l.summarizeNodes(&summary, measured)
	return summary
}

// summarizeNodes adds the figures that average one node over the run.
func (l *clusterLoad) summarizeNodes(summary *Load, seconds secondRange) {
	totalBytes, totalCoverage := 0.0, 0.0
	for _, node := range l.nodes {
		coverage := node.getUnblockedCoverage(seconds)
		maintenanceBytes := node.sumUnblocked(metricMaintenanceBytes, seconds)
		totalBytes, totalCoverage = totalBytes+maintenanceBytes, totalCoverage+coverage
		// A few seconds of a node that was mostly blocked or down are a burst, not a rate.
		minSeconds := float64(seconds.countSeconds()) / 2
		summary.MaxMaintenanceRate = max(summary.MaxMaintenanceRate, divide(maintenanceBytes, max(coverage, minSeconds)))
		if coverage < minSeconds && !node.hasFault {
			summary.UnsampledNodeCount++
		}
	}
	summary.MeanMaintenanceRate = divide(totalBytes, totalCoverage)
}

func (l *clusterLoad) listRatios() []float64 {
	ratios := make([]float64, len(l.seconds))
	for second := range ratios {
		if cluster := &l.seconds[second]; cluster.isSampled() {
			ratios[second] = divide(cluster.maxRequests, cluster.mean[metricRequests])
		}
	}
	return ratios
}

func (l *clusterLoad) buildHeatMap() HeatMap {
	rows := make([][]int, min(len(l.nodes), maxHeatMapRows))
	columnCount := min(len(l.seconds), maxHeatMapColumns)
	for index := range rows {
		rows[index] = make([]int, columnCount)
		for column := range columnCount {
			rows[index][column] = cellUnsampled
		}
	}
	for index, node := range l.nodes {
		row := rows[index*len(rows)/len(l.nodes)]
		for second := range node.seconds {
			cell := &row[second*columnCount/len(l.seconds)]
			if current := &node.seconds[second]; current.isBlocked {
				*cell = max(*cell, cellBlocked)
			} else if current.coverage > 0 && l.seconds[second].isSampled() {
				*cell = max(*cell, int(math.Round(100*divide(current.values[metricRequests], l.seconds[second].mean[metricRequests]))))
			}
		}
	}
	return HeatMap{NodeCount: len(l.nodes), Rows: rows}
}
