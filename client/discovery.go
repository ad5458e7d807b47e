package client

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// maxDiscoverySampleSize limits the endpoints that a client without a cluster ID asks for one.
const maxDiscoverySampleSize = 9

// discoveryHedgeDelay is the time after which a client asks as many further endpoints.
const discoveryHedgeDelay = 500 * time.Millisecond

// awaitClusterID binds a client that has several endpoints and no cluster ID. Concurrent attempts share one discovery.
func (client *Client) awaitClusterID() error {
	if !client.cluster.needsMajority || client.cluster.getID() != "" {
		return nil
	}
	_, err, _ := client.cluster.discovery.Do("", func() (any, error) { return nil, client.discoverClusterID() })
	return err
}

// discoverClusterID needs a majority of a random sample, because any one address may belong to another cluster.
// Most of the sample may be blocked, so further endpoints can supply the missing answers, if no answer differs.
func (client *Client) discoverClusterID() error {
	urls := client.GetEndpoints()
	sampleSize, indexes := min(len(urls), maxDiscoverySampleSize), rand.Perm(len(urls))[:min(len(urls), 2*maxDiscoverySampleSize)]
	call, probes := client.newCall(client.lifetime), make(chan *reply, len(indexes))
	defer call.stop()
	for position, index := range indexes {
		go func() {
			if position >= sampleSize {
				select {
				case <-time.After(discoveryHedgeDelay):
				case <-call.stopped:
					return
				}
			}
			client.mutex.Lock()
			endpoint := client.getEndpoint(urls[index])
			client.mutex.Unlock()
			probe := &reply{index: position, request: &request{method: http.MethodHead, target: publicapi.LivenessPath}}
			endpoint.send(call, probe, failover.ConnectTimeout)
			probes <- probe
		}()
	}
	counts, sampleCounts := map[string]int{}, map[string]int{}
	for range indexes {
		probe := <-probes
		if id := probe.clusterID; id != "" {
			if counts[id]++; probe.index < sampleSize {
				sampleCounts[id]++
			}
			if sampleCounts[id] > sampleSize/2 || len(counts) == 1 && counts[id] > sampleSize/2 {
				return client.bindFirstCluster(id)
			}
		}
	}
	return fmt.Errorf("no majority of %d endpoints has answered for one cluster (answers by cluster ID: %v): configure the cluster ID", sampleSize, counts)
}
