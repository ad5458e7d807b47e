package bench

const (
	firstProbeRate = 1000
	maxRate        = 10_000_000
	// sustainedShare is the share of the offered rate below which a throughput counts as saturated.
	sustainedShare = 0.9
	// requiredSaturatedCount consecutive saturated probes end a search, so that one stall does not.
	requiredSaturatedCount = 2
)

// Probe is one step of a saturation search. Both fields are in operations a second.
type Probe struct {
	Rate       float64 `json:"rate"`
	Throughput float64 `json:"throughput"`
}

func (p Probe) isSaturated() bool { return p.Throughput < sustainedShare*p.Rate }

// searchSaturation doubles the rate until the store no longer sustains it.
func searchSaturation(measureThroughput func(rate float64) float64) (probes []Probe, peakThroughput float64) {
	saturatedCount := 0
	for rate := float64(firstProbeRate); rate <= maxRate && saturatedCount < requiredSaturatedCount; rate *= 2 {
		probe := Probe{Rate: rate, Throughput: measureThroughput(rate)}
		probes, peakThroughput = append(probes, probe), max(peakThroughput, probe.Throughput)
		if saturatedCount++; !probe.isSaturated() {
			saturatedCount = 0
		}
	}
	return probes, peakThroughput
}
