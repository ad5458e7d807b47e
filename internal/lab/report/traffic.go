package report

import "github.com/jorvik-press/shiftkv/internal/history"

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
	allReads, postCutoff, preCutoff, absent, afterExposure, writes *latencySeries
	// floodReads counts the attacker's reads that were answered, by second.
	floodReads []float64
	// outcomes counts the operations of every phase, by outcome.
	outcomes map[string]int
	// These count legitimate operations.
	operationCount, successCount, savedCount int
	// oldKeyMisses holds the keys with a pre-cutoff or absent miss more than two epochs after the cutoff.
	oldKeyMisses map[history.KeyIndex]int
}

func countTraffic(input *Input, schedule *schedule) *trafficCounts {
	counts := &trafficCounts{
		floodReads: make([]float64, schedule.secondCount), outcomes: map[string]int{}, oldKeyMisses: map[history.KeyIndex]int{},
	}
	for _, series := range []**latencySeries{&counts.allReads, &counts.postCutoff, &counts.preCutoff, &counts.absent, &counts.afterExposure, &counts.writes} {
		*series = newLatencySeries(schedule.secondCount)
	}
	writesByKey := collectKeyWrites(input)
	var outcomeCounts [256]int
	for index := range input.Operations {
		operation := &input.Operations[index]
		outcomeCounts[operation.Outcome]++
		if isLegitimate(operation) {
			counts.addOperation(input, operation, measureOperation(operation, schedule), writesByKey[operation.Key])
		} else if scheduled := getScheduledTime(operation); operation.Phase == history.PhaseFlood &&
			!operation.IsWrite() && operation.IsSuccessful() && schedule.span.Contains(scheduled) {
			counts.floodReads[schedule.getSecond(scheduled)]++
		}
	}
	for outcome := range history.OutcomeCorrupt + 1 {
		counts.outcomes[outcome.String()] = outcomeCounts[outcome]
	}
	return counts
}

func (c *trafficCounts) addOperation(input *Input, operation *history.Operation, measured measuredOperation, writes keyWrites) {
	c.operationCount++
	if !measured.isError {
		c.successCount++
	}
	if operation.IsWrite() {
		if operation.Outcome == history.OutcomeSaved {
			c.savedCount++
		}
		if operation.Outcome != history.OutcomeConflict || measured.isMiss {
			c.writes.add(measured)
		}
		return
	}
	c.allReads.add(measured)
	scheduled := getScheduledTime(operation)
	switch {
	case writes.hasPostCutoffAck && writes.postCutoffAck < scheduled:
		c.postCutoff.add(measured)
		return
	case writes.isPresent || !writes.hasPreCutoffAck && int(operation.Key) < input.PreloadedKeyCount:
		c.preCutoff.add(measured)
	default:
		c.absent.add(measured)
	}
	if input.ExposurePassedAt != 0 && scheduled >= input.ExposurePassedAt {
		c.afterExposure.add(measured)
	}
	if measured.isMiss && scheduled >= input.Cutoff.Add(2*input.Epoch) {
		c.oldKeyMisses[operation.Key]++
	}
}

// countFrequentKeyMisses sums oldKeyMisses over the keys that were read once a second or more on average.
func (c *trafficCounts) countFrequentKeyMisses(input *Input, schedule *schedule) int {
	if len(c.oldKeyMisses) == 0 {
		return 0
	}
	readCounts := make(map[history.KeyIndex]int, len(c.oldKeyMisses))
	missCount := 0
	for index := range input.Operations {
		if read := &input.Operations[index]; isLegitimate(read) && !read.IsWrite() && c.oldKeyMisses[read.Key] > 0 {
			if readCounts[read.Key]++; readCounts[read.Key] == schedule.secondCount {
				missCount += c.oldKeyMisses[read.Key]
			}
		}
	}
	return missCount
}

func (c *trafficCounts) summarize() Traffic {
	return Traffic{
		AllReads: c.allReads.summarize(), PostCutoff: c.postCutoff.summarize(), PreCutoff: c.preCutoff.summarize(),
		Absent: c.absent.summarize(), AfterExposure: c.afterExposure.summarize(), Writes: c.writes.summarize(),
		Outcomes: c.outcomes,
	}
}
