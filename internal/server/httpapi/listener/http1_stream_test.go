package listener_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// The write deadline from the start of the connection has expired when the request times out.
func TestIncompleteRequestOverTLSReceivesTimeoutResponse(t *testing.T) {
	files := apitest.WriteCertificate(t, t.TempDir())
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	apitest.RequireNoError(t, err)
	for _, text := range []string{apitest.RawPut, apitest.RawPut + "Content-Length: 1048577\r\n\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			clientSocket, serverSocket := net.Pipe()
			defer func() { _ = clientSocket.Close() }()
			connection := listener.NewConnectionTable(1).Add(&apitest.FakeSocket{Conn: serverSocket, Remote: "127.0.0.1"}, time.Now())
			server := tls.Server(connection, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
			go listener.ServeHTTP1(server, nil)

			config := apitest.NewClientTLSConfig(t, files)
			config.ServerName = "127.0.0.1"
			client := tls.Client(clientSocket, config)
			_, err := io.WriteString(client, text)
			apitest.RequireNoError(t, err)
			apitest.RequireNoError(t, client.SetReadDeadline(time.Now().Add(2*listener.TransferTimeout)))
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			apitest.RequireNoError(t, err)
			defer func() { _ = response.Body.Close() }()
			apitest.DecodeResponse(t, response).ExpectProblem(publicapi.ErrRequestTimeout, "")
		})
	}
}

func TestExpectContinueOnAConnectionThatWasIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servePipe(t)
		connection.Write(apitest.RawGet).ReadResponse().ExpectStatus(404)
		time.Sleep(2 * listener.TransferTimeout)
		connection.Write(apitest.RawPut + apitest.AdminAuthorization + "\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n").ReadResponse().ExpectStatus(100)
		connection.Write("hello").ReadResponse().ExpectStatus(200)
	})
}

// failingSocket returns readErr instead of the end of its input, like a socket that is reset or times out.
type failingSocket struct {
	apitest.FakeSocket
	input   io.Reader
	readErr error
	output  bytes.Buffer
}

func (socket *failingSocket) Read(buffer []byte) (int, error) {
	if count, _ := socket.input.Read(buffer); count > 0 {
		return count, nil
	}
	return 0, socket.readErr
}

func (socket *failingSocket) Write(buffer []byte) (int, error) { return socket.output.Write(buffer) }
func (*failingSocket) SetReadDeadline(time.Time) error         { return nil }

func TestConnectionThatFailsAfterRefusedReadsIsClosedWithoutAFurtherResponse(t *testing.T) {
	for _, readErr := range []error{syscall.ECONNRESET, os.ErrDeadlineExceeded} {
		table := listener.NewConnectionTable(1)
		table.GetShedder().SetFreeCount(0, time.Now().Add(time.Hour))
		socket := &failingSocket{FakeSocket: apitest.FakeSocket{Remote: "127.0.0.1"}, input: strings.NewReader(apitest.RawGet), readErr: readErr}
		listener.ServeHTTP1(table.Add(socket, time.Now()), newPublicHandler(t, fakebackend.New(), listener.NewRequestMetrics()))
		output := apitest.RawConnection{TB: t, Reader: bufio.NewReader(&socket.output)}
		output.ReadResponse().ExpectProblem(publicapi.ErrOverloaded, "")
		if rest, _ := io.ReadAll(output.Reader); len(rest) > 0 || !socket.IsClosed {
			t.Errorf("after %v, IsClosed is %t and the further output is %q, expected a close and none", readErr, socket.IsClosed, rest)
		}
	}
}

// servePipe must be called in a synctest bubble.
func servePipe(t *testing.T) apitest.RawConnection {
	clientSocket, serverSocket := net.Pipe()
	t.Cleanup(func() { _ = clientSocket.Close() })
	handler := newPublicHandler(t, fakebackend.New(), listener.NewRequestMetrics())
	go listener.ServeHTTP1(listener.NewConnectionTable(1).Add(&closableSocket{apitest.FakeSocket{Conn: serverSocket, Remote: "127.0.0.1"}}, time.Now()), handler)
	return apitest.RawConnection{TB: t, Stream: clientSocket, Reader: bufio.NewReader(clientSocket)}
}

