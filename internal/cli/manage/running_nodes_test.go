package manage

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestAnyAnswerOfANodeCountsAsRunning(t *testing.T) {
	startServer := func(config *tls.Config, status int, problem string) string {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(publicapi.ProblemHeader, problem)
			writer.WriteHeader(status)
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		if server.TLS = config; config != nil {
			server.StartTLS()
		} else {
			server.Start()
		}
		t.Cleanup(server.Close)
		return server.URL
	}
	for name, test := range map[string]struct {
		url       string
		isRunning bool
	}{
		"unknown authority":    {startServer(&tls.Config{MinVersion: tls.VersionTLS12}, http.StatusOK, ""), true},
		"refused handshake":    {startServer(&tls.Config{MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAnyClientCert, MaxVersion: tls.VersionTLS12}, http.StatusOK, ""), true},
		"listener without TLS": {strings.Replace(startServer(nil, http.StatusOK, ""), "http:", "https:", 1), true},
		"overloaded":           {startServer(nil, http.StatusTooManyRequests, "overloaded"), true},
		"other cluster":        {startServer(nil, http.StatusMisdirectedRequest, "wrong-cluster"), false},
		"error of a proxy":     {startServer(nil, http.StatusBadGateway, ""), false},
	} {
		s := new(session)
		running := s.findRunningNodes(t.Context(), adminapi.Roster{Nodes: []adminapi.Node{{PublicURL: test.url}}})
		if (len(running) == 1) != test.isRunning {
			t.Errorf("%s: running = %v, expected isRunning = %t", name, running, test.isRunning)
		}
	}
}
