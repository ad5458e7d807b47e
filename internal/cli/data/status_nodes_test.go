package data

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestFaultOfOneNodeWarnsAndOfAllNodesIsCritical(t *testing.T) {
	for text, faulty := range map[string]adminapi.NodeHealth{
		"have a stalled disk":             {IsDiskStalled: true},
		"have a full disk":                {IsDiskFull: true},
		"have an expired TLS certificate": {IsCertificateExpired: true},
		"lose full-size datagrams":        {AreFullDatagramsLost: true},
	} {
		for expectedCode, nodes := range map[int][]adminapi.NodeHealth{checkWarning: {{}, {}, faulty}, checkCritical: {faulty, faulty, faulty}} {
			for index := range nodes {
				nodes[index].ID, nodes[index].IsReachable, nodes[index].IsReady = wire.NodeID(index), true, true
			}
			status := adminapi.ClusterStatus{NodeCount: len(nodes), NodeHealth: nodes}
			var output strings.Builder
			if err := printStatus(&output, status, false); err != nil || !strings.Contains(output.String(), "2] "+text) {
				t.Errorf("got %q and %v, expected %q", output.String(), err, text)
			}
			if err, _ := errors.AsType[exitError](checkStatus(status, 0)); err.code != expectedCode {
				t.Errorf("nodes that %s gave exit code %d, expected %d", text, err.code, expectedCode)
			}
		}
	}
}

func TestNodeThatStoppedAtAnUnknownCommandIsShownAndFailsTheCheck(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 1, NodeHealth: []adminapi.NodeHealth{{ID: 4, IsReachable: true, IsReady: true, HasUnknownCommand: true}}}
	var output strings.Builder
	if err := printStatus(&output, status, false); err != nil || !strings.Contains(output.String(), "nodes [4] have stopped at a command") {
		t.Errorf("got %q and error %v", output.String(), err)
	}
	if err, _ := errors.AsType[exitError](checkStatus(status, 0)); err.code != checkWarning {
		t.Errorf("got exit code %d, expected %d", err.code, checkWarning)
	}
}

func TestCheckNamesTheFormatThatANodeNeeds(t *testing.T) {
	for unavailableCount, expectedCode := range []int{checkWarning, checkCritical} {
		status := adminapi.ClusterStatus{
			NodeCount: 2, ActiveFormat: 8, UnavailableShardCount: unavailableCount,
			NodeHealth: []adminapi.NodeHealth{{ID: 0, IsReachable: true, IsReady: true}, {ID: 1, HasFormatMismatch: true, ProgramFormat: 7}},
		}
		err, _ := errors.AsType[exitError](checkStatus(status, 0))
		if err.ExitCode() != expectedCode || !strings.Contains(err.Error(), "nodes [1] do not serve, because they need a program that runs format 8") {
			t.Errorf("got %v, expected exit code %d and the format", err, expectedCode)
		}
	}
}

func TestStatusOfAFormatWithoutRollingUpgradesExplainsUnreachableNodes(t *testing.T) {
	for _, format := range []wire.Format{0, wire.FirstRollingFormat} {
		status := adminapi.ClusterStatus{NodeCount: 2, ActiveFormat: format, NodeHealth: []adminapi.NodeHealth{{ID: 0, IsReachable: true}, {ID: 1}}}
		var output strings.Builder
		if err := printStatus(&output, status, false); err != nil || strings.Contains(output.String(), "upgrade all nodes at once") != (format == 0) {
			t.Errorf("ActiveFormat = %d: got %q and error %v", format, output.String(), err)
		}
	}
}
