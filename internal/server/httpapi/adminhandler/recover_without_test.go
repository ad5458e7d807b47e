package adminhandler

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

func TestRecoveryWithoutTheNodeWithTheNewestEntryIsRefused(t *testing.T) {
	genesis := wire.Genesis{ShardCount: 2}
	f := startFixture(t, fixtureConfig{Genesis: genesis})
	f.ConfigureBackend(func() { f.Backend.AwaitedNodes = []wire.NodeID{0, 2} })
	service := &admin.Service{Backend: f.Backend, Genesis: genesis}
	_, err := service.RecoverWithoutNodes(t.Context(), wire.Token{}, adminapi.NodeSelection{IDs: []wire.NodeID{0}})
	if !errors.Is(err, adminapi.ErrRefused) || !strings.Contains(err.Error(), "nodes [0] are running") {
		t.Errorf("the waiver of node 0 returned %v, expected a refusal that names it", err)
	}
	if waived, err := service.RecoverWithoutNodes(t.Context(), wire.Token{}, adminapi.NodeSelection{IDs: []wire.NodeID{2}}); err != nil || len(waived.IDs) != 1 {
		t.Errorf("the waiver of node 2 returned %v and error %v", waived, err)
	}
}
