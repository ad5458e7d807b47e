package data

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

func TestRefillingNodeIsShownAndFailsTheCheck(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 5, RefillingNodes: []wire.NodeID{3}}
	var output strings.Builder
	if err := printStatus(&output, status, false); err != nil || !strings.Contains(output.String(), "nodes [3]") {
		t.Errorf("got %q and %v", output.String(), err)
	}
	if err, isExit := errors.AsType[exitError](checkStatus(status, 0)); !isExit || err.code != checkWarning {
		t.Errorf("expected exit code %d, got %#v", checkWarning, err)
	}
}
