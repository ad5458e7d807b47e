package publichandler

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestBatchChargesItsEncodedResponse(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.Send("PUT", "/v1/kv/large", strings.Repeat("x", 16000), apitest.AdminAuthorization).ExpectStatus(200)
	f.Send("PUT", "/v1/kv/small", strings.Repeat("x", 1000), apitest.AdminAuthorization).ExpectStatus(200)
	// Other clients hold the whole budget.
	var release []func()
	for size, index := newMemoryLimits(0).batchBytes, 0; size > 0; index++ {
		client, connection, cost := listener.ClientAddress{byte(index), byte(index >> 8)}, new(listener.Connection), size
		if f.handler.batches.Acquire(client, connection, cost, 0) {
			release = append(release, func() { f.handler.batches.Release(client, connection, cost) })
		} else {
			size /= 2
		}
	}
	f.Send("GET", "/v1/batch?key=small", "").ExpectStatus(200)
	f.Send("GET", "/v1/batch?key=large", "").ExpectProblem(publicapi.ErrOverloaded, "")
	f.Send("GET", "/v1/batch?key=absent"+strings.Repeat("&key="+strings.Repeat(`\`, 1000), 7), "").ExpectProblem(publicapi.ErrOverloaded, "")
	for _, releaseCost := range release {
		releaseCost()
	}
	f.Send("GET", "/v1/batch?key=large", "").ExpectStatus(200)
}
