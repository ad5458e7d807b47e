package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// ReconnectionTime is how long the clients of an isolated zone have to recover after its return. It is the gate of A7.
const ReconnectionTime = maxRecoverySeconds * time.Second

// Zone describes the zone of the operations whose ClientZone is its index.
type Zone struct {
	Name string `json:"name"`
	// MajorityRoundTrip reaches over half of the nodes. ClientRoundTrip is between a client and a node of this zone.
	MajorityRoundTrip time.Duration `json:"majority_round_trip_ns"`
	ClientRoundTrip   time.Duration `json:"client_round_trip_ns"`
}

// ZoneSummary describes the legitimate operations of one zone's clients.
type ZoneSummary struct {
	Zone
	// Reads and Writes leave out the operations during an isolation of the zone. IsolatedReads has those reads.
	Reads         ClassSummary `json:"reads"`
	Writes        ClassSummary `json:"writes"`
	IsolatedReads ClassSummary `json:"isolated_reads"`
	// AttackP50 is the median of Reads in the attack phase, in milliseconds.
	AttackP50 float64 `json:"attack_p50_ms"`
}

// ZoneEvent describes the time from the loss or return of a zone until the next such event, for the clients elsewhere.
type ZoneEvent struct {
	Zone     string  `json:"zone"`
	IsReturn bool    `json:"is_return"`
	Time     float64 `json:"time"`

	ReadMissCount  int `json:"read_miss_count"`
	WriteCount     int `json:"write_count"`
	WriteMissCount int `json:"write_miss_count"`
	// WriteStall is the longest latency of any write, in milliseconds, and so the time until every shard's writes resumed.
	WriteStall float64 `json:"write_stall_ms"`
}

// String names the event.
func (e ZoneEvent) String() string {
	if e.IsReturn {
		return fmt.Sprintf("return of %s at %.0f s", e.Zone, e.Time)
	}
	return fmt.Sprintf("loss of %s at %.0f s", e.Zone, e.Time)
}

// zoneCounts holds the series of a ZoneSummary.
type zoneCounts struct {
	Reads, Writes, IsolatedReads *latencySeries
	// isolations holds the intervals in which the zone's clients are left out.
	isolations []Interval
}

func newZoneCounts(input *Input, schedule *schedule) []zoneCounts {
	counts := make([]zoneCounts, len(input.Zones))
	for _, fault := range input.Faults {
		if fault.Kind == FaultIsolateZone {
			interval := schedule.getFaultInterval(fault)
			counts[fault.Zone].isolations = append(counts[fault.Zone].isolations, Interval{interval.Start, interval.End.Add(ReconnectionTime)})
		}
	}
	return counts
}

// isIsolated reports whether operation was in progress while its client could reach no majority.
func (c *zoneCounts) isIsolated(operation *history.Operation) bool {
	return slices.ContainsFunc(c.isolations, func(isolation Interval) bool {
		// An operation that had missed its deadline before the isolation still counts.
		scheduled := getScheduledTime(operation)
		return isolation.Start <= min(operation.Return, scheduled.Add(getDeadline(operation))) && scheduled < isolation.End
	})
}

// addOperation reports whether operation counts toward the promises.
func (c *zoneCounts) addOperation(operation *history.Operation, measured measuredOperation) bool {
	isIsolated := c.isIsolated(operation)
	switch {
	case operation.IsWrite() && !isIsolated:
		c.Writes.add(measured)
	case operation.IsWrite():
	case isIsolated:
		c.IsolatedReads.add(measured)
	default:
		c.Reads.add(measured)
	}
	return !isIsolated
}

func (e *evaluation) summarizeZones() (summaries []ZoneSummary) {
	attack := e.schedule.getOverlappingSeconds(e.schedule.attack)
	for index, counts := range e.traffic.Zones {
		summaries = append(summaries, ZoneSummary{
			Zone: e.input.Zones[index], Reads: counts.Reads.summarize(), Writes: counts.Writes.summarize(),
			IsolatedReads: counts.IsolatedReads.summarize(), AttackP50: getPercentile(counts.Reads.mergeHistograms(attack), 50),
		})
	}
	return summaries
}

