package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestStatusReportsThatNoMemberHasALease(t *testing.T) {
	const expected = "no member that answers has a lease"
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.ConfigureBackend(func() { f.Backend.Shards[1], f.Backend.HasState = nil, true })
	f.BaseURL = "http://" + f.server.GetAdminAddress()
	if body := f.Send(http.MethodGet, adminapi.StatusPath, "", "Authorization: Bearer "+fakebackend.AdminSecret).Body; !strings.Contains(body, expected) {
		t.Errorf("the status is %s, expected %q in it", body, expected)
	}
}
