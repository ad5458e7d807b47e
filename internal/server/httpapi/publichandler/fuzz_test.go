package publichandler

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

func FuzzParseKey(f *testing.F) {
	f.Add("https://a//../b?c#d%+ ")
	f.Fuzz(func(t *testing.T, text string) {
		isValid := len(text) >= 1 && len(text) <= wire.MaxKeySize
		for _, target := range []string{"/" + url.PathEscape(text), "?key=" + url.QueryEscape(text)} {
			path, query := listener.SplitTarget([]byte("/v1/kv" + target))
			if key, problem := parseKey(path[len("/v1/kv"):], query); (problem == nil) != isValid || (isValid && key != text) {
				t.Errorf("target %q gave key %q and problem %v", target, key, problem)
			}
		}
		path, query := listener.SplitTarget([]byte(text))
		if key, problem := parseKey(path, query); problem == nil && checkKeySize(key) != nil {
			t.Errorf("accepted key %q", key)
		}
	})
}

func FuzzParseVersionSet(f *testing.F) {
	f.Add(`"1", W/"2", "a,b"`)
	f.Add(`W/"`)
	f.Fuzz(func(t *testing.T, text string) {
		set, problem := parseVersionSet("If-Match", []byte(text), true)
		if set.IsPresent == (problem != nil) || len(set.Versions) > wire.MaxConditionVersions {
			t.Errorf("got set %+v and problem %v", set, problem)
		}
		for _, version := range set.Versions {
			if version == 0 || !strings.Contains(text, `"`+strconv.FormatUint(uint64(version), 10)+`"`) {
				t.Errorf("version %d is not in the header", version)
			}
		}
	})
}

func FuzzParseWriteID(f *testing.F) {
	f.Add("01890a5d-ac96-774b-bcce-b302099a8057")
	f.Fuzz(func(t *testing.T, text string) {
		if id, problem := parseWriteID(text); problem == nil && (formatWriteID(id) != strings.ToLower(text) || text[14] != '7') {
			t.Errorf("accepted %q as %s", text, formatWriteID(id))
		}
	})
}

func FuzzParseResolveBody(f *testing.F) {
	f.Add(`{"key": "a", "write_id": "01890a5d-ac96-774b-bcce-b302099a8057"}`)
	f.Fuzz(func(t *testing.T, body string) {
		if key, id, problem := parseResolveBody([]byte(body)); problem == nil && (checkKeySize(key) != nil || id[6]>>4 != 7) {
			t.Errorf("accepted key %q and write ID %s", key, formatWriteID(id))
		}
	})
}

// scriptedSocket delivers fixed input, and records the output.
type scriptedSocket struct {
	apitest.FakeSocket
	input  io.Reader
	output bytes.Buffer
}

func (socket *scriptedSocket) Read(buffer []byte) (int, error)  { return socket.input.Read(buffer) }
func (socket *scriptedSocket) Write(buffer []byte) (int, error) { return socket.output.Write(buffer) }
func (*scriptedSocket) SetReadDeadline(time.Time) error         { return nil }
func (*scriptedSocket) SetWriteDeadline(time.Time) error        { return nil }

// FuzzServeConnection passes arbitrary bytes through fasthttp and the public handler.
func FuzzServeConnection(f *testing.F) {
	f.Add(apitest.RawGet + apitest.RawGet)
	f.Add(apitest.RawPut + apitest.AdminAuthorization + "\r\nIf-Match: \"1\"\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\nabc" + apitest.RawGet)
	f.Add(apitest.RawPut + apitest.AdminAuthorization + "\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\nGET /v1/endpoints HTTP/1.0\r\n\r\n")
	f.Add("GET /v1/batch?request_id=a&key=b&key=c HTTP/1.0\r\nConnection: keep-alive\r\nShiftkv-Request-Id: a\r\n b\r\n\r\n" + apitest.RawGet)
	f.Add("POST /v1/resolve HTTP/1.1\r\nHost: test\r\n" + apitest.AdminAuthorization + "\r\nContent-Length: 2\r\n\r\n{}")
	f.Fuzz(func(t *testing.T, input string) {
		handler := New(nodeaccess.New(t.Context(), fakebackend.New(), wire.Genesis{}, false), Config{}, listener.NewRequestMetrics())
		table := listener.NewConnectionTable(1)
		socket := &scriptedSocket{FakeSocket: apitest.FakeSocket{Remote: "127.0.0.1"}, input: strings.NewReader(input)}
		connection := table.Add(socket, time.Now())
		listener.ServeHTTP1(connection, handler)
		// Without HEAD, each response must end exactly where the next one starts.
		for output := bufio.NewReader(&socket.output); !strings.Contains(input, "HEAD"); {
			if _, err := output.Peek(1); err != nil {
				break
			}
			response, err := http.ReadResponse(output, nil)
			apitest.RequireNoError(t, err)
			apitest.DecodeResponse(t, response)
			apitest.RequireNoError(t, response.Body.Close())
		}
		if output := socket.output.String(); output != "" && !strings.HasPrefix(output, "HTTP/1.1 ") {
			t.Errorf("output is not HTTP: %q", output)
		}
		if table.GetCount() != 0 || !handler.smallWrites.Acquire(wire.Digest{}, 1, newMemoryLimits(0).smallWriteBytes, 0) {
			t.Error("the connection or its admission was not released")
		}
	})
}
