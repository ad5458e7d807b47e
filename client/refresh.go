package client

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// refreshDelay separates a background refresh from the call that caused it, which may be on a slow link.
	refreshDelay = time.Second
	// The next call causes another refresh after refreshInterval, or after refreshRetryInterval if the last one failed.
	refreshInterval, refreshRetryInterval = time.Hour, time.Minute
)

// GetEndpointList returns the list that the client uses now.
func (client *Client) GetEndpointList() *EndpointList {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.list
}

// GetEndpoints returns the URLs that the client uses now.
func (client *Client) GetEndpoints() []string { return client.GetEndpointList().GetURLs() }

// RefreshEndpoints adopts the list that a node reports, unless the client has a newer one, and saves it in
// Config.EndpointCacheFile.
func (client *Client) RefreshEndpoints(ctx context.Context) error {
	list, err := client.fetchList(ctx)
	if err != nil || list == nil {
		return err
	}
	list = client.confirmList(ctx, list)
	if err := ctx.Err(); err != nil {
		return err
	}
	return client.adoptAndSaveList(list, list)
}

// fetchList returns nil if the client's list is current.
func (client *Client) fetchList(ctx context.Context) (list *EndpointList, _ error) {
	request := newListRequest()
	if digest := client.GetEndpointList().digest; digest != 0 {
		request.ifNoneMatch = publicapi.AppendETag(nil, digest)
	}
	_, err := client.read(ctx, request, func(reply *reply) bool {
		if reply.status != http.StatusOK {
			return reply.status == http.StatusNotModified && request.ifNoneMatch != nil
		}
		list, reply.networkError = ParseEndpointList(reply.body)
		return list != nil
	})
	return list, err
}

// adoptAndSaveList is adoptList for a list that a node has reported. adopted is list with the URLs that the client will use.
func (client *Client) adoptAndSaveList(list, adopted *EndpointList) error {
	client.cacheMutex.Lock()
	defer client.cacheMutex.Unlock()
	previousID := client.cluster.getID()
	// Another process may have saved a successor's list, which this one must not replace with the predecessor's.
	client.loadCachedList()
	isAdopted, err := client.adoptList(adopted)
	if !isAdopted {
		list = client.GetEndpointList()
	}
	if list.clusterID != "" && list.clusterID != previousID && client.config.OnSuccessor != nil {
		client.config.OnSuccessor(list)
	}
	if !isAdopted {
		return err
	}
	return client.saveList(adopted)
}

// saveList needs cacheMutex.
func (client *Client) saveList(list *EndpointList) error {
	if client.config.EndpointCacheFile == "" {
		return nil
	}
	content, err := list.MarshalJSON()
	if err != nil {
		return err
	}
	return maybe.WriteFile(client.config.EndpointCacheFile, content, 0o644)
}

// adoptList keeps the connections of the endpoints that remain.
func (client *Client) adoptList(list *EndpointList) (isAdopted bool, err error) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.hasLeft(list.clusterID) {
		return false, nil
	}
	if err := client.checkList(list); err != nil {
		return false, err
	}
	if list.clusterID != client.cluster.getID() {
		client.cluster.moveTo(list.clusterID)
	} else if list.version < client.list.version {
		return false, nil
	}
	client.list = list
	client.hasCombinedURLs.Store(list.isCombined)
	client.selector.SetNodes(list.urls, list.urlsByZone)
	for url, endpoint := range client.endpoints {
		if !list.hasURL(url) {
			endpoint.pool.close()
			delete(client.endpoints, url)
		}
	}
	return true, nil
}

// hasLeft reports whether clusterID precedes the client's cluster. It needs the mutex.
func (client *Client) hasLeft(clusterID string) bool {
	return clusterID != client.cluster.getID() && (client.cluster.findCluster(clusterID) != nil || client.list.Succeeds(clusterID))
}

func (client *Client) checkList(list *EndpointList) error {
	if expected := client.cluster.getID(); list.clusterID != "" && list.clusterID != expected && !list.Succeeds(expected) {
		return fmt.Errorf("the endpoint list is for cluster %s, expected %q", list.clusterID, expected)
	}
	if list.plaintextError != nil && client.config.Token != "" && !client.config.AllowPlaintextTokens {
		return fmt.Errorf("invalid endpoint: %w", list.plaintextError)
	}
	return nil
}

// readCachedList returns nil for a file that is missing or damaged. The next refresh replaces it.
func (client *Client) readCachedList() *EndpointList {
	if client.config.EndpointCacheFile == "" {
		return nil
	}
	content, _ := os.ReadFile(client.config.EndpointCacheFile)
	list, _ := ParseEndpointList(content)
	return list
}

// loadCachedList ignores the list of an unrelated cluster. One with all of its URLs binds a client that has no cluster ID.
func (client *Client) loadCachedList() {
	list := client.readCachedList()
	if list == nil {
		return
	}
	if client.cluster.getID() == "" && !slices.ContainsFunc(client.GetEndpoints(), func(url string) bool { return !list.hasURL(url) }) {
		_ = client.cluster.setID(list.clusterID)
	}
	_, _ = client.adoptList(client.fixed.selectURLs(list))
}

// bindFirstCluster takes the cluster that the client's URLs lead to, unless the cache has its successor.
func (client *Client) bindFirstCluster(clusterID string) error {
	if client.cluster.getID() != "" {
		return nil
	}
	client.cacheMutex.Lock()
	defer client.cacheMutex.Unlock()
	cached := client.readCachedList()
	if cached != nil && cached.Succeeds(clusterID) {
		clusterID = cached.clusterID
	}
	if err := client.cluster.setID(clusterID); err != nil || client.cluster.getID() == "" {
		return err
	}
	if cached != nil && cached.clusterID == client.cluster.getID() {
		client.loadCachedList()
		return nil
	}
	// The URLs may lead to another cluster at the next start. A cache file that cannot be written must not fail the call.
	_ = client.saveList((&EndpointList{clusterID: client.cluster.getID()}).replaceURLs(client.GetEndpointList()))
	return nil
}

// scheduleRefresh needs the mutex. Only calls cause a refresh, so an idle client does nothing.
func (client *Client) scheduleRefresh(now time.Duration) {
	if now < client.refreshAt || client.fixed.list != nil {
		return
	}
	client.refreshAt = now + refreshRetryInterval
	client.refreshTimer = time.AfterFunc(refreshDelay, func() {
		if client.RefreshEndpoints(client.lifetime) == nil {
			client.mutex.Lock()
			defer client.mutex.Unlock()
			client.refreshAt = now + refreshInterval
		}
	})
}
