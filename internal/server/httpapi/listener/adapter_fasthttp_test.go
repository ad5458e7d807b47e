package listener_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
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
			adapter := listener.NewFastHTTPAdapter(nil, nil, slog.New(slog.DiscardHandler))
			adapter.DisableDateHeader()
			go adapter.ServeConnection(server)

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
		clientSocket, serverSocket := net.Pipe()
		defer func() { _ = clientSocket.Close() }()
		handler := newPublicHandler(t, fakebackend.New(), listener.NewRequestMetrics())
		adapter := listener.NewFastHTTPAdapter(handler, nil, slog.New(slog.DiscardHandler))
		adapter.DisableDateHeader()
		go adapter.ServeConnection(listener.NewConnectionTable(1).Add(&apitest.FakeSocket{Conn: serverSocket, Remote: "127.0.0.1"}, time.Now()))
		connection := apitest.RawConnection{TB: t, Stream: clientSocket, Reader: bufio.NewReader(clientSocket)}
		connection.Write(apitest.RawGet).ReadResponse().ExpectStatus(404)
		time.Sleep(2 * listener.TransferTimeout)
		connection.Write(apitest.RawPut + apitest.AdminAuthorization + "\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n").ReadResponse().ExpectStatus(100)
		connection.Write("hello").ReadResponse().ExpectStatus(200)
	})
}
