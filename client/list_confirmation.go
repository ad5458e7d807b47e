package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// A confirmation asks confirmationCount URLs at once, and the others of maxConfirmationSampleSize after confirmationHedgeDelay.
const (
	confirmationCount, maxConfirmationSampleSize = 2, 9
	confirmationHedgeDelay                       = 300 * time.Millisecond
	listFetchTimeout                             = 2 * time.Second
)

// confirmList returns the first list that two of the client's URLs report, because one address may have a new owner.
// Without such a list it returns claimed: after a disaster, only one URL may lead to the successor.
func (client *Client) confirmList(ctx context.Context, claimed *EndpointList) *EndpointList {
	urls, clusterID := client.GetEndpointList().urls, client.cluster.getID()
	if len(urls) <= confirmationCount {
		return claimed
	}
	ctx, cancel := context.WithTimeout(ctx, listFetchTimeout)
	defer cancel()
	indexes := rand.Perm(len(urls))[:min(len(urls), maxConfirmationSampleSize)]
	lists := make(chan *EndpointList, len(indexes))
	for position, index := range indexes {
		go func() {
			if position >= confirmationCount {
				select {
				case <-time.After(confirmationHedgeDelay):
				case <-ctx.Done():
				}
			}
			list, nodeClusterID := client.fetchListFrom(ctx, urls[index])
			if list != nil && !list.Succeeds(clusterID) && (list.clusterID != clusterID || nodeClusterID != clusterID) {
				list = nil
			}
			lists <- list
		}()
	}
	counts := map[string]int{}
	for range indexes {
		if list := <-lists; list != nil {
			content, _ := list.MarshalJSON() // A list has only strings and integers.
			if counts[string(content)]++; counts[string(content)] == confirmationCount {
				return list
			}
		}
	}
	return claimed
}

// fetchListFrom asks the node at url once, whatever its cluster. It returns nil after a failure.
func (client *Client) fetchListFrom(ctx context.Context, url string) (list *EndpointList, nodeClusterID string) {
	lookup, err := New(Config{Endpoints: []string{url}, TLSConfig: client.config.TLSConfig, DialContext: client.config.DialContext})
	if err != nil || ctx.Err() != nil {
		return nil, ""
	}
	defer lookup.Close()
	lookup.isLookupClient, lookup.resolver = true, client.resolver
	call, replies := lookup.newCall(ctx), make(chan *reply, 1)
	defer call.stop()
	go func(endpoint *endpoint) {
		attempt := &reply{request: newListRequest()}
		endpoint.send(call, attempt, listFetchTimeout)
		replies <- attempt
	}(lookup.getEndpoint(url))
	select {
	case attempt := <-replies:
		if attempt.status == http.StatusOK && attempt.networkError == nil {
			list, _ = ParseEndpointList(attempt.body)
		}
		client.fixed.recordCluster(url, lookup.cluster.getID())
		return list, lookup.cluster.getID()
	case <-ctx.Done():
		return nil, ""
	}
}

func newListRequest() *request {
	return &request{method: http.MethodGet, target: publicapi.EndpointsPath + "?" + publicapi.CompactEndpointsQuery, acceptsGzip: true}
}
