package client

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/singleflight"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// clusterBinding names the only cluster whose responses count. Once set, it changes only to a successor.
type clusterBinding struct {
	current atomic.Pointer[boundCluster]
	// needsMajority is set for a client with several endpoints. Otherwise the first response sets a missing ID.
	needsMajority bool
	discovery     singleflight.Group
	// bulkID is the cluster that answered the first bulk request. Its shard numbers, runs and cursors mean nothing in another.
	bulkID atomic.Pointer[string]
}

// boundCluster is a cluster to which the client is or was bound.
type boundCluster struct {
	id string
	// The client has moved here from previous, unless that is nil, at adoptedAt.
	previous  *boundCluster
	adoptedAt wire.Timestamp
	// writeCount counts the attempts of writes that the cluster may have received.
	writeCount atomic.Int64
}

// setID does nothing if text is empty, or if the ID is set.
func (binding *clusterBinding) setID(text string) error {
	if text == "" {
		return nil
	}
	id, err := publicapi.ParseClusterID(text)
	if err == nil {
		binding.current.CompareAndSwap(nil, &boundCluster{id: id})
	}
	return err
}

func (binding *clusterBinding) getID() string {
	if current := binding.current.Load(); current != nil {
		return current.id
	}
	return ""
}

// moveTo needs the client's mutex.
func (binding *clusterBinding) moveTo(id string) {
	binding.current.Store(&boundCluster{id: id, previous: binding.current.Load(), adoptedAt: wire.NewTimestamp(time.Now())})
}

// findCluster returns nil unless the client is or was bound to id.
func (binding *clusterBinding) findCluster(id string) *boundCluster {
	cluster := binding.current.Load()
	for cluster != nil && cluster.id != id {
		cluster = cluster.previous
	}
	return cluster
}

func (binding *clusterBinding) countWrites(id string, delta int64) {
	if cluster := binding.findCluster(id); cluster != nil {
		cluster.writeCount.Add(delta)
	}
}

// mayPredecessorHaveWrite reports whether the client has sent writes to a cluster that it did not leave before writeIDTime.
func (binding *clusterBinding) mayPredecessorHaveWrite(writeIDTime wire.Timestamp) bool {
	for cluster := binding.current.Load(); cluster != nil && cluster.previous != nil; cluster = cluster.previous {
		if writeIDTime <= cluster.adoptedAt && cluster.previous.writeCount.Load() > 0 {
			return true
		}
	}
	return false
}

// hasMovedSince reports whether the client has left a cluster at or after writeIDTime.
func (binding *clusterBinding) hasMovedSince(writeIDTime wire.Timestamp) bool {
	current := binding.current.Load()
	return current != nil && current.previous != nil && writeIDTime <= current.adoptedAt
}

// getBulkID returns the cluster for which bulk requests are meant, or "" before the first answer to one.
func (binding *clusterBinding) getBulkID() (string, error) {
	switch id := binding.bulkID.Load(); {
	case id == nil:
		return "", nil
	case *id != binding.getID():
		return "", ErrClusterChanged
	default:
		return *id, nil
	}
}

// acceptBulkAnswer refuses the answer of cluster id if another has answered an earlier bulk request.
func (binding *clusterBinding) acceptBulkAnswer(id string) error {
	if binding.bulkID.CompareAndSwap(nil, &id); *binding.bulkID.Load() != id {
		return ErrClusterChanged
	}
	return nil
}

// checkResponse refuses the answer of another cluster.
func (binding *clusterBinding) checkResponse(response *fasthttp.Response, bindFirstCluster func(string) error) error {
	if isRefusalWithoutAnswer(response) && len(response.Body()) == 0 || response.StatusCode() == fasthttp.StatusMisdirectedRequest {
		return nil
	}
	clusterID := response.Header.Peek(publicapi.ClusterIDHeader)
	if binding.getID() == "" {
		if binding.needsMajority {
			// Only the probes of discoverClusterID get here.
			return nil
		}
		if err := bindFirstCluster(string(clusterID)); err != nil {
			return err
		}
	}
	if expected := binding.getID(); string(clusterID) != expected {
		return fmt.Errorf("the response is from cluster %q, expected %s", clusterID, expected)
	}
	return nil
}

var errTruncatedRequest = errors.New("the node could not parse the request: a proxy may have truncated it")

var errMismatchedResponse = errors.New("the response lacks the request's " + publicapi.RequestIDHeader + ": a proxy may have removed the header or repeated a response")

// checkRequestID lets a response without the request's ID say nothing about a key or about a write's outcome.
func checkRequestID(request *fasthttp.Request, response *fasthttp.Response) error {
	if bytes.Equal(response.Header.Peek(publicapi.RequestIDHeader), request.Header.Peek(publicapi.RequestIDHeader)) {
		return nil
	}
	if string(response.Header.Peek(publicapi.ProblemHeader)) == publicapi.ErrMalformedRequest.Type {
		return errTruncatedRequest
	}
	if isRefusalWithoutAnswer(response) {
		response.ResetBody()
		response.Header.Del(publicapi.SizeHeader)
		return nil
	}
	return fmt.Errorf("HTTP status %d: %w", response.StatusCode(), errMismatchedResponse)
}

// isRefusalWithoutAnswer reports the error of a proxy, or one that a node may send before it has read the request.
func isRefusalWithoutAnswer(response *fasthttp.Response) bool {
	switch string(response.Header.Peek(publicapi.ProblemHeader)) {
	case "", publicapi.ErrOverloaded.Type, publicapi.ErrHeaderTooLarge.Type:
		return response.StatusCode() >= fasthttp.StatusBadRequest
	default:
		return false
	}
}

// readCompleteBody returns the decoded body of response, or an error if a proxy may have truncated it. Only a JSON object
// may lack publicapi.SizeHeader, because no prefix of it is valid.
func readCompleteBody(response *fasthttp.Response) ([]byte, error) {
	if response.SkipBody || response.StatusCode() == fasthttp.StatusNotModified {
		return nil, nil
	}
	body, err := response.BodyUncompressedWithLimit(maxResponseSize)
	switch size := string(response.Header.Peek(publicapi.SizeHeader)); {
	case err != nil:
		return nil, err
	case size != "" && size != strconv.Itoa(len(body)):
		return nil, fmt.Errorf("the response has %d bytes, but its %s is %.20q: a proxy may have truncated it", len(body), publicapi.SizeHeader, size)
	case size == "" && response.StatusCode() == fasthttp.StatusOK && !bytes.HasPrefix(response.Header.ContentType(), []byte("application/json")):
		return nil, fmt.Errorf("the response lacks %s: a proxy has removed the header, or the node is older than this client", publicapi.SizeHeader)
	default:
		return body, nil
	}
}
