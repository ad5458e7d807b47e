package listener_test

import (
	"crypto/tls"
	"io"
	"math"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// setFreeSlotCount sets a count that neither expires nor admits a probe during the test.
func (f *fixture) setFreeSlotCount(count int) {
	f.listener.GetConnections().GetShedder().SetFreeCount(count, time.Now().Add(time.Hour))
}

func TestReadsWithoutAFreeSlotAreRefusedAndOtherRequestsAreNot(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send("GET", publicapi.LivenessPath, "").ExpectStatus(200)
		f.setFreeSlotCount(0)
		for _, target := range []string{"/v1/kv/a", "/v1/kv?key=a", "/v1/batch?key=a"} {
			f.Send("GET", target, "").ExpectProblem(publicapi.ErrOverloaded, "").ExpectHeader("Retry-After", "1")
		}
		f.Send("GET", "/v1/kv/a", "", apitest.AdminAuthorization).ExpectStatus(503)
		f.Send("HEAD", "/v1/kv/a", "").ExpectStatus(503)
		f.Send("GET", publicapi.LivenessPath, "").ExpectStatus(200)
		f.Send("PUT", "/v1/kv/a", "value", apitest.AdminAuthorization).ExpectStatus(200)
		f.setFreeSlotCount(1)
		f.Send("GET", "/v1/kv/a", "").ExpectBody("value")
		if count := f.metrics.RequestCount.Load(); count != 9 {
			f.Errorf("request count is %d, expected 9", count)
		}
	})
}

func TestReadPublishesTheFreeSlotsOfTheBackend(t *testing.T) {
	f, startedAt := startFixture(t, fixtureConfig{}), time.Now()
	f.ConfigureBackend(func() { f.Backend.FreeReadSlotCount = 0 })
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
	if !f.listener.GetConnections().GetShedder().IsFull(startedAt) {
		t.Error("the listener has a free slot, expected none")
	}
}

func TestRefusalKeepsTheConnectionUnlessItsClientClosesIt(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.setFreeSlotCount(0)
	closing := f.DialRaw().Write("GET /v1/kv/a HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
	closing.ReadResponse().ExpectStatus(503)
	if _, err := closing.Reader.ReadByte(); err != io.EOF {
		t.Errorf("read after the response returned %v, expected EOF", err)
	}
	persistent := f.DialRaw()
	persistent.Write(apitest.RawGet).ReadResponse().ExpectStatus(503)
	persistent.Write(apitest.RawGet + apitest.RawGet).ReadResponse().ExpectStatus(503)
	persistent.ReadResponse().ExpectStatus(503)
	f.setFreeSlotCount(math.MaxInt)
	persistent.Write(apitest.RawGet).ReadResponse().ExpectStatus(404)
}

func TestBodyThatResemblesAReadIsStored(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.setFreeSlotCount(0)
	connection := f.DialRaw().Write(apitest.RawPut + apitest.AdminAuthorization + "\r\nExpect: 100-continue\r\nContent-Length: " + strconv.Itoa(len(apitest.RawGet)) + "\r\n\r\n")
	connection.ReadResponse().ExpectStatus(100)
	connection.Write(apitest.RawGet).ReadResponse().ExpectStatus(200)
	f.setFreeSlotCount(1)
	connection.Write(apitest.RawGet).ReadResponse().ExpectBody(apitest.RawGet)
}

func TestHandshakeTakesTheSlotOfItsFirstRead(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())})
	f.setFreeSlotCount(0)
	clientConfig := f.Transport.TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	if tls.Client(f.DialRaw().Socket, clientConfig).HandshakeContext(t.Context()) == nil {
		t.Fatal("a handshake succeeded without a free slot")
	}
	if count := f.listener.GetRefusedHandshakeCount(); count != 1 {
		t.Fatalf("refusedHandshakeCount is %d, expected 1", count)
	}
	f.setFreeSlotCount(1)
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
}

