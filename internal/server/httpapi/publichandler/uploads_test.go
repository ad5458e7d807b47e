package publichandler

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestProbeReportsTheProgressOfAnUpload(t *testing.T) {
	for _, usesNetHTTP := range []bool{false, true} {
		f, half := startFixture(t, fixtureConfig{UseNetHTTP: usesNetHTTP}), strings.Repeat("v", 50_000)
		upload := f.DialRaw().Write("PUT /v1/kv/key HTTP/1.1\r\nHost: node\r\n" + apitest.AdminAuthorization + "\r\nShiftkv-Request-Id: first\r\nContent-Length: 100000\r\n\r\n" + half)
		for deadline := time.Now().Add(apitest.Timeout); f.Send("HEAD", "/livez?request_id=probe&upload=first", "").Header.Get(publicapi.ReceivedSizeHeader) != "50000"; {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatal("no probe reported 50000 bytes")
			}
		}
		f.Send("HEAD", "/livez?upload=other", "").ExpectStatus(200).ExpectHeader(publicapi.ReceivedSizeHeader, "")
		upload.Write(half).ReadResponse().ExpectStatus(200)
		f.Send("HEAD", "/livez?upload=first", "").ExpectStatus(200).ExpectHeader(publicapi.ReceivedSizeHeader, "")
	}
}
