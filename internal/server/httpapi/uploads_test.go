package httpapi

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestProbeReportsTheProgressOfAnUpload(t *testing.T) {
	for _, usesNetHTTP := range []bool{false, true} {
		f, half := startFixture(t, Config{UseNetHTTP: usesNetHTTP}), strings.Repeat("v", 50_000)
		upload := f.dialRaw().write("PUT /v1/kv/key HTTP/1.1\r\nHost: node\r\n" + adminAuthorization + "\r\nShiftkv-Request-Id: first\r\nContent-Length: 100000\r\n\r\n" + half)
		for deadline := time.Now().Add(testTimeout); f.send("HEAD", "/livez?request_id=probe&upload=first", "").header.Get(publicapi.ReceivedSizeHeader) != "50000"; {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatal("no probe reported 50000 bytes")
			}
		}
		f.send("HEAD", "/livez?upload=other", "").expectStatus(200).expectHeader(publicapi.ReceivedSizeHeader, "")
		upload.write(half).readResponse().expectStatus(200)
		f.send("HEAD", "/livez?upload=first", "").expectStatus(200).expectHeader(publicapi.ReceivedSizeHeader, "")
	}
}
