package client

import (
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// maxDiscoverySampleSize limits the endpoints that a client without a cluster ID asks for one.
const maxDiscoverySampleSize = 9

// awaitClusterID binds a client that has several endpoints and no cluster ID. Concurrent attempts share one discovery.
func (client *Client) awaitClusterID() error {
	if !client.cluster.needsMajority || client.cluster.getID() != "" {
		return nil
	}
	_, err, _ := client.cluster.discovery.Do("", func() (any, error) { return nil, client.discoverClusterID() })
	return err
}

// discoverClusterID needs a majority of a random sample, because any one address may belong to another cluster.
func (client *Client) discoverClusterID() error {
	urls := client.GetEndpoints()
	sample := rand.Perm(len(urls))[:min(len(urls), maxDiscoverySampleSize)]
	call, clusterIDs := client.newCall(client.lifetime), make(chan string, len(sample))
	defer call.stop()
	for _, index := range sample {
		client.mutex.Lock()
		endpoint := client.getEndpoint(urls[index])
		client.mutex.Unlock()
		go func() {
			probe := &reply{request: &request{method: http.MethodHead, target: publicapi.LivenessPath}}
			endpoint.send(call, probe, dialTimeout)
			clusterIDs <- probe.clusterID
		}()
	}
	counts := map[string]int{}
	for range sample {
		if id := <-clusterIDs; id != "" {
			if counts[id]++; counts[id] > len(sample)/2 {
				return client.cluster.setID(id)
			}
		}
	}
	return fmt.Errorf("no majority of %d endpoints has answered for one cluster (answers by cluster ID: %v): configure the cluster ID", len(sample), counts)
}