func (e *evaluation) listZoneEvents() (events []ZoneEvent) {
	for _, fault := range e.input.Faults {
		if fault.Kind == FaultIsolateZone {
			name, interval := e.input.Zones[fault.Zone].Name, e.schedule.getFaultInterval(fault)
			events = append(events, ZoneEvent{Zone: name, Time: e.schedule.getOffset(interval.Start)},
				ZoneEvent{Zone: name, IsReturn: true, Time: e.schedule.getOffset(interval.End)})
		}
	}
	slices.SortStableFunc(events, func(a, b ZoneEvent) int { return cmp.Compare(a.Time, b.Time) })
	for index := range events {
		event, end := &events[index], float64(e.schedule.secondCount)
		if index+1 < len(events) {
			end = events[index+1].Time - 1
		}
		// An event also delays the operations that were scheduled just before it.
		seconds := e.schedule.clampSeconds(event.Time-1, max(end, event.Time))
		event.WriteStall = getPercentile(e.traffic.Writes.mergeHistograms(seconds), 100)
		for second := seconds.first; second < seconds.end; second++ {
			event.ReadMissCount += int(e.traffic.AllReads.Misses[second])
			event.WriteCount += int(e.traffic.Writes.Counts[second])
			event.WriteMissCount += int(e.traffic.Writes.Misses[second])
		}
	}
	return events
}

// evaluateZoneGates covers Input.MaxMedianRoundTrips and Input.MaxWriteStall.
func (e *evaluation) evaluateZoneGates() (gates []Gate) {
	if e.input.MaxMedianRoundTrips > 0 {
		for _, zone := range e.report.Zones {
			gates = append(gates, evaluateZoneMedian(zone, e.input.MaxMedianRoundTrips))
		}
	}
	if e.input.MaxWriteStall > 0 {
		gates = append(gates, evaluateWriteStall(e.report.ZoneEvents, e.input.MaxWriteStall))
	}
	return gates
}

func evaluateZoneMedian(zone ZoneSummary, maxRoundTrips float64) Gate {
	limit := 1000 * (maxRoundTrips*zone.MajorityRoundTrip.Seconds() + zone.ClientRoundTrip.Seconds())
	gate := Gate{
		ID: "median-" + zone.Name, Description: "Median read of the zone's readers in the attack phase",
		Limit: fmt.Sprintf("at most %.1f ms", limit),
	}
	if zone.Reads.AttackCount == 0 {
		return gate.setInconclusive("no such read during the attack phase")
	}
	return gate.setVerdict(zone.AttackP50 <= limit, zone.AttackP50, "%.1f ms, with a majority %v away", zone.AttackP50, zone.MajorityRoundTrip)
}

func evaluateWriteStall(events []ZoneEvent, limit time.Duration) Gate {
	gate := Gate{ID: "write-stall", Description: "Time until writes resume after the loss or return of a zone", Limit: "at most " + limit.String()}
	if len(events) == 0 || slices.ContainsFunc(events, func(event ZoneEvent) bool { return event.WriteCount == 0 }) {
		return gate.setInconclusive("no zone was isolated, or no write followed a loss or a return")
	}
	// The latency of an error is at least the deadline, and the histogram rounds it up.
	worst := slices.MaxFunc(events, func(a, b ZoneEvent) int { return cmp.Compare(a.WriteStall, b.WriteStall) })
	return gate.setVerdict(worst.WriteStall <= 1000*limit.Seconds(), worst.WriteStall, "%.2f s after the %v", worst.WriteStall/1000, worst)
}

// formatZones returns a line for each zone and for each zone event.
func formatZones(report *Report) string {
	var text strings.Builder
	for _, zone := range report.Zones {
		fmt.Fprintf(&text, "zone %s: read p50 %.1f ms (%.1f in the attack phase), p99 %.1f ms, %d misses in %d reads; write p50 %.1f ms, %d misses in %d writes\n",
			zone.Name, zone.Reads.P50, zone.AttackP50, zone.Reads.P99, zone.Reads.MissCount, zone.Reads.Count, zone.Writes.P50, zone.Writes.MissCount, zone.Writes.Count)
	}
	for _, event := range report.ZoneEvents {
		fmt.Fprintf(&text, "%v: %d read misses elsewhere, %d misses in %d writes, slowest write %.2f s\n",
			event, event.ReadMissCount, event.WriteMissCount, event.WriteCount, event.WriteStall/1000)
	}
	return text.String()
}
