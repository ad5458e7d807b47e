package publichandler

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestMalformedHTTP2StreamChangesNothing(t *testing.T) {
	statuses := make(chan int, 1)
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir()), Statuses: statuses})
	generation := fmt.Sprintf("%s?shard=1&generation=1&time=%d", publicapi.GenerationPath, time.Now().UnixMilli())
	for _, route := range []struct{ method, target, body string }{
		{"PUT", "/v1/kv/a", "hello"},
		{"DELETE", "/v1/kv/a", "ignored"},
		{"POST", generation, "ignored"},
		{"POST", newImportTarget(), "\x01a\x01v"},
		{"POST", publicapi.ResolvePath, `{"key":"a","write_id":"` + publicapi.NewWriteID().String() + `"}`},
	} {
		length := strconv.Itoa(len(route.body))
		for _, test := range []struct {
			lengths          []string
			data             string
			isReset, isValid bool
		}{
			{lengths: []string{length}, data: route.body, isValid: true},
			{data: route.body, isValid: route.method != "PUT" && !strings.HasPrefix(route.target, publicapi.ImportPath)},
			{lengths: []string{"0"}, data: route.body},
			{lengths: []string{"abc"}, data: route.body},
			{lengths: []string{"abc"}},
			{lengths: []string{length + ", " + length}, data: route.body},
			{lengths: []string{length, "1000"}, data: route.body},
			{lengths: []string{"1000"}, data: route.body},
			{lengths: []string{length}},
			{lengths: []string{length}, data: route.body + "more"},
			{lengths: []string{length}, data: route.body, isReset: true},
			{data: route.body, isReset: true},
		} {
			fields := []string{"authorization", "Bearer " + fakebackend.AdminSecret, "content-type", publicapi.EntriesContentType}
			for _, value := range test.lengths {
				fields = append(fields, "content-length", value)
			}
			connection := f.DialRawHTTP2()
			connection.SendHeaders(1, route.method, route.target, test.data == "", fields...)
			for index := range len(test.data) {
				apitest.RequireNoError(t, connection.WriteData(1, !test.isReset && index == len(test.data)-1, []byte{test.data[index]}))
			}
			if test.isReset {
				apitest.RequireNoError(t, connection.WriteRSTStream(1, http2.ErrCodeCancel))
			}
			if status := <-statuses; (status == 200) != test.isValid {
				t.Errorf("%s %s with %+v: got status %d", route.method, route.target, test, status)
			}
		}
	}
}

func TestAmbiguousOrIncompleteHTTP1RequestChangesNothing(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectStatus(200)
	for _, test := range [][2]string{
		{"PUT /v1/kv/a HTTP/1.0", "\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Transfer-Encoding: identity\r\n\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Content-Length: 10\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc"},
		{"PUT /v1/kv/a HTTP/1.1", "Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n"},
		{"DELETE /v1/kv/a HTTP/1.1", "Content-Length: 5\r\n\r\nabc"},
	} {
		connection := f.DialRaw().Write(test[0] + "\r\nHost: test\r\n" + apitest.AdminAuthorization + "\r\n" + test[1])
		apitest.RequireNoError(t, connection.Socket.CloseWrite())
		connection.ReadResponse().ExpectStatus(400)
	}
	f.Send("DELETE", "/v1/kv/a", string(make([]byte, maxIgnoredBodySize+1)), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
	f.Send("GET", "/v1/kv/a", "").ExpectBody("v")
}

func TestStoredBodyNeedsItsDeclaredLength(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		const body = "\x01b\x01v"
		for method, target := range map[string]string{"PUT": "/v1/kv/a", "POST": newImportTarget()} {
			for header, status := range map[string]int{"Accept: */*": 411, "Shiftkv-Size: 3": 400, "Shiftkv-Size: 5": 400, "Shiftkv-Size: x": 400, "Shiftkv-Size: 4": 200} {
				// net/http sends no Content-Length for a MultiReader.
				f.SendStream(method, target, io.MultiReader(strings.NewReader(body)), apitest.AdminAuthorization, "Content-Type: "+publicapi.EntriesContentType, header).ExpectStatus(status)
			}
		}
		f.Send("PUT", "/v1/kv/a", "", apitest.AdminAuthorization, "Shiftkv-Size: 1").ExpectStatus(400)
		f.Send("GET", "/v1/kv/a", "").ExpectBody(body)
	})
}
