package listener_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

// fragmentingSocket sends each write in random pieces, so that they also divide TLS records.
type fragmentingSocket struct {
	net.Conn
	random *rand.Rand
}

func (socket fragmentingSocket) Write(buffer []byte) (totalCount int, err error) {
	for totalCount < len(buffer) && err == nil {
		var count int
		count, err = socket.Conn.Write(buffer[totalCount:min(len(buffer), totalCount+1+socket.random.IntN(400))])
		totalCount += count
	}
	return totalCount, err
}

func runWithAndWithoutTLS(t *testing.T, test func(*fixture)) {
	t.Run("plaintext", func(t *testing.T) { test(startFixture(t, fixtureConfig{})) })
	t.Run("tls", func(t *testing.T) {
		test(startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())}))
	})
}

// dialHTTP1 uses TLS if the listener does.
func (f *fixture) dialHTTP1(seed uint64) apitest.RawConnection {
	connection := f.DialRaw()
	connection.Stream = fragmentingSocket{connection.Socket, rand.New(rand.NewPCG(seed, 1))}
	if strings.HasPrefix(f.BaseURL, "https:") {
		config := f.Transport.TLSClientConfig.Clone()
		config.ServerName, config.NextProtos = "127.0.0.1", nil
		connection.Stream = tls.Client(connection.Stream, config)
	}
	connection.Reader = bufio.NewReader(connection.Stream)
	return connection
}

type scriptedExchange struct {
	request, expectedBody string
	expectedStatus        int
}

// drawExchanges returns requests for key that move a connection between the workers and a goroutine.
func drawExchanges(random *rand.Rand, key string) (exchanges []scriptedExchange) {
	value := ""
	for index := range 300 {
		suffix := fmt.Sprintf(" HTTP/1.1\r\nHost: test\r\n%s: %d\r\n", publicapi.RequestIDHeader, index)
		switch choice := random.IntN(20); {
		case index == 0 || choice == 0:
			value = strings.Repeat(strconv.Itoa(index%10), []int{1, 1000, 16_000, 40_000}[random.IntN(4)])
			request := fmt.Sprintf("PUT /v1/kv/%s%s%s\r\nContent-Length: %d\r\n\r\n%s", key, suffix, apitest.AdminAuthorization, len(value), value)
			exchanges = append(exchanges, scriptedExchange{request, "", 200})
		case choice == 1:
			exchanges = append(exchanges, scriptedExchange{"GET /livez" + suffix + "\r\n", "ok\n", 200})
		case choice == 2:
			exchanges = append(exchanges, scriptedExchange{"GET /v1/kv/absent" + suffix + "\r\n", "", 404})
		case choice == 3:
			exchanges = append(exchanges, scriptedExchange{"GET /v1/kv/%" + suffix + "\r\n", "", 400})
		default:
			exchanges = append(exchanges, scriptedExchange{"GET /v1/kv/" + key + suffix + "\r\n", value, 200})
		}
	}
	return exchanges
}

func TestPipelinedAndFragmentedRequestsAreAnsweredInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for seed := range uint64(48) {
			connection, exchanges := f.dialHTTP1(seed), drawExchanges(rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("key", seed))
			// window bounds the requests without a response.
			window := make(chan struct{}, []int{1, 3, len(exchanges)}[seed%3])
			readerDone := make(chan struct{})
			clients.Go(func() {
				for _, exchange := range exchanges {
					select {
					case window <- struct{}{}:
						connection.Write(exchange.request)
					case <-readerDone:
						return
					}
				}
				apitest.RequireNoError(f, connection.Socket.CloseWrite())
			})
			clients.Go(func() {
				defer close(readerDone)
				for index, exchange := range exchanges {
					response := connection.ReadResponse().ExpectStatus(exchange.expectedStatus).ExpectHeader(publicapi.RequestIDHeader, strconv.Itoa(index))
					if <-window; exchange.expectedBody != "" {
						response.ExpectBody(exchange.expectedBody)
					}
				}
				if _, err := connection.Reader.ReadByte(); err != io.EOF {
					f.Errorf("seed %d: the read after the last response returned %v, expected EOF", seed, err)
				}
			})
		}
	})
}

