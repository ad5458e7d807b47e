package connection

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const revokedTokenID = "0123456789abcdef"

func writeDocument(writer http.ResponseWriter, status int, document any) {
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(document) // The client may have cancelled.
}

func serveAsHealthyNode(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case adminapi.NodePath:
		writeDocument(writer, http.StatusOK, adminapi.NodeStatus{IsReady: true})
	case adminapi.TicketPath:
		writeDocument(writer, http.StatusOK, adminapi.Ticket{Value: time.Now().Format(time.RFC3339Nano)})
	default:
		writeDocument(writer, http.StatusOK, adminapi.Revocation{Tokens: []adminapi.Token{{ID: revokedTokenID}}})
	}
}

func serveNothing(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body) // The server detects a cancellation only after the body.
	<-request.Context().Done()
}

func newFixedHandler(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body) // The client may have cancelled.
	}
}

func newProblemHandler(problem *publicapi.Problem) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { writeDocument(writer, problem.Status, problem) }
}

// newActionHandler returns a node that is healthy except in its actions.
func newActionHandler(serveAction http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			serveAction(writer, request)
		} else {
			serveAsHealthyNode(writer, request)
		}
	}
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func newTestSettings(resolver *failover.Resolver, urls ...string) Settings {
	return Settings{AdminURLs: urls, Timeout: 20 * time.Second, allowPlaintextTokens: true, network: failover.Network{Resolver: resolver}}.WithToken("token")
}

func revokeToken(t *testing.T, settings Settings) error {
	revocation, err := CallAdmin(t.Context(), settings, func(error) {}, func(client *adminapi.Client, ctx context.Context) (adminapi.Revocation, error) {
		return adminapi.RevokeTokens.Send(ctx, client, adminapi.RevokeTokensRequest{})
	})
	if err == nil && len(revocation.Tokens) != 1 {
		t.Errorf("got the success %+v, which no node has sent", revocation)
	}
	return err
}

var faultyHandlers = map[string]http.HandlerFunc{
	"unwritable audit file": newActionHandler(newProblemHandler(publicapi.ErrInternal)),
	"overload":              newActionHandler(newProblemHandler(publicapi.ErrOverloaded)),
	"public listener":       newProblemHandler(publicapi.ErrUnknownPath),
	"paused process":        serveNothing,
	"closed connection":     newActionHandler(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
	"proxy 502":             newActionHandler(newFixedHandler(http.StatusBadGateway, "<html>Bad Gateway</html>")),
	"proxy 413":             newActionHandler(newFixedHandler(http.StatusRequestEntityTooLarge, "")),
	"proxy 429":             newFixedHandler(http.StatusTooManyRequests, ""),
	"proxy 403 as JSON":     newActionHandler(newFixedHandler(http.StatusForbidden, `{"type": "about:blank", "status": 403}`)),
	"proxy 200 as HTML":     newActionHandler(newFixedHandler(http.StatusOK, "<html>Maintenance</html>")),
	"proxy 200 as JSON":     newActionHandler(newFixedHandler(http.StatusOK, `{"message": "maintenance"}`)),
}

// Each topology returns settings with which the first attempt reaches the faulty node.
var topologies = map[string]func(t *testing.T, faulty http.HandlerFunc) Settings{
	"several URLs": func(t *testing.T, faulty http.HandlerFunc) Settings {
		settings := newTestSettings(new(failover.Resolver), startServer(t, faulty), startServer(t, serveAsHealthyNode))
		nodes, err := settings.getAdminNodes()
		if err != nil {
			t.Fatal(err)
		}
		nodes[1].failureCount.Store(1)
		return settings
	},
	"one name": func(t *testing.T, faulty http.HandlerFunc) Settings {
		_, port, _ := strings.Cut(strings.TrimPrefix(startServer(t, faulty), "http://"), ":")
		listener, err := net.Listen("tcp", "127.0.0.2:"+port)
		if err != nil {
			t.Skipf("no second loopback address: %v", err)
		}
		second := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(serveAsHealthyNode)}}
		second.Start()
		t.Cleanup(second.Close)
		return newTestSettings(&failover.Resolver{Lookup: func(context.Context, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, nil
		}}, "http://kv.test:"+port)
	},
	"load balancer": func(t *testing.T, faulty http.HandlerFunc) Settings {
		var requestCount atomic.Int32
		return newTestSettings(new(failover.Resolver), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1)%3 == 2 {
				faulty(writer, request)
			} else {
				serveAsHealthyNode(writer, request)
			}
		}))
	},
}

