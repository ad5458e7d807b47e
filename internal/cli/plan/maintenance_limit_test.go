package plan

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// The plan assumes full write buffers and uniform writes. TestMaintenanceBytes checks its figures in the simulator.
func TestMaintenanceTrafficMeetsA6(t *testing.T) {
	const maxBytesPerSecond = 300e3
	for _, row := range []struct {
		name      string
		writeRate float64
		// rotationRatio is the node's rotation traffic over that of the mean node.
		rotationRatio float64
	}{
		{"mean node at four times the writes", 4 * fullScale.WriteRate, 1},
		// That ratio is over 10 minutes. See "States at the busiest node" in journal/maintenance-bytes.md.
		{"busiest node", fullScale.WriteRate, 1.8},
	} {
		t.Run(row.name, func(t *testing.T) {
			input := fullScale
			input.WriteRate = row.writeRate
			result, err := Calculate(input)
			if err != nil {
				t.Fatal(err)
			}
			var violation error
			if rate := result.Resources.MaintenanceBytesPerSecond + (row.rotationRatio-1)*result.Resources.RotationBytesPerSecond; rate > maxBytesPerSecond {
				violation = fmt.Errorf("the node receives %.0f bytes/s at %.0f writes/s, expected at most %.0f", rate, row.writeRate, maxBytesPerSecond)
			}
			knownbug.ExpectFailure(t, "bug-maintenance-exceeds-limit", violation)
		})
	}
}
