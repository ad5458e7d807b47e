package admin

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyANewViewerOfTheLayoutEndsTheRelayoutJob(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 1}}, Settings: wire.Settings{RelayoutJob: "job"}}
	for name, test := range map[string]struct {
		update  api.CatalogUpdate
		isEnded bool
	}{
		"added node":    {api.CatalogUpdate{PutNodes: []wire.Node{{ID: 2}}}, true},
		"changed node":  {api.CatalogUpdate{PutNodes: []wire.Node{{ID: 1}}}, false},
		"metrics token": {api.CatalogUpdate{PutTokens: []wire.Token{{Roles: wire.RoleMetrics}}}, true},
		"write token":   {api.CatalogUpdate{PutTokens: []wire.Token{{Roles: wire.RoleWrite}}}, false},
	} {
		endRelayoutJob(catalog, &test.update)
		if settings := test.update.Settings; (settings != nil && settings.RelayoutJob == "") != test.isEnded {
			t.Errorf("%s: got the settings %+v, expected isEnded to be %t", name, settings, test.isEnded)
		}
	}
}
