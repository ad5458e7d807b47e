package client

import (
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// fixedURLs are the configured URLs of a client that does not refresh them. They may be the only ones that it can reach,
// such as that of a load balancer, so it never loses them. After a move, it also uses the successor's own URLs, until the
// fixed ones lead there.
type fixedURLs struct {
	// list is nil if the client refreshes its URLs.
	list *EndpointList
	// clusterIDs maps a URL of list to the cluster that was last seen there.
	clusterIDs sync.Map
}

// recordCluster reports whether url is a fixed one that led elsewhere before.
func (fixed *fixedURLs) recordCluster(url, clusterID string) (isChanged bool) {
	if fixed.list == nil || !fixed.list.hasURL(url) {
		return false
	}
	previous, _ := fixed.clusterIDs.Swap(url, clusterID)
	return previous != clusterID
}

// selectURLs returns list with the URLs that the client should use. As in confirmList, one of many URLs decides nothing.
func (fixed *fixedURLs) selectURLs(list *EndpointList) *EndpointList {
	if fixed.list == nil {
		return list
	}
	count := 0
	for _, clusterID := range fixed.clusterIDs.Range {
		if clusterID == list.clusterID {
			count++
		}
	}
	if count >= confirmationCount || count > 0 && len(fixed.list.urls) <= confirmationCount {
		return list.replaceURLs(fixed.list)
	}
	return list.addURLs(fixed.list)
}

// recordAnswer takes an answer of the client's cluster from url.
func (client *Client) recordAnswer(url string, response *fasthttp.Response) {
	if client.hasCombinedURLs.Load() && client.fixed.recordCluster(url, string(response.Header.Peek(publicapi.ClusterIDHeader))) {
		list := client.GetEndpointList()
		// A cache file that cannot be written must not fail the call.
		_ = client.adoptAndSaveList(list, client.fixed.selectURLs(list))
	}
}
