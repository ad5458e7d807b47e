package report

import "github.com/jorvik-press/shiftkv/internal/lab/history"

// keyWrites is what the saved writes of one key say about the class of its reads.
type keyWrites struct {
	// postCutoffAck is the first acknowledgement of a write that was called after the cutoff.
	postCutoffAck    history.Time
	hasPostCutoffAck bool
	// preCutoffAck is the last acknowledgement of any other write, and isPresent says that it was a put.
	preCutoffAck    history.Time
	hasPreCutoffAck bool
	isPresent       bool
}

func collectKeyWrites(input *Input) map[history.KeyIndex]keyWrites {
	writesByKey := map[history.KeyIndex]keyWrites{}
	for index := range input.Operations {
		write := &input.Operations[index]
		if write.Outcome != history.OutcomeSaved {
			continue
		}
		writes := writesByKey[write.Key]
		if input.Cutoff == 0 || write.Call > input.Cutoff {
			if !writes.hasPostCutoffAck || write.Return < writes.postCutoffAck {
				writes.postCutoffAck, writes.hasPostCutoffAck = write.Return, true
			}
		} else if !writes.hasPreCutoffAck || write.Return > writes.preCutoffAck {
			writes.preCutoffAck, writes.hasPreCutoffAck, writes.isPresent = write.Return, true, write.Kind == history.KindPut
		}
		writesByKey[write.Key] = writes
	}
	return writesByKey
}

// trafficCounts holds the operations of a run by class and by second.
type trafficCounts struct {
	AllReads, WarmReads, ColdReads, PostCutoff, PreCutoff, Absent, AfterExposure, Writes *latencySeries
	// Zones is empty in a run without zones.
	Zones []zoneCounts
	// FloodReads counts the attacker's reads that were answered, by second.
	FloodReads []float64
	// Goodput counts the legitimate reads and their retries that met their deadline, by the second of their answer.
	Goodput []float64
	// FineGoodput is Goodput with goodputBinsPerSecond elements for each second.
	FineGoodput []float64
	// Outcomes counts the operations of every phase, by outcome.
	Outcomes map[string]int
	// These count legitimate operations.
	OperationCount, SuccessCount, SavedCount int
	// oldKeyMisses holds the keys with a pre-cutoff or absent miss more than two epochs after the cutoff.
	// FrequentKeyMissCount is its sum over the keys that were read once a second or more on average.
	oldKeyMisses         map[history.KeyIndex]int
	FrequentKeyMissCount int
	ShardMisses          missesByShard
	// PostCutoffMisses counts by machine, and by the index of the step in which each read ended.
	PostCutoffMisses missesByStep
	hasMissedKey     map[history.KeyIndex]bool
}

func (c *trafficCounts) listSeries() []**latencySeries {
	series := []**latencySeries{&c.AllReads, &c.WarmReads, &c.ColdReads, &c.PostCutoff, &c.PreCutoff, &c.Absent, &c.AfterExposure, &c.Writes}
	for index := range c.Zones {
		series = append(series, &c.Zones[index].Reads, &c.Zones[index].Writes, &c.Zones[index].IsolatedReads)
	}
	return series
}

func countTraffic(input *Input, schedule *schedule) *trafficCounts {
	counts := &trafficCounts{
		FloodReads: make([]float64, schedule.secondCount), Goodput: make([]float64, schedule.secondCount),
		FineGoodput: make([]float64, schedule.secondCount*goodputBinsPerSecond),
		Outcomes:    map[string]int{}, oldKeyMisses: map[history.KeyIndex]int{},
		ShardMisses: missesByShard{}, PostCutoffMisses: missesByStep{}, hasMissedKey: map[history.KeyIndex]bool{}, Zones: newZoneCounts(input, schedule),
	}
	for _, series := range counts.listSeries() {
		*series = newLatencySeries(schedule.secondCount)
	}
	writesByKey := collectKeyWrites(input)
	var outcomeCounts [256]int
	for index := range input.Operations {
		operation := &input.Operations[index]
		outcomeCounts[operation.Outcome]++
		if isGoodput(operation, schedule) {
			counts.Goodput[schedule.getSecond(operation.Return)]++
			counts.FineGoodput[schedule.getGoodputBin(operation.Return)]++
		}
		if operation.IsLegitimate() {
			counts.addOperation(input, operation, measureOperation(operation, schedule), writesByKey[operation.Key])
		} else if scheduled := getScheduledTime(operation); operation.Phase == history.PhaseFlood &&
			!operation.IsWrite() && operation.IsSuccessful() && schedule.span.Contains(scheduled) {
			counts.FloodReads[schedule.getSecond(scheduled)]++
		}
	}
	for outcome := range history.OutcomeCorrupt + 1 {
		counts.Outcomes[outcome.String()] = outcomeCounts[outcome]
	}
	counts.FrequentKeyMissCount = counts.countFrequentKeyMisses(input, schedule)
	return counts
}

