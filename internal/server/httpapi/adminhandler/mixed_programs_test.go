package adminhandler

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

func TestGenerationSwitchIsRefusedWhileANodeRunsThePreviousProgram(t *testing.T) {
	genesis := wire.Genesis{ShardCount: 2}
	f := startFixture(t, fixtureConfig{Genesis: genesis})
	f.ConfigureBackend(func() {
		f.Backend.Status.Nodes = []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}}
		f.Backend.AwaitedNodes, f.Backend.UnreachableNodes = []wire.NodeID{2}, []wire.NodeID{2}
		f.Backend.ProgramFormats = map[wire.NodeID]wire.Format{0: wire.SafetyFormat - 1, 1: wire.SafetyFormat}
	})
	service, selection := &admin.Service{Backend: f.Backend, Genesis: genesis}, adminapi.NodeSelection{IDs: []wire.NodeID{2}}
	_, waiverErr := service.RecoverWithoutNodes(t.Context(), wire.Token{}, selection)
	_, acknowledgementErr := service.AcknowledgeDivergence(t.Context(), wire.Token{}, adminapi.ShardSelection{Shards: []wire.ShardID{1}})
	for _, err := range []error{waiverErr, acknowledgementErr} {
		if !errors.Is(err, adminapi.ErrRefused) || !strings.Contains(err.Error(), "nodes 0 run the previous release") {
			t.Errorf("got %v, expected a refusal that names node 0", err)
		}
	}
	f.ConfigureBackend(func() { f.Backend.ProgramFormats[1] = wire.SafetyFormat - 1 })
	if _, err := service.RecoverWithoutNodes(t.Context(), wire.Token{}, selection); !errors.Is(err, adminapi.ErrRefused) {
		t.Errorf("with the previous program on every running node, got %v, expected a refusal", err)
	}
	f.ConfigureBackend(func() { f.Backend.ProgramFormats = nil })
	if waived, err := service.RecoverWithoutNodes(t.Context(), wire.Token{}, selection); err != nil || len(waived.IDs) != 1 {
		t.Errorf("after the upgrade, the waiver returned %v and error %v", waived, err)
	}
}
