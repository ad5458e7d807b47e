package httpapi

import (
	"crypto/tls"
	"io"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// setFreeSlotCount sets a count that neither expires nor admits a probe during the test.
func (f *fixture) setFreeSlotCount(count int) {
	f.server.public.connections.shedder.SetFreeCount(count, time.Now().Add(time.Hour))
}

func TestReadsWithoutAFreeSlotAreRefusedAndOtherRequestsAreNot(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send("GET", publicapi.LivenessPath, "").expectStatus(200)
		f.setFreeSlotCount(0)
		for _, target := range []string{"/v1/kv/a", "/v1/kv?key=a", "/v1/batch?key=a"} {
			f.send("GET", target, "").expectProblem(publicapi.ErrOverloaded, "").expectHeader("Retry-After", "1")
		}
		f.send("GET", "/v1/kv/a", "", adminAuthorization).expectStatus(503)
		f.send("HEAD", "/v1/kv/a", "").expectStatus(503)
		f.send("GET", publicapi.LivenessPath, "").expectStatus(200)
		f.send("PUT", "/v1/kv/a", "value", adminAuthorization).expectStatus(200)
		f.setFreeSlotCount(1)
		f.send("GET", "/v1/kv/a", "").expectBody("value")
		if count := f.server.GetClientRequestCount(); count != 9 {
			f.Errorf("request count is %d, expected 9", count)
		}
	})
}

func TestReadPublishesTheFreeSlotsOfTheBackend(t *testing.T) {
	f, startedAt := startFixture(t, Config{}), time.Now()
	f.configureBackend(func() { f.backend.FreeReadSlotCount = 0 })
	f.send("GET", "/v1/kv/a", "").expectStatus(404)
	if !f.server.public.connections.shedder.IsFull(startedAt) {
		t.Error("the listener has a free slot, expected none")
	}
}

func TestRefusalKeepsTheConnectionUnlessItsClientClosesIt(t *testing.T) {
	f := startFixture(t, Config{})
	f.setFreeSlotCount(0)
	closing := f.dialRaw().write("GET /v1/kv/a HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
	closing.readResponse().expectStatus(503)
	if _, err := closing.reader.ReadByte(); err != io.EOF {
		t.Errorf("read after the response returned %v, expected EOF", err)
	}
	persistent := f.dialRaw()
	persistent.write(rawGet).readResponse().expectStatus(503)
	persistent.write(rawGet + rawGet).readResponse().expectStatus(503)
	persistent.readResponse().expectStatus(503)
	f.setFreeSlotCount(math.MaxInt)
	persistent.write(rawGet).readResponse().expectStatus(404)
}

func TestBodyThatResemblesAReadIsStored(t *testing.T) {
	f := startFixture(t, Config{})
	f.setFreeSlotCount(0)
	connection := f.dialRaw().write(rawPut + adminAuthorization + "\r\nExpect: 100-continue\r\nContent-Length: " + strconv.Itoa(len(rawGet)) + "\r\n\r\n")
	connection.readResponse().expectStatus(100)
	connection.write(rawGet).readResponse().expectStatus(200)
	f.setFreeSlotCount(1)
	connection.write(rawGet).readResponse().expectBody(rawGet)
}

func TestHandshakeTakesTheSlotOfItsFirstRead(t *testing.T) {
	f := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())})
	f.setFreeSlotCount(0)
	clientConfig := f.transport.TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	if tls.Client(f.dialRaw().socket, clientConfig).HandshakeContext(t.Context()) == nil {
		t.Fatal("a handshake succeeded without a free slot")
	}
	if count := f.server.public.connections.refusedHandshakeCount.Load(); count != 1 {
		t.Fatalf("refusedHandshakeCount is %d, expected 1", count)
	}
	f.setFreeSlotCount(1)
	f.send("GET", "/v1/kv/a", "").expectStatus(404)
}

func TestOnlyOneCompleteReadWithoutABodyMatches(t *testing.T) {
	const start = "GET /v1/kv/a HTTP/1.1\r\nHost: test\r\n"
	for input, isExpected := range map[string]bool{
		start + "\r\n":                           true,
		start + "Connection: Keep-Alive\r\n\r\n": true,
		"":                                       false,
		start:                                    false,
		start + "\r":                             false,
		start + "\r\nG":                          false,
		start + "\n" + start + "\r\n":            false,
		start + "\r\n" + start + "\r\n":          false,
		start + "content-length: 1\r\n\r\n":      false,
		start + "Transfer-Encoding: chunked\r\n\r\n": false,
		start + "Connection: upgrade, close\r\n\r\n": false,
		"GET /v1/kv/a HTTP/1.0\r\n\r\n":              false,
		"HEAD /v1/kv/a HTTP/1.1\r\n\r\n":             false,
		"GET /v1/endpoints HTTP/1.1\r\n\r\n":         false,
	} {
		if isMatch, _ := matchSingleRead([]byte(input)); isMatch != isExpected {
			t.Errorf("matchSingleRead(%q) is %t, expected %t", input, isMatch, isExpected)
		}
	}
}
