package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestStatusAndMetricsReportAnUnknownCommand(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.ConfigureBackend(func() {
		f.Backend.Shards[1], f.Backend.CommandError, f.Backend.Status.Counters.UnknownCommands = nil, "command has the unknown kind 99", 1
	})
	f.BaseURL = "http://" + f.server.GetAdminAddress()
	for path, expected := range map[string]string{
		adminapi.StatusPath: "cannot decode a committed command: command has the unknown kind 99",
		"/metrics":          "\nshiftkv_unknown_commands_total 1\n",
	} {
		if body := f.Send(http.MethodGet, path, "", "Authorization: Bearer "+fakebackend.AdminSecret).Body; !strings.Contains(body, expected) {
			t.Errorf("%s returned %s, expected %q in it", path, body, expected)
		}
	}
}
