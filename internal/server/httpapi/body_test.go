package httpapi

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// rawHTTP2Connection sends frames that net/http would not.
type rawHTTP2Connection struct {
	testing.TB
	*http2.Framer
}

func (f *fixture) dialRawHTTP2(settings ...http2.Setting) rawHTTP2Connection {
	config := f.transport.TLSClientConfig.Clone()
	config.NextProtos = []string{http2Protocol}
	stream, err := (&tls.Dialer{Config: config}).DialContext(f.Context(), "tcp", f.server.GetPublicAddress())
	requireNoError(f, err)
	f.Cleanup(func() { _ = stream.Close() })
	requireNoError(f, stream.SetDeadline(time.Now().Add(testTimeout)))
	_, err = stream.Write([]byte(http2.ClientPreface))
	requireNoError(f, err)
	connection := rawHTTP2Connection{f, http2.NewFramer(stream, stream)}
	requireNoError(f, connection.WriteSettings(settings...))
	return connection
}

// sendHeaders takes fields as alternating names and values.
func (c rawHTTP2Connection) sendHeaders(streamID uint32, method, target string, isEnd bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", method, ":scheme", "https", ":authority", "test", ":path", target}, fields...)
	for index := 0; index < len(fields); index += 2 {
		requireNoError(c, encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1], Sensitive: true}))
	}
	requireNoError(c, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnd}))
}

// statusRecorder reports the status of each response, also if the client never receives it.
type statusRecorder struct {
	handler
	statuses chan int
}

func (recorder statusRecorder) serveRequest(request *request) response {
	result := recorder.handler.serveRequest(request)
	recorder.statuses <- result.status
	return result
}

func TestMalformedHTTP2StreamChangesNothing(t *testing.T) {
	statuses := make(chan int, 1)
	f := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())}, func(server *Server) {
		server.public.netHTTP.handler = statusRecorder{server.public.handler, statuses}
	})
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
			connection := f.dialRawHTTP2()
			connection.sendHeaders(1, route.method, route.target, test.data == "", fields...)
			for index := range len(test.data) {
				requireNoError(t, connection.WriteData(1, !test.isReset && index == len(test.data)-1, []byte{test.data[index]}))
			}
			if test.isReset {
				requireNoError(t, connection.WriteRSTStream(1, http2.ErrCodeCancel))
			}
			if status := <-statuses; (status == 200) != test.isValid {
				t.Errorf("%s %s with %+v: got status %d", route.method, route.target, test, status)
			}
		}
	}
}

func TestAmbiguousOrIncompleteHTTP1RequestChangesNothing(t *testing.T) {
	f := startFixture(t, Config{})
	f.send("PUT", "/v1/kv/a", "v", adminAuthorization).expectStatus(200)
	for _, test := range [][2]string{
		{"PUT /v1/kv/a HTTP/1.0", "\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Transfer-Encoding: identity\r\n\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Content-Length: 10\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nhello"},
		{"PUT /v1/kv/a HTTP/1.1", "Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc"},
		{"PUT /v1/kv/a HTTP/1.1", "Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n"},
		{"DELETE /v1/kv/a HTTP/1.1", "Content-Length: 5\r\n\r\nabc"},
	} {
		connection := f.dialRaw().write(test[0] + "\r\nHost: test\r\n" + adminAuthorization + "\r\n" + test[1])
		requireNoError(t, connection.socket.CloseWrite())
		connection.readResponse().expectStatus(400)
	}
	f.send("DELETE", "/v1/kv/a", string(make([]byte, maxIgnoredBodySize+1)), adminAuthorization).expectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
	f.send("GET", "/v1/kv/a", "").expectBody("v")
}

func TestStoredBodyNeedsItsDeclaredLength(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		const body = "\x01b\x01v"
		for method, target := range map[string]string{"PUT": "/v1/kv/a", "POST": newImportTarget()} {
			for header, status := range map[string]int{"Accept: */*": 411, "Shiftkv-Size: 3": 400, "Shiftkv-Size: 5": 400, "Shiftkv-Size: x": 400, "Shiftkv-Size: 4": 200} {
				// net/http sends no Content-Length for a MultiReader.
				f.sendStream(method, target, io.MultiReader(strings.NewReader(body)), adminAuthorization, "Content-Type: "+publicapi.EntriesContentType, header).expectStatus(status)
			}
		}
		f.send("PUT", "/v1/kv/a", "", adminAuthorization, "Shiftkv-Size: 1").expectStatus(400)
		f.send("GET", "/v1/kv/a", "").expectBody(body)
	})
}
