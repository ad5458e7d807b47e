package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// fakeNetwork runs scripted nodes over in-memory connections, inside a synctest bubble.
type fakeNetwork struct {
	client   *Client
	accepted chan net.Conn
	closed   chan struct{}
	// dialError, unless nil, fails every dial.
	dialError   error
	readTimeout time.Duration
	// getDialDelay, unless nil, returns the time that a node takes to accept a connection.
	getDialDelay func(node int) time.Duration

	mutex     sync.Mutex
	requests  []receivedRequest
	dialCount int
}

type receivedRequest struct {
	// index counts the requests of all nodes.
	index, node     int
	method, writeID string
	receivedAt      time.Time
	body            []byte
}

// behaviour responds to one request.
type behaviour func(http.ResponseWriter, *http.Request)

func startFakeNetwork(t *testing.T, nodeCount int, script func(receivedRequest) behaviour) *fakeNetwork {
	network := &fakeNetwork{accepted: make(chan net.Conn), closed: make(chan struct{}), readTimeout: 2 * time.Second}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received := receivedRequest{method: request.Method, writeID: request.Header.Get(publicapi.WriteIDHeader), receivedAt: time.Now(), body: body}
		_, _ = fmt.Sscanf(request.Host, "node%d", &received.node)
		network.mutex.Lock()
		received.index = len(network.requests)
		network.requests = append(network.requests, received)
		network.mutex.Unlock()
		writer.Header().Set(publicapi.RequestIDHeader, request.Header.Get(publicapi.RequestIDHeader))
		writer.Header().Set(publicapi.ClusterIDHeader, testClusterID)
		writer.Header().Set("Content-Type", "application/json")
		script(received)(writer, request)
	})}
	go func() { _ = server.Serve(network) }()
	config := Config{ClusterID: testClusterID, Token: "secret", AllowPlaintextTokens: true, DialContext: network.dial}
	for node := range nodeCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprintf("http://node%d", node))
	}
	var err error
	if network.client, err = New(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		network.client.Close()
		_ = server.Close()
		// Virtual time must advance for the losing attempts to end.
		time.Sleep(time.Minute)
	})
	return network
}

func (network *fakeNetwork) dial(ctx context.Context, _, address string) (net.Conn, error) {
	if network.getDialDelay != nil {
		var node int
		_, _ = fmt.Sscanf(address, "node%d", &node)
		select {
		case <-time.After(network.getDialDelay(node)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if network.dialError != nil {
		return nil, network.dialError
	}
	network.mutex.Lock()
	network.dialCount++
	network.mutex.Unlock()
	clientSide, serverSide := net.Pipe()
	select {
	case network.accepted <- serverSide:
		return clientSide, nil
	case <-network.closed:
		return nil, net.ErrClosed
	}
}

func (network *fakeNetwork) Accept() (net.Conn, error) {
	select {
	case connection := <-network.accepted:
		return connection, nil
	case <-network.closed:
		return nil, net.ErrClosed
	}
}

func (network *fakeNetwork) Close() error {
	close(network.closed)
	return nil
}

func (*fakeNetwork) Addr() net.Addr { return &net.TCPAddr{} }

func (network *fakeNetwork) getRequests() []receivedRequest {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return slices.Clone(network.requests)
}

// runReads starts reads at a fixed interval, each with readTimeout, and returns the sorted latencies
// of those that succeeded.
func (network *fakeNetwork) runReads(count int, interval time.Duration) []time.Duration {
	results := make([]time.Duration, count)
	var readers sync.WaitGroup
	for index := range count {
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), network.readTimeout)
			defer cancel()
			startedAt := time.Now()
			_, err := network.client.Get(ctx, "key")
			if results[index] = time.Since(startedAt); err != nil {
				results[index] = -1
			}
		})
		time.Sleep(interval)
	}
	readers.Wait()
	slices.Sort(results)
	return slices.DeleteFunc(results, func(latency time.Duration) bool { return latency < 0 })
}

const (
	testClusterID = "0123456789abcdef0123456789abcdef"
	millisecond   = time.Millisecond
	// blockedDialDelay outlasts every dial.
	blockedDialDelay = time.Hour
)

var errRefused = errors.New("connection refused")

func dropRequest(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func sendValue(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("ETag", `"7"`)
	writer.Header().Set(publicapi.SizeHeader, "5")
	_, _ = io.WriteString(writer, "value")
}

func respondAfter(delay time.Duration, respond behaviour) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(delay)
		respond(writer, request)
	}
}

func sendStatus(status int) behaviour {
	return func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }
}

func sendOutcome(outcome string) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		response := publicapi.WriteResponse{Outcome: outcome, WriteID: request.Header.Get(publicapi.WriteIDHeader)}
		if outcome == publicapi.OutcomeSaved {
			response.Version = 7
		}
		_ = json.NewEncoder(writer).Encode(response)
	}
}

func sendProblem(problem *publicapi.Problem, outcome string) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.ProblemHeader, problem.Type)
		if problem == publicapi.ErrOverloaded || problem == publicapi.ErrShardFull {
			writer.Header().Set("Retry-After", "1")
		}
		writer.WriteHeader(problem.Status)
		extended := *problem
		extended.Outcome, extended.WriteID = outcome, request.Header.Get(publicapi.WriteIDHeader)
		_ = json.NewEncoder(writer).Encode(extended)
	}
}
