package nodeaccess

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestPlaintextTokenNeedsLoopbackOrPermission(t *testing.T) {
	for _, test := range []struct {
		remote    string
		isAllowed bool
		expected  *publicapi.Problem
	}{{"192.0.2.1", false, publicapi.ErrPlaintextToken}, {"192.0.2.1", true, nil}, {"::1", false, nil}} {
		authorizer := NewAuthorizer(&Node{Lifetime: t.Context(), Backend: fakebackend.New(), allowPlaintextTokens: test.isAllowed})
		_, problem := authorizer.AuthorizeRequest(&listener.Request{
			Origin:  listener.Origin{Connection: listener.NewConnectionTable(1).Add(&apitest.FakeSocket{Remote: test.remote}, time.Now()), ArrivedAt: time.Now()},
			Headers: listener.NetHTTPHeaders{"Authorization": {strings.TrimPrefix(apitest.AdminAuthorization, "Authorization: ")}},
		}, wire.RoleWrite)
		if (problem == nil) != (test.expected == nil) || (problem != nil && !problem.Is(test.expected)) {
			t.Errorf("%+v: got %v", test, problem)
		}
	}
}
