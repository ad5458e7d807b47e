package hedging

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// Each row has one limit that is stricter than that of its case in matrix, and that the policy does not meet.
func TestPolicyMeetsTheStricterLimits(t *testing.T) {
	const tailBug, overloadBug = "bug-slow-hedges-lengthen-tail", "bug-overload-collapse"
	for _, row := range []struct {
		caseName, bugName string
		limits
	}{
		{"unresponsive-6ms", tailBug, limits{p999: 100 * millisecond}},
		{"unresponsive-23ms", tailBug, limits{p999: 100 * millisecond}},
		{"lossy", tailBug, limits{p999: 100 * millisecond}},
		{"cold", tailBug, limits{p999: 600 * millisecond}},
		{"overload-2x", overloadBug, limits{attempts: 1.5, missShare: 1}},
		{"overload-2x", overloadBug, limits{handshakes: 0.35, missShare: 1}},
		{"overload-2x", overloadBug, limits{missShare: 0.7}},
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
