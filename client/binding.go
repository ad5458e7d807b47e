package client

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/singleflight"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// clusterBinding is the ID of the only cluster whose responses count. Once set, it never changes.
type clusterBinding struct {
	id atomic.Pointer[string]
	// needsMajority is set for a client with several endpoints. Otherwise the first response sets a missing ID.
	needsMajority bool
	discovery     singleflight.Group
}

// setID does nothing if text is empty, or if the ID is set.
func (binding *clusterBinding) setID(text string) error {
	if text == "" {
		return nil
	}
	id, err := publicapi.ParseClusterID(text)
	if err == nil {
		binding.id.CompareAndSwap(nil, &id)
	}
	return err
}

func (binding *clusterBinding) getID() string {
	if id := binding.id.Load(); id != nil {
		return *id
	}
	return ""
}

// checkResponse refuses the answer of another cluster.
func (binding *clusterBinding) checkResponse(response *fasthttp.Response) error {
	if isRefusalWithoutAnswer(response) && len(response.Body()) == 0 || response.StatusCode() == fasthttp.StatusMisdirectedRequest {
		return nil
	}
	clusterID := response.Header.Peek(publicapi.ClusterIDHeader)
	if binding.getID() == "" {
		if binding.needsMajority {
			// Only the probes of discoverClusterID get here.
			return nil
		}
		if err := binding.setID(string(clusterID)); err != nil {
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
