package hedging

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// newSharedLinkModel completes m with apps that read every 1.75 s, while a tenth of the nodes are blocked.
func newSharedLinkModel(m model) model {
	m.nodeCount, m.clientCount, m.readRate, m.coldShare = 32, 512, 293, 0.05
	m.medianLatency, m.roundTrip, m.unresponsiveShare = 45*millisecond, 2*millisecond, 0.1
	return m
}

func TestBriefStallOfASharedLinkCausesNoMiss(t *testing.T) {
	t.Parallel()
	var violation error
	if result := newSharedLinkModel(model{linkUtilization: 0.55, linkStall: 400 * millisecond}).measureReads(0); result.missCount > 0 {
		violation = fmt.Errorf("%d of %d reads missed", result.missCount, result.readCount)
	}
	knownbug.ExpectFailure(t, "bug-clients-fill-shared-link", violation)
}

// Each case is measured for 5 s from settlingDuration on.
func TestReadersBehindOneLinkRecoverFromItsQueue(t *testing.T) {
	for name, link := range map[string]model{
		"stall":          {linkUtilization: 0.45, linkStall: time.Second, settlingDuration: 12 * time.Second},
		"stall-busy":     {linkUtilization: 0.55, linkStall: time.Second, settlingDuration: 17 * time.Second},
		"surge":          {linkUtilization: 0.45, surgeDuration: 2 * time.Second, settlingDuration: 12 * time.Second},
		"stall-browsers": {linkUtilization: 0.35, linkStall: time.Second, settlingDuration: 12 * time.Second, isBrowser: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			if result := newSharedLinkModel(link).measureReads(0); (limits{missShare: 0.02}).isExceededBy(result) {
				violation = fmt.Errorf("%d of %d reads missed", result.missCount, result.readCount)
			}
			knownbug.ExpectFailure(t, "bug-clients-fill-shared-link", violation)
		})
	}
}

// An app has 2.4 reads a second, so the refusals of one read leave its next ones without retries.
func TestRefusalsAtTheOnsetOfABlockDoNotStarveReads(t *testing.T) {
	t.Parallel()
	onset := model{
		nodeCount: 1024, clientCount: 1700, readRate: 4000, coldShare: 0.05, medianLatency: 60 * millisecond, roundTrip: 2 * millisecond,
		unresponsiveShare: 0.12, addedLatency: 200 * millisecond, onsetRefusalShare: 0.5,
	}
	for seed := range *seedCount {
		if result := onset.measureReads(seed); (limits{missShare: 0.005, attempts: 1.9}).isExceededBy(result) {
			t.Errorf("seed %d: %d of %d reads missed, with %.2f attempts each", seed, result.missCount, result.readCount, result.attempts)
		}
	}
}
