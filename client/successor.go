package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/singleflight"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// successorLookupInterval follows a lookup that has found no successor.
const successorLookupInterval = time.Second

// successorLookup runs one lookup at a time, which alone uses retryAt.
type successorLookup struct {
	calls   singleflight.Group
	retryAt time.Duration
}

// checkCluster refuses the answer of another cluster. Such a node, or a retired one, may name a successor, which the
// client adopts before its call continues.
func (endpoint *endpoint) checkCluster(request *fasthttp.Request, response *fasthttp.Response) error {
	client := endpoint.client
	err, isMisdirected := client.cluster.checkResponse(response, client.bindFirstCluster), response.StatusCode() == http.StatusMisdirectedRequest
	if err == nil && !isMisdirected {
		if response.StatusCode() < http.StatusBadRequest {
			client.recordAnswer(endpoint.url, response)
		}
		return nil
	}
	requestedID := string(request.Header.Peek(publicapi.ClusterIDHeader))
	if isMisdirected && len(request.Header.Peek(publicapi.WriteIDHeader)) > 0 {
		client.cluster.countWrites(requestedID, -1)
	}
	nodeClusterID, parseErr := publicapi.ParseClusterID(string(response.Header.Peek(publicapi.ClusterIDHeader)))
	if parseErr == nil && !client.isLookupClient && requestedID == client.cluster.getID() {
		// The first response binds a client with one URL, also if it is from a retired cluster.
		_ = client.bindFirstCluster(nodeClusterID)
		_, _, _ = client.lookup.calls.Do("", func() (any, error) {
			if client.getTime() >= client.lookup.retryAt && !client.lookUpSuccessor(endpoint.url) {
				client.lookup.retryAt = client.getTime() + successorLookupInterval
			}
			return nil, nil
		})
	}
	return err
}

// lookUpSuccessor asks the node at url for its endpoint list. It reports whether the client has moved to a successor.
func (client *Client) lookUpSuccessor(url string) bool {
	previousID := client.cluster.getID()
	ctx, cancel := context.WithTimeout(client.lifetime, listFetchTimeout)
	defer cancel()
	list, _ := client.fetchListFrom(ctx, url)
	if list == nil || !list.Succeeds(previousID) {
		return false
	}
	if list = client.confirmList(client.lifetime, list); !list.Succeeds(previousID) || client.lifetime.Err() != nil {
		return false
	}
	// A cache file that cannot be written must not fail the call.
	_ = client.adoptAndSaveList(list, client.fixed.selectURLs(list))
	return client.cluster.getID() != previousID
}

// Succeeds reports whether the list's cluster replaces the one with clusterID, directly or not.
func (list *EndpointList) Succeeds(clusterID string) bool {
	return slices.Contains(list.predecessors, clusterID)
}

// checkFailure makes a failed write unknown if a predecessor may have saved it. The successor's answer says nothing about that.
func (client *Client) checkFailure(result WriteResult, err error) (WriteResult, error) {
	if result.Outcome != OutcomeFailed && !errors.Is(err, publicapi.ErrWriteIDExpired) {
		return result, err
	}
	if id, parseErr := publicapi.ParseWriteID(result.WriteID); parseErr == nil && client.cluster.mayPredecessorHaveWrite(wire.WriteID(id).GetTimestamp()) {
		return WriteResult{Outcome: OutcomeUnknown, WriteID: result.WriteID}, ErrClusterChanged
	}
	return result, err
}

// writeAndCheckFailure makes a conflict unknown if a predecessor may have received its ID and saved the write. An earlier
// process may have sent a caller's ID there, and a 421 describes only a proxy's last transmission.
func (client *Client) writeAndCheckFailure(ctx context.Context, key string, request *request, options []WriteOption) (WriteResult, error) {
	result, err := client.checkFailure(client.write(ctx, key, request, options))
	if problem, isProblem := errors.AsType[*Problem](err); result.Outcome != OutcomeFailed || !isProblem || !problem.MayPredecessorSave {
		return result, err
	}
	if id, _ := publicapi.ParseWriteID(result.WriteID); request.isIDReused || client.cluster.hasMovedSince(wire.WriteID(id).GetTimestamp()) {
		return WriteResult{Outcome: OutcomeUnknown, WriteID: result.WriteID}, ErrClusterChanged
	}
	return result, err
}
