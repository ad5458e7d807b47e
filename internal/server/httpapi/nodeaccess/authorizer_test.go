package nodeaccess

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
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

type countingBackend struct {
	*fakebackend.Backend
	submitCount int
}

func (backend *countingBackend) Submit(task func(api.Operations)) {
	backend.submitCount++
	backend.Backend.Submit(task)
}

func TestAuthorizeWriteReusesOnlyARecentSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &countingBackend{Backend: fakebackend.New()}
		authorizer := NewAuthorizer(&Node{Lifetime: t.Context(), Backend: backend})
		requireResult := func(remote, authorization string, isAllowed bool, expectedSubmitCount int) {
			t.Helper()
			_, problem := authorizer.AuthorizeWrite(&listener.Request{
				Origin:  listener.Origin{Connection: listener.NewConnectionTable(1).Add(&apitest.FakeSocket{Remote: remote}, time.Now()), ArrivedAt: time.Now()},
				Headers: listener.NetHTTPHeaders{"Authorization": {strings.TrimPrefix(authorization, "Authorization: ")}},
			})
			if (problem == nil) != isAllowed || backend.submitCount != expectedSubmitCount {
				t.Errorf("the problem is %v after %d calls into the node, expected %d calls", problem, backend.submitCount, expectedSubmitCount)
			}
		}
		requireResult("::1", apitest.AdminAuthorization, true, 1)
		requireResult("::1", apitest.AdminAuthorization, true, 1)
		requireResult("192.0.2.1", apitest.AdminAuthorization, false, 1)
		requireResult("::1", "Bearer "+fakebackend.MetricsSecret, false, 2)
		requireResult("::1", "Bearer "+fakebackend.MetricsSecret, false, 3)
		time.Sleep(writerCacheDuration)
		requireResult("::1", apitest.AdminAuthorization, true, 4)
	})
}
