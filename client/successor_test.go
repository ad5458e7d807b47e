package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

const successorID = "ffffffffffffffffffffffffffffffff"

// successorList has only nodes that the tests make unreachable, unless they say otherwise.
var successorList, _ = json.Marshal(publicapi.EndpointList{
	Format: 1, ClusterID: successorID, Version: 3, Predecessors: []string{testClusterID}, Patterns: []string{"http://node{100..999}"},
})

// serveCluster is a node that reports list. Its value is its cluster ID. A retired one has the list of another cluster.
func serveCluster(clusterID string, list []byte) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.ClusterIDHeader, clusterID)
		parsed, _ := ParseEndpointList(list)
		switch expectedID := request.Header.Get(publicapi.ClusterIDHeader); {
		case expectedID != "" && expectedID != clusterID, parsed.clusterID != clusterID && request.URL.Path != publicapi.EndpointsPath:
			sendProblem(publicapi.ErrWrongCluster, "")(writer, request)
		case request.URL.Path == publicapi.EndpointsPath:
			_, _ = writer.Write(list)
		case request.URL.Path == publicapi.WatchPath:
			sendStream(serveAllKeys)(writer, request)
		default:
			writer.Header().Set("ETag", `"7"`)
			writer.Header().Set(publicapi.SizeHeader, fmt.Sprint(len(clusterID)))
			_, _ = writer.Write([]byte(clusterID))
		}
	}
}

var (
	servePredecessor = serveCluster(testClusterID, formatList(1, "http://node{0..9}"))
	serveRetired     = serveCluster(testClusterID, successorList)
	serveSuccessor   = serveCluster(successorID, successorList)
)

// proxiedNetwork has a load balancer at node0 and node1. All other nodes are unreachable.
type proxiedNetwork struct {
	*fakeNetwork
	target atomic.Value
}

func startProxiedNetwork(t *testing.T, target behaviour) *proxiedNetwork {
	network := new(proxiedNetwork)
	network.target.Store(target)
	network.fakeNetwork = startFakeNetwork(t, 1, func(request receivedRequest) behaviour {
		if request.node > 1 {
			return dropRequest
		}
		return network.target.Load().(behaviour)
	})
	return network
}

func (network *fakeNetwork) newClient(t *testing.T, config Config) *Client {
	config.DialContext = network.dial
	client, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// expectCluster reads a key. With an empty expectedID, that must fail.
func expectCluster(t *testing.T, client *Client, expectedID string) {
	t.Helper()
	if item, err := client.Get(t.Context(), "key"); string(item.Value) != expectedID {
		t.Errorf("the value is %q with the error %v, expected %q", item.Value, err, expectedID)
	}
}

func TestFixedURLOutlastsAMoveAndARestart(t *testing.T) {
	for _, isReadBeforeSwitch := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := startProxiedNetwork(t, serveRetired)
			config := Config{Endpoints: []string{"http://node0"}, ClusterID: testClusterID, EndpointCacheFile: filepath.Join(t.TempDir(), "cache")}
			client := network.newClient(t, config)
			if isReadBeforeSwitch {
				expectCluster(t, client, "")
			}
			follower := network.newClient(t, config)
			network.target.Store(serveSuccessor)
			expectCluster(t, client, successorID)
			watch, _ := follower.Watch([]string{"a"}, nil)
			expectEvents(t, watch, time.Second, "a=1 current")
			for _, other := range []*Client{client, follower, network.newClient(t, config)} {
				if urlCount := len(other.GetEndpoints()); urlCount != 1 {
					t.Errorf("the client has %d URLs, expected only its own", urlCount)
				}
				expectCluster(t, other, successorID)
			}
		})
	}
}

func TestClientWithoutClusterIDRemembersTheMove(t *testing.T) {
	for _, laterURLs := range [][]string{{"http://node0"}, {"http://node1"}, {"http://node0", "http://node1"}} {
		synctest.Test(t, func(t *testing.T) {
			network := startProxiedNetwork(t, servePredecessor)
			config := Config{Endpoints: []string{"http://node0"}, EndpointCacheFile: filepath.Join(t.TempDir(), "cache")}
			client := network.newClient(t, config)
			expectCluster(t, client, testClusterID)
			network.target.Store(serveSuccessor)
			expectCluster(t, client, successorID)
			if id := network.newClient(t, config).cluster.getID(); id != successorID {
				t.Errorf("before any answer, the next start has the cluster %q", id)
			}
			network.target.Store(servePredecessor)
			config.Endpoints = laterURLs
			expectCluster(t, network.newClient(t, config), "")
		})
	}
}

func TestCachedClusterOutlastsTheReuseOfASingleURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startProxiedNetwork(t, servePredecessor)
		config := Config{Endpoints: []string{"http://node0"}, EndpointCacheFile: filepath.Join(t.TempDir(), "cache")}
		expectCluster(t, network.newClient(t, config), testClusterID)
		network.target.Store(serveCluster(successorID, []byte(strings.Replace(string(formatList(1, "http://node0")), testClusterID, successorID, 1))))
		expectCluster(t, network.newClient(t, config), "")
	})
}

func TestOneAddressCannotReplaceTheList(t *testing.T) {
	for name, serveForgery := range map[string]behaviour{"a successor": serveSuccessor, "a version": serveCluster(testClusterID, formatList(99, "http://node100"))} {
		synctest.Test(t, func(t *testing.T) {
			// The first node that the client asks has a new owner.
			var forgingNode atomic.Int64
			network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
				if forgingNode.CompareAndSwap(0, int64(request.node+1)); forgingNode.Load() == int64(request.node+1) {
					return serveForgery
				}
				return servePredecessor
			})
			urls := network.client.GetEndpoints()
			if err := network.client.RefreshEndpoints(t.Context()); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Minute); !slices.Equal(network.client.GetEndpoints(), urls) || network.client.cluster.getID() != testClusterID {
				t.Errorf("%s: the client has %d URLs of cluster %s", name, len(network.client.GetEndpoints()), network.client.cluster.getID())
			}
		})
	}
}

func TestOneAddressMovesAClientWhoseClusterIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 5, func(request receivedRequest) behaviour {
			if request.node == 0 || request.node >= 100 {
				return serveSuccessor
			}
			return dropRequest
		})
		expectCluster(t, network.client, successorID)
	})
}

func TestOneAddressCannotCaptureAClientDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		network := startFakeNetwork(t, 5, func(request receivedRequest) behaviour {
			switch {
			case request.node == 0 || request.node >= 100:
				return serveSuccessor
			case request.receivedAt.Before(outageEnd):
				return dropRequest
			}
			return servePredecessor
		})
		_, _ = network.client.Get(t.Context(), "key")
		time.Sleep(time.Minute)
		var violation error
		if item, _ := network.client.Get(t.Context(), "key"); string(item.Value) == successorID {
			violation = fmt.Errorf("the client reads from the false successor %s", item.Value)
		}
		knownbug.ExpectFailure(t, "bug-one-address-captures-client", violation)
	})
}