func TestClientThatStopsReadingDelaysNoOtherAndLosesNoResponse(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		const requestCount = 150
		value := strings.Repeat("0123456789", 1600)
		f.Send("PUT", "/v1/kv/a", value, apitest.AdminAuthorization).ExpectStatus(200)
		stalled, other := f.dialHTTP1(0), f.dialHTTP1(1)
		apitest.RequireNoError(f, stalled.Socket.SetReadBuffer(64<<10))
		for range requestCount {
			stalled.Write(apitest.RawGet)
			other.Write(apitest.RawGet).ReadResponse().ExpectBody(value)
		}
		if count := f.metrics.RequestCount.Load(); count >= 2*requestCount {
			f.Errorf("the listener has taken %d requests, expected it to stop reading the stalled connection", count)
		}
		for range requestCount {
			stalled.ReadResponse().ExpectBody(value)
		}
	})
}

func TestEvictedConnectionIsReleasedWhetherIdleOrWaitingForTheNode(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		held := f.HoldReads()
		for _, isWaiting := range []bool{false, true} {
			connection := f.dialHTTP1(0).Write(apitest.RawGet)
			completeRead := <-held
			if !isWaiting {
				completeRead()
				connection.ReadResponse().ExpectStatus(200)
			}
			evicted := weak.Make(f.listener.EvictFirstConnection())
			if isWaiting {
				completeRead()
			}
			waitUntilFreed(f, evicted)
		}
	})
}

func TestMalformedReadEndsTheConnectionAfterTheEarlierResponses(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		for _, malformed := range []string{"GET /v1/kv/a HTTP/1.1\r\n\r\n", "GET \r\n\r\n", "GET /v1/kv/a HTTP/1.1\r\nHost : test\r\n\r\n"} {
			connection := f.dialHTTP1(0).Write(apitest.RawGet + malformed + apitest.RawGet)
			connection.ReadResponse().ExpectStatus(404)
			connection.ReadResponse().ExpectProblem(publicapi.ErrMalformedRequest, "")
			if _, err := connection.Reader.ReadByte(); err != io.EOF {
				f.Errorf("the read after the error for %q returned %v, expected EOF", malformed, err)
			}
		}
	})
}

// bufferingSocket appends each write to unsent, unless that is nil.
type bufferingSocket struct {
	net.Conn
	unsent *bytes.Buffer
}

func (socket *bufferingSocket) Write(buffer []byte) (int, error) {
	if socket.unsent != nil {
		return socket.unsent.Write(buffer)
	}
	return socket.Conn.Write(buffer)
}

func TestFragmentedCloseNotifyEndsTheConnection(t *testing.T) {
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())})
	held, connection := f.HoldReads(), f.DialRaw()
	config := f.Transport.TLSClientConfig.Clone()
	// TLS 1.3 hides the type of a record, so only 1.2 reads an alert together with the data before it.
	config.ServerName, config.NextProtos, config.MaxVersion = "127.0.0.1", nil, tls.VersionTLS12
	socket := &bufferingSocket{Conn: connection.Socket}
	stream := tls.Client(socket, config)
	apitest.RequireNoError(t, stream.HandshakeContext(t.Context()))
	connection.Stream, connection.Reader, socket.unsent = stream, bufio.NewReader(stream), new(bytes.Buffer)
	// The leading empty line moves the request to a goroutine, like an upload.
	connection.Write("\r\n" + apitest.RawGet)
	apitest.RequireNoError(t, stream.CloseWrite())
	apitest.RequireNoError(t, connection.Socket.SetWriteDeadline(time.Time{}))

	_, err := connection.Socket.Write(socket.unsent.Next(socket.unsent.Len() - 1))
	apitest.RequireNoError(t, err)
	completeRead := <-held
	_, err = connection.Socket.Write(socket.unsent.Bytes())
	apitest.RequireNoError(t, err)
	// The poller records the event of the last byte before it serves this later request.
	f.dialHTTP1(0).Write("GET /livez HTTP/1.1\r\nHost: test\r\n\r\n").ReadResponse().ExpectStatus(200)
	completeRead()

	connection.ReadResponse().ExpectStatus(200)
	if _, err := connection.Reader.ReadByte(); err != io.EOF {
		t.Errorf("the read after the response returned %v, expected EOF", err)
	}
}