func TestRefusedHandshakeGetsAnAlertOnlyInAnOverloadedCluster(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())})
	f.setFreeSlotCount(0)
	clientConfig := f.Transport.TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	for _, isOverloaded := range []bool{false, true} {
		f.listener.GetConnections().GetShedder().IsClusterOverloaded.Store(isOverloaded)
		err := tls.Client(f.DialRaw().Socket, clientConfig).HandshakeContext(t.Context())
		if err == nil || (err.Error() == "remote error: tls: user canceled") != isOverloaded {
			t.Errorf("the handshake returned %v while IsClusterOverloaded was %t", err, isOverloaded)
		}
	}
}

func TestRefusedReadsAreCountedAndStateAnOverloadOfTheCluster(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send("GET", publicapi.LivenessPath, "").ExpectStatus(200)
		for index, expectedHeader := range []string{"", publicapi.ClusterOverload, ""} {
			f.ConfigureBackend(func() { f.Backend.IsClusterOverloaded = expectedHeader != "" })
			f.setFreeSlotCount(1)
			f.Send("GET", "/v1/kv/a", "").ExpectStatus(404).ExpectHeader(publicapi.OverloadHeader, "")
			f.ConfigureBackend(func() {
				if f.Backend.RefusalCount != 2*index {
					f.Errorf("RefusalCount is %d, expected %d", f.Backend.RefusalCount, 2*index)
				}
			})
			f.setFreeSlotCount(0)
			for _, method := range []string{"GET", "HEAD"} {
				f.Send(method, "/v1/kv/a", "").ExpectStatus(503).ExpectHeader(publicapi.OverloadHeader, expectedHeader)
			}
		}
	})
}

func TestFullNodeLearnsOfAnOverloadFromItsRefusalsAlone(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		const refusalCount = 8
		f.Send("GET", publicapi.LivenessPath, "").ExpectStatus(200)
		f.ConfigureBackend(func() { f.Backend.IsClusterOverloaded = true })
		f.setFreeSlotCount(0)
		for range refusalCount {
			f.Send("GET", "/v1/kv/a", "").ExpectStatus(503)
		}
		f.ConfigureBackend(func() {
			if f.Backend.RefusalCount != refusalCount {
				f.Errorf("RefusalCount is %d, expected %d", f.Backend.RefusalCount, refusalCount)
			}
		})
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(503).ExpectHeader(publicapi.OverloadHeader, publicapi.ClusterOverload)
	})
}

func TestQueuedHandshakesAreRefusedAndCounted(t *testing.T) {
	const connectionCount = 20
	var sockets []net.Conn
	files := apitest.WriteCertificate(t, t.TempDir())
	f := startFixture(t, fixtureConfig{TLS: files}, func(bound *listener.Listener) {
		sockets = queueRefusedConnections(t, bound, connectionCount)
	})
	for _, socket := range sockets {
		if received, err := io.ReadAll(socket); err != nil || len(received) != 7 || received[6] != publicapi.OverloadAlert {
			t.Errorf("received %v and error %v, expected the overload alert", received, err)
		}
	}
	f.setFreeSlotCount(math.MaxInt)
	// An acceptor that has just seen no free slot refuses one more connection. It counts a refusal after its close.
	expectedCount := connectionCount
	for dialer := (&tls.Dialer{Config: apitest.NewClientTLSConfig(t, files)}); ; expectedCount++ {
		socket, err := dialer.DialContext(t.Context(), "tcp", f.listener.GetAddress())
		if err == nil {
			apitest.RequireNoError(t, socket.Close())
			break
		} else if expectedCount >= connectionCount+listener.CountAcceptors() {
			t.Fatalf("handshakes still fail with free slots: %v", err)
		}
	}
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
	f.ConfigureBackend(func() {
		if count := f.listener.GetRefusedHandshakeCount(); count != uint64(expectedCount) || f.Backend.RefusalCount != expectedCount {
			t.Errorf("refusedHandshakeCount is %d and RefusalCount %d, expected %d", count, f.Backend.RefusalCount, expectedCount)
		}
	})
}

// queueRefusedConnections fills the accept queue of a listener that has not started, and whose cluster is overloaded.
func queueRefusedConnections(t testing.TB, bound *listener.Listener, count int) (sockets []net.Conn) {
	shedder := bound.GetConnections().GetShedder()
	shedder.SetFreeCount(0, time.Now().Add(time.Hour))
	shedder.IsClusterOverloaded.Store(true)
	for range count {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", bound.GetAddress())
		apitest.RequireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	return sockets
}