func isGoodput(operation *history.Operation, schedule *schedule) bool {
	return (operation.IsLegitimate() || operation.Phase == history.PhaseRetry) && !operation.IsWrite() &&
		schedule.span.Contains(operation.Return) && !measureOperation(operation, schedule).isMiss
}

func (c *trafficCounts) addOperation(input *Input, operation *history.Operation, measured measuredOperation, writes keyWrites) {
	if len(c.Zones) > 0 && !c.Zones[operation.ClientZone].addOperation(operation, measured) {
		return
	}
	c.OperationCount++
	if !measured.isError {
		c.SuccessCount++
	}
	if operation.IsWrite() {
		if operation.Outcome == history.OutcomeSaved {
			c.SavedCount++
		}
		if operation.Outcome != history.OutcomeConflict || measured.isMiss {
			c.Writes.add(measured)
		}
		return
	}
	if c.AllReads.add(measured); measured.isMiss {
		c.addMissedRead(input, operation.Key, measured.second)
	}
	scheduled := getScheduledTime(operation)
	if operation.Phase == history.PhaseColdLoad {
		c.ColdReads.add(measured)
	} else if scheduled >= input.Baseline.Start {
		c.WarmReads.add(measured)
	}
	switch {
	case writes.hasPostCutoffAck && writes.postCutoffAck < scheduled:
		if c.PostCutoff.add(measured); measured.isMiss {
			c.PostCutoffMisses.addMiss(int(operation.Machine), operation.Return)
		}
		return
	case writes.isPresent || !writes.hasPreCutoffAck && int(operation.Key) < input.PreloadedKeyCount:
		c.PreCutoff.add(measured)
	default:
		c.Absent.add(measured)
	}
	if input.ExposurePassedAt != 0 && scheduled >= input.ExposurePassedAt {
		c.AfterExposure.add(measured)
	}
	if measured.isMiss && scheduled >= input.Cutoff.Add(2*input.Epoch) {
		c.oldKeyMisses[operation.Key]++
	}
}

func (c *trafficCounts) countFrequentKeyMisses(input *Input, schedule *schedule) int {
	if len(c.oldKeyMisses) == 0 {
		return 0
	}
	readCounts := make(map[history.KeyIndex]int, len(c.oldKeyMisses))
	missCount := 0
	for index := range input.Operations {
		if read := &input.Operations[index]; read.IsLegitimate() && !read.IsWrite() && c.oldKeyMisses[read.Key] > 0 {
			if readCounts[read.Key]++; readCounts[read.Key] == schedule.secondCount {
				missCount += c.oldKeyMisses[read.Key]
			}
		}
	}
	return missCount
}

func (c *trafficCounts) summarize() Traffic {
	return Traffic{
		AllReads: c.AllReads.summarize(), PostCutoff: c.PostCutoff.summarize(), PreCutoff: c.PreCutoff.summarize(),
		Absent: c.Absent.summarize(), AfterExposure: c.AfterExposure.summarize(), Writes: c.Writes.summarize(),
		WarmReads: c.WarmReads.summarize(), ColdReads: c.ColdReads.summarize(), Outcomes: c.Outcomes, ShardMisses: c.ShardMisses.listShards(),
	}
}