func TestActionSurvivesOneFaultyNode(t *testing.T) {
	t.Parallel()
	for topology, startTopology := range topologies {
		for fault, faulty := range faultyHandlers {
			t.Run(topology+"/"+fault, func(t *testing.T) {
				t.Parallel()
				if err := revokeToken(t, startTopology(t, faulty)); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The upgrade playbook searches the message for "x509" to distinguish a wrong configuration from an outage.
func TestErrorNamesAnUntrustedCertificateBesideARefusedConnection(t *testing.T) {
	t.Parallel()
	untrusted := httptest.NewUnstartedServer(http.HandlerFunc(serveAsHealthyNode))
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	stopped := httptest.NewServer(nil)
	stopped.Close()
	settings := newTestSettings(new(failover.Resolver), untrusted.URL, stopped.URL)
	settings.Timeout = 2 * time.Second
	if err := revokeToken(t, settings); !adminapi.IsTransient(err) || !strings.Contains(err.Error(), "x509") {
		t.Errorf("got %v, expected a transient error that names the untrusted certificate", err)
	}
}

func TestCallsOfOneCommandShareOneLookup(t *testing.T) {
	var lookupCount atomic.Int32
	resolver := &failover.Resolver{Lookup: func(context.Context, string) ([]netip.Addr, error) {
		if lookupCount.Add(1) > 1 {
			return nil, errors.New("the name server is down")
		}
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}}
	url := strings.Replace(startServer(t, serveAsHealthyNode), "127.0.0.1", "kv.test", 1)
	settings := newTestSettings(resolver, url, url)
	if err := errors.Join(revokeToken(t, settings), revokeToken(t, settings)); err != nil {
		t.Error(err)
	}
}

func TestActionIsSentOnceIfItIsRefusedOrOnlySlow(t *testing.T) {
	t.Parallel()
	var actionCount, probeCount atomic.Int32
	probed := make(chan struct{})
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" && probeCount.Add(1) == 12 {
			close(probed)
		}
		newActionHandler(func(writer http.ResponseWriter, request *http.Request) {
			actionCount.Add(1)
			<-probed
			newProblemHandler(adminapi.ErrRefused)(writer, request)
		})(writer, request)
	})
	if err := revokeToken(t, newTestSettings(new(failover.Resolver), url)); !errors.Is(err, adminapi.ErrRefused) || actionCount.Load() != 1 {
		t.Errorf("got %v after %d actions, expected the refusal of one", err, actionCount.Load())
	}
}

// The first copy takes effect, so the node refuses the second. Probes are lost until then.
func TestCopyOfAnActionHasItsTicketAndHidesNoSuccess(t *testing.T) {
	t.Parallel()
	var tickets sync.Map
	var actionCount atomic.Int32
	refused := make(chan struct{})
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") == "" && actionCount.Load() < 2:
			serveNothing(writer, request)
		case request.Method == http.MethodGet:
			serveAsHealthyNode(writer, request)
		default:
			_, isRepeated := tickets.LoadOrStore(request.Header.Get(adminapi.TicketHeader), true)
			if count := actionCount.Add(1); count == 1 {
				<-refused
				serveAsHealthyNode(writer, request)
				return
			} else if !isRepeated {
				t.Errorf("copy %d has a new ticket", count)
			} else if count == 3 {
				close(refused)
			}
			newProblemHandler(adminapi.ErrRefused)(writer, request)
		}
	})
	if err := revokeToken(t, newTestSettings(new(failover.Resolver), url)); err != nil {
		t.Error(err)
	}
}

// The upload fills a slow link, which holds back every probe until the action has been answered.
func TestLargeActionIsSentOnceThroughASlowLink(t *testing.T) {
	t.Parallel()
	const uploadDuration = 3500 * time.Millisecond
	var actionCount atomic.Int32
	settings := newTestSettings(new(failover.Resolver), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" {
			serveNothing(writer, request)
			return
		}
		if request.Method == http.MethodPost && actionCount.Add(1) == 1 {
			select {
			case <-time.After(uploadDuration):
			case <-request.Context().Done():
			}
		}
		serveAsHealthyNode(writer, request)
	}))
	_, err := CallAdmin(t.Context(), settings, func(error) {}, func(client *adminapi.Client, ctx context.Context) (adminapi.Revocation, error) {
		return adminapi.RevokeTokens.Send(ctx, client, adminapi.RevokeTokensRequest{IDs: slices.Repeat([]string{revokedTokenID}, 1000)})
	})
	if err != nil || actionCount.Load() != 1 {
		t.Errorf("got %v after %d actions, expected the success of one", err, actionCount.Load())
	}
}

func TestUntrustedCertificateEndsTheCallBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(serveAsHealthyNode))
	defer server.Close()
	err := revokeToken(t, newTestSettings(new(failover.Resolver), server.URL))
	if !failover.IsMisconfiguration(err) || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "--ca-file") {
		t.Errorf("got %v, expected the hint of --ca-file", err)
	}
}

func TestQuerySurvivesAProxyThatDropsOneRequestAndNoProbe(t *testing.T) {
	t.Parallel()
	var hasDropped atomic.Bool
	settings := newTestSettings(new(failover.Resolver), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if isProbe := request.Header.Get("Authorization") == ""; !isProbe && hasDropped.CompareAndSwap(false, true) {
			serveNothing(writer, request)
		} else {
			serveAsHealthyNode(writer, request)
		}
	}))
	settings.Timeout = 10 * time.Second // The default of "shiftkv status".
	if _, err := CallAdmin(t.Context(), settings, func(error) {}, (*adminapi.Client).GetNodeStatus); err != nil {
		t.Error(err)
	}
}

func TestSlowQueryGetsOneCopyAndKeepsItsFirstRequest(t *testing.T) {
	t.Parallel()
	var queryCount atomic.Int32
	settings := newTestSettings(new(failover.Resolver), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if isProbe := request.Header.Get("Authorization") == ""; !isProbe {
			queryCount.Add(1)
			select {
			case <-time.After(7 * time.Second):
			case <-request.Context().Done():
			}
		}
		serveAsHealthyNode(writer, request)
	}))
	settings.Timeout = 10 * time.Second
	if _, err := CallAdmin(t.Context(), settings, func(error) {}, (*adminapi.Client).GetNodeStatus); err != nil || queryCount.Load() != 2 {
		t.Errorf("got %v after %d queries, expected a success after 2", err, queryCount.Load())
	}
}
