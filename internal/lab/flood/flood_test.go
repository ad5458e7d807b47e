package flood

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const keyCount, largeKeyCount, shardCount = 1000, 10, 8

// floodServer sends an unlimited flood on one connection until ctx ends, and returns the recorded reads.
func floodServer(ctx context.Context, t *testing.T, server *httptest.Server, requests scenario.FloodRequests) (*Sender, []history.Operation) {
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.CreateRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	flood := scenario.Flood{Requests: requests, IsUnlimited: true, ConnectionCount: 1}
	config := Config{ShardCount: shardCount, Count: 1, Recorder: recorder, Scenario: scenario.Scenario{
		Keys: scenario.Keys{Count: keyCount, LargeCount: largeKeyCount}, Attacks: []scenario.Attack{{Flood: flood}},
	}}
	if server.TLS != nil {
		config.TLSConfig = &tls.Config{ServerName: "127.0.0.1"}
	}
	sender := NewSender(config)
	sender.FloodNode(ctx, topology.Node{Public: netip.MustParseAddrPort(server.Listener.Addr().String())}, flood)
	closeErr := recorder.Close()
	reads, err := history.ReadFiles(path)
	if err := errors.Join(closeErr, err); err != nil {
		t.Fatal(err)
	}
	return sender, reads
}

func TestFloodIgnoresRefusalsAndReadsItsKindOfKeys(t *testing.T) {
	keys := keyspace.Keyspace{PreloadedCount: keyCount}
	getShard := func(key history.KeyIndex) wire.ShardID { return wire.GetShard(keys.GetName(key), shardCount) }
	for requests, isExpected := range map[scenario.FloodRequests]func(history.KeyIndex) bool{
		scenario.RequestsDistinct: func(key history.KeyIndex) bool { return key < keyCount-largeKeyCount },
		scenario.RequestsLarge:    func(key history.KeyIndex) bool { return keyCount-largeKeyCount <= key && key < keyCount },
		scenario.RequestsAbsent:   func(key history.KeyIndex) bool { return key > keys.GetHotKey() },
		scenario.RequestsOneShard: func(key history.KeyIndex) bool { return getShard(key) == getShard(0) },
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch count := requestCount.Add(1); {
			case count > 100:
				cancel()
				<-request.Context().Done()
			case count%2 == 0:
				writer.Header().Set("Retry-After", "3600")
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				key, _ := keys.ParseName(request.URL.Query().Get("key"))
				_, _ = writer.Write(history.GenerateValue(key, 1, 100))
			}
		}))
		sender, reads := floodServer(ctx, t, server, requests)
		server.Close()
		if len(reads) != 50 || sender.RefusedCount.Load() != 50 {
			t.Errorf("%s: %d reads were recorded and %d refused, expected 50 of each", requests, len(reads), sender.RefusedCount.Load())
		}
		for _, read := range reads {
			if read.Outcome != history.OutcomeOK || !isExpected(read.Key) {
				t.Fatalf("%s: unexpected read %v", requests, read)
			}
		}
	}
}

func TestRepeatedClientHelloGetsAServerHelloEachTime(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var helloCount atomic.Int64
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if helloCount.Add(1) > 5 {
			cancel()
		}
		return nil, ctx.Err()
	}}
	server.StartTLS()
	defer server.Close()
	if sender, _ := floodServer(ctx, t, server, scenario.RequestsHandshakes); sender.AnsweredCount.Load() != 5 {
		t.Errorf("%d handshakes were answered, expected 5", sender.AnsweredCount.Load())
	}
}
