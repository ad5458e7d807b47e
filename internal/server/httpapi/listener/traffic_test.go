package listener_test

import (
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func (f *fixture) getTrafficReport() wire.TrafficReport {
	return f.listener.GetConnections().GetTrafficMonitor().GetReport(time.Now())
}

func listItemNames(lists ...[]wire.ItemRate) (names []string) {
	for _, item := range slices.Concat(lists...) {
		names = append(names, item.Name)
	}
	return names
}

func TestTrafficReportHasRefusedRequests(t *testing.T) {
	f := startFixture(t, fixtureConfig{}, useTestPacers(t))
	_, anonymousRequests, tokenRequests := f.listener.GetPacers()
	saturatePacer(anonymousRequests)
	saturatePacer(tokenRequests)
	f.Send("GET", "/v1/kv/news%2Fa", "").ExpectStatus(503)
	f.Send("GET", "/v1/batch?key=news/a&key=news/b", "").ExpectStatus(503)
	f.Send("PUT", "/v1/kv?key=news/a", "v", apitest.AdminAuthorization).ExpectStatus(503)
	report, expected := f.getTrafficReport(), []string{"news/a", "news/b", "news/", "127.0.0.1"}
	if !slices.Equal(listItemNames(report.Keys, report.Prefixes, report.Clients), expected) || len(report.Tokens) != 1 {
		t.Errorf("the report is %+v, expected %q and one token", report, expected)
	}
	if report.RefusalRate == 0 || report.RefusalRate != report.RequestRate {
		t.Errorf("RefusalRate is %d, expected RequestRate, which is %d", report.RefusalRate, report.RequestRate)
	}
}

func TestTrafficReportHasClientsOfRefusedHandshakes(t *testing.T) {
	var sockets []net.Conn
	// The connections are queued before the start, so the first is refused at its accept, and the others in the queue.
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}, func(bound *listener.Listener) {
		for range 20 {
			socket, err := net.Dial("tcp", bound.GetAddress())
			apitest.RequireNoError(t, err)
			sockets = append(sockets, socket)
		}
		bound.GetConnections().GetShedder().SetFreeCount(0, time.Now().Add(time.Hour))
	})
	for _, socket := range sockets {
		stream := tls.Client(socket, &tls.Config{ServerName: "localhost", MinVersion: tls.VersionTLS12})
		if stream.HandshakeContext(t.Context()) == nil {
			t.Error("a handshake has succeeded, expected a refusal")
		}
		_ = socket.Close()
	}
	report := f.getTrafficReport()
	if !slices.Equal(listItemNames(report.Clients), []string{"127.0.0.1"}) || report.DroppedConnectionRate == 0 || report.RequestRate != 0 {
		t.Errorf("the report is %+v, expected only dropped connections of 127.0.0.1", report)
	}
}
