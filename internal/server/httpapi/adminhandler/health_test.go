package adminhandler

import (
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestHealthMakesNodesProbeOnlyOnRequest(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for _, test := range []struct {
		query                              string
		expectedStatus, expectedProbeCount int
	}{
		{"", http.StatusOK, 0},
		{"?probe=yes", http.StatusBadRequest, 0},
		{"?" + adminapi.ProbeQuery, http.StatusOK, 1},
	} {
		f.Send("GET", adminapi.HealthPath+test.query, "", apitest.AdminAuthorization).ExpectStatus(test.expectedStatus)
		f.ConfigureBackend(func() {
			if f.Backend.ProbeCount != test.expectedProbeCount {
				t.Errorf("after the query %q, the nodes have probed %d times, expected %d", test.query, f.Backend.ProbeCount, test.expectedProbeCount)
			}
		})
	}
}
