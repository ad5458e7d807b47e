package safety

import (
	"strings"
	"testing"
)

func TestFinalizationCountsUnreadyNodesAsDown(t *testing.T) {
	status := newUpgradedStatus()
	blockLastNodes(&status, 12)
	status.NodeHealth[50].IsReady = false
	if err := CheckFinalization(status, 9); err == nil || !strings.Contains(err.Error(), "13 of 100 nodes would be down") {
		t.Fatalf("CheckFinalization returned %v, expected a refusal for 13 nodes", err)
	}
}
