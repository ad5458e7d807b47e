package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// Each row has one limit that is stricter than that of its case in matrix, and that the policy does not meet.
func TestPolicyMeetsTheStricterLimits(t *testing.T) {
	const tailBug = "bug-slow-hedges-lengthen-tail"
	for _, row := range []struct {
		caseName, bugName string
		limits
	}{
		{"unresponsive-6ms", tailBug, limits{p999: 100 * millisecond}},
		{"unresponsive-23ms", tailBug, limits{p999: 100 * millisecond}},
		{"lossy", tailBug, limits{p999: 100 * millisecond}},
		{"cold-browser", tailBug, limits{p999: 600 * millisecond}},
	} {
		t.Run(row.caseName, func(t *testing.T) {
			t.Parallel()
			test := matrix[slices.IndexFunc(matrix, func(test matrixCase) bool { return test.name == row.caseName })]
			test.applyDefaults()
			var violation error
			if result := test.measureReads(0); row.isExceededBy(result) {
				violation = fmt.Errorf("the result is %+v, and the limits are %+v", result, row.limits)
			}
			knownbug.ExpectFailure(t, row.bugName, violation)
		})
	}
}

// The first attempts of each model need 65% of the packet rate.
func TestAttackOnABusyNetworkCausesNoHedgeStorm(t *testing.T) {
	for name, attack := range map[string]model{
		"flood":  {utilization: 0.65, poolCount: 16, refusingShare: 0.1, floodRate: 300},
		"phones": {utilization: 0.65, unresponsiveShare: 0.1, roundTrip: 80 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			result := newNetworkModel(attack).measureReads(0)
			if result.missCount > 0 {
				violation = fmt.Errorf("%d of %d reads missed", result.missCount, result.readCount)
			}
			if (limits{missShare: 0.4}).isExceededBy(result) {
				t.Errorf("the goodput collapsed: %v", violation)
			}
			knownbug.ExpectFailure(t, "bug-overload-collapse", violation)
		})
	}
}

func TestBrowsersBehindOneFullLinkRecover(t *testing.T) {
	t.Parallel()
	var violation error
	result := newSlowClientModel(model{clientCount: 3500, coldShare: 0.05, recoveryDuration: 15 * time.Second, isBrowser: true}).measureReads(0)
	if result.missCount > 0 {
		violation = fmt.Errorf("%d of %d reads missed", result.missCount, result.readCount)
	}
	knownbug.ExpectFailure(t, "bug-browsers-fill-shared-link", violation)
}
