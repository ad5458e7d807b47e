package httpapi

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
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// The write deadline from the start of the connection has expired when the request times out.
func TestIncompleteRequestOverTLSReceivesTimeoutResponse(t *testing.T) {
	files := writeCertificate(t, t.TempDir())
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	requireNoError(t, err)
	for _, text := range []string{rawPut, rawPut + "Content-Length: 1048577\r\n\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			clientSocket, serverSocket := net.Pipe()
			defer func() { _ = clientSocket.Close() }()
			connection := newConnectionTable(1).add(&fakeSocket{Conn: serverSocket, remote: "127.0.0.1"}, time.Now())
			server := tls.Server(connection, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
			adapter := newFastHTTPAdapter(nil, nil, slog.New(slog.DiscardHandler))
			// The Date header starts a goroutine that never ends, which synctest forbids.
			adapter.server.NoDefaultDate = true
			go adapter.serveConnection(server)

			config := newClientTLSConfig(t, files)
			config.ServerName = "127.0.0.1"
			client := tls.Client(clientSocket, config)
			_, err := io.WriteString(client, text)
			requireNoError(t, err)
			requireNoError(t, client.SetReadDeadline(time.Now().Add(2*transferTimeout)))
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			requireNoError(t, err)
			defer func() { _ = response.Body.Close() }()
			decodeTestResponse(t, response).expectProblem(publicapi.ErrRequestTimeout, "")
		})
	}
}

func TestExpectContinueOnAConnectionThatWasIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSocket, serverSocket := net.Pipe()
		defer func() { _ = clientSocket.Close() }()
		handler := newPublicHandler(&nodeAccess{lifetime: t.Context(), backend: fakebackend.New()}, Config{}, newRequestMetrics())
		adapter := newFastHTTPAdapter(handler, nil, slog.New(slog.DiscardHandler))
		adapter.server.NoDefaultDate = true
		go adapter.serveConnection(newConnectionTable(1).add(&fakeSocket{Conn: serverSocket, remote: "127.0.0.1"}, time.Now()))
		connection := rawConnection{TB: t, stream: clientSocket, reader: bufio.NewReader(clientSocket)}
		connection.write(rawGet).readResponse().expectStatus(404)
		time.Sleep(2 * transferTimeout)
		connection.write(rawPut + adminAuthorization + "\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n").readResponse().expectStatus(100)
		connection.write("hello").readResponse().expectStatus(200)
	})
}