type closableSocket struct{ apitest.FakeSocket }

func (socket *closableSocket) Close() error { return socket.Conn.Close() }

func TestEachRequestHasItsOwnTransferTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servePipe(t)
		for range 3 {
			connection.Write(apitest.RawGet[:10])
			time.Sleep(listener.TransferTimeout - time.Second)
			connection.Write(apitest.RawGet[10:]).ReadResponse().ExpectStatus(404)
			time.Sleep(2 * listener.TransferTimeout)
		}
		startedAt := time.Now()
		connection.Write(apitest.RawGet[:10])
		time.Sleep(listener.TransferTimeout / 2)
		connection.Write(apitest.RawGet[10:12]).ReadResponse().ExpectProblem(publicapi.ErrRequestTimeout, "")
		if elapsed := time.Since(startedAt); elapsed != listener.TransferTimeout {
			t.Errorf("the request timed out after %v, expected %v", elapsed, listener.TransferTimeout)
		}
	})
}

func TestLargeResponseHasATransferTimeoutThatLaterOnesDoNotInherit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, value := servePipe(t), strings.Repeat("v", 10_000)
		connection.Write(apitest.RawPut + apitest.AdminAuthorization + "\r\nContent-Length: 10000\r\n\r\n" + value).ReadResponse().ExpectStatus(200)
		connection.Write(apitest.RawGet).ReadResponse().ExpectBody(value)
		time.Sleep(2 * listener.TransferTimeout)
		connection.Write("GET /livez HTTP/1.1\r\nHost: test\r\n\r\n").ReadResponse().ExpectStatus(200)
		connection.Write(apitest.RawGet)
		time.Sleep(listener.TransferTimeout + time.Second)
		if received, err := io.ReadAll(connection.Reader); len(received) > 0 || err != nil {
			t.Errorf("received %d bytes and error %v after the timeout, expected a close", len(received), err)
		}
	})
}

func TestResponseFramingFollowsTheRequest(t *testing.T) {
	f, value := startFixture(t, fixtureConfig{}), strings.Repeat("v", 700<<10)
	f.Send("PUT", "/v1/kv/a", value, apitest.AdminAuthorization).ExpectStatus(200)
	for _, test := range []struct {
		requestLine, field  string
		isChunked, isClosed bool
	}{
		{requestLine: "GET /v1/kv/a HTTP/1.1"},
		{requestLine: "HEAD /v1/kv/a HTTP/1.1"},
		{requestLine: "HEAD /v1/kv/absent HTTP/1.1"},
		{requestLine: "OPTIONS /v1/kv/a HTTP/1.1"},
		{requestLine: "GET /v1/kv/a HTTP/1.1", field: "if-none-match: *\r\n"},
		{requestLine: "GET /v1/kv/a HTTP/1.0", isClosed: true},
		{requestLine: "GET /v1/kv/a HTTP/1.0", field: "Connection: keep-alive\r\n"},
		{requestLine: "GET /v1/batch?key=a&key=a HTTP/1.1", isChunked: true},
		{requestLine: "GET /v1/batch?key=a&key=a HTTP/1.0", field: "Connection: keep-alive\r\n", isClosed: true},
	} {
		connection := f.DialRaw().Write(test.requestLine + "\r\nHost: test\r\n" + test.field + "\r\n")
		response, err := http.ReadResponse(connection.Reader, &http.Request{Method: strings.Fields(test.requestLine)[0]})
		apitest.RequireNoError(t, err)
		body := apitest.DecodeResponse(t, response).Body
		apitest.RequireNoError(t, response.Body.Close())
		if _, err := http.ParseTime(response.Header.Get("Date")); err != nil || response.Close != test.isClosed || (len(response.TransferEncoding) > 0) != test.isChunked {
			t.Errorf("%+v got the response %+v", test, response)
		}
		if isBatch := strings.Contains(test.requestLine, "batch"); isBatch && (!json.Valid([]byte(body)) || strings.Count(body, value) != 2) {
			t.Errorf("%+v got an incomplete body of %d bytes", test, len(body))
		}
		if !test.isClosed {
			connection.Write("GET /livez HTTP/1.1\r\nHost: test\r\n\r\n").ReadResponse().ExpectBody("ok\n")
		}
	}
}
