package listener_test

import (
	"testing"
	"weak"

	"golang.org/x/net/http2"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestHTTP2StreamWaitsForItsTurnUntilItsConnectionIsEvicted(t *testing.T) {
	const quantum = 3
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}, func(bound *listener.Listener) {
		// No round ends, as while memory is reclaimed.
		bound.SetFramePacer(admission.NewPacer[listener.ClientAddress](admission.PacerConfig{Quantum: quantum, Yield: func() { <-t.Context().Done() }}))
	})
	client, responseCount := f.DialRawHTTP2(), 0
	for index := range quantum + 1 {
		client.SendHeaders(uint32(2*index+1), "GET", "/livez", true)
	}
	apitest.RequireNoError(t, client.WritePing(false, [8]byte{}))
	for responseCount < quantum {
		frame, err := client.ReadFrame()
		apitest.RequireNoError(t, err)
		if frame.Header().Type == http2.FramePing || frame.Header().StreamID > 2*quantum {
			t.Fatalf("the server has read a frame that had no turn, and sent %v", frame)
		} else if frame.Header().Type == http2.FrameHeaders {
			responseCount++
		}
	}
	waitUntilFreed(t, weak.Make(f.listener.EvictFirstConnection()))
}
