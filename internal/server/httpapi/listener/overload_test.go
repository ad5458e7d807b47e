package listener_test

import (
	"crypto/tls"
	"runtime"
	"testing"
	"time"
	"weak"

	"golang.org/x/net/http2"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestHTTP2StreamsWithAZeroWindowCountAgainstTheLimit(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}, func(bound *listener.Listener) {
		bound.SetStreamLimit(9)
	})
	connection := f.DialRawHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	counts := make(map[http2.FrameType]int)
	for index := range listener.MaxStreamsPerConnection {
		connection.SendHeaders(uint32(2*index+1), "GET", "/v1/kv/a", true)
		for counts[http2.FrameHeaders]+counts[http2.FrameRSTStream] <= index {
			frame, err := connection.ReadFrame()
			apitest.RequireNoError(t, err)
			counts[frame.Header().Type]++
		}
	}
	if counts[http2.FrameHeaders] != 4 {
		t.Errorf("expected the first stream and a third of the limit to be served, got %v", counts)
	}
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
}

// With a round trip of 100 ms, the windows must let 12 of the largest values through in a second.
func TestHTTP2WindowsSuitConcurrentUploads(t *testing.T) {
	connection := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}).DialRawHTTP2()
	var streamWindow, connectionWindow uint32
	for streamWindow == 0 || connectionWindow == 0 {
		frame, err := connection.ReadFrame()
		apitest.RequireNoError(t, err)
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			value, _ := frame.Value(http2.SettingInitialWindowSize)
			streamWindow += value
		case *http2.WindowUpdateFrame:
			connectionWindow = frame.Increment
		}
	}
	if 10*streamWindow < wire.MaxValueSize || connectionWindow < 12*streamWindow {
		t.Errorf("the windows are %d bytes for a stream and %d for the connection", streamWindow, connectionWindow)
	}
}

// useTestPacers installs pacers that admit all work until saturatePacer, and then refuse it at once.
func useTestPacers(t testing.TB) func(*listener.Listener) {
	newPacer := func() *admission.Pacer[listener.ClientAddress] {
		return admission.NewPacer[listener.ClientAddress](admission.PacerConfig{Quantum: 1000, MaxRefusals: 1, Yield: func() {
			if runtime.Gosched(); t.Context().Err() != nil {
				runtime.Goexit()
			}
		}})
	}
	return func(bound *listener.Listener) {
		bound.SetPacers(newPacer)
	}
}

func saturatePacer(pacer *admission.Pacer[listener.ClientAddress]) {
	pacer.Admit(listener.ClientAddress{}, 1<<60)
}

func TestHandshakeOverloadLeavesOpenConnectionsServed(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}, useTestPacers(t))
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
	handshakes, _, _ := f.listener.GetPacers()
	saturatePacer(handshakes)
	_, err := (&tls.Dialer{Config: f.Transport.TLSClientConfig}).DialContext(t.Context(), "tcp", f.Address)
	if err == nil || f.listener.GetRefusedHandshakeCount() != 1 {
		t.Errorf("expected one refused handshake, got %d and error %v", f.listener.GetRefusedHandshakeCount(), err)
	}
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
}

func TestReadOverloadLeavesWritesAndHealthChecksServed(t *testing.T) {
	f := startFixture(t, fixtureConfig{}, useTestPacers(t))
	_, anonymousRequests, tokenRequests := f.listener.GetPacers()
	saturatePacer(anonymousRequests)
	for _, target := range []string{"/v1/kv/a", "/v1/batch?key=a", publicapi.EndpointsPath} {
		f.Send("GET", target, "").ExpectProblem(publicapi.ErrOverloaded, "").ExpectHeader("Retry-After", "1")
	}
	f.Send("GET", "/livez", "").ExpectStatus(200)
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectStatus(200)
	saturatePacer(tokenRequests)
	f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, apitest.NewWriteIDHeader()).ExpectProblem(publicapi.ErrOverloaded, api.OutcomeNotAttempted)
}

func TestHTTP2ConnectionThatClosesWithOpenStreamsIsFreed(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())})
	client := f.DialRawHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.SendHeaders(1, "GET", "/v1/kv/a", true)
	for hasHeaders := false; !hasHeaders; {
		frame, err := client.ReadFrame()
		apitest.RequireNoError(t, err)
		hasHeaders = frame.Header().Type == http2.FrameHeaders
	}
	waitUntilFreed(t, weak.Make(f.listener.EvictFirstConnection()))
}

func waitUntilFreed(t testing.TB, closed weak.Pointer[listener.Connection]) {
	for deadline := time.Now().Add(listener.IdleTimeout / 2); closed.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the closed connection is still reachable")
		}
	}
}
