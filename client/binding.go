package client

import (
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// clusterBinding is the ID of the only cluster whose responses count. Once set, it never changes.
type clusterBinding struct{ id atomic.Pointer[string] }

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

// checkResponse refuses the answer of another cluster, and a value of which a proxy has changed the length.
func (binding *clusterBinding) checkResponse(request *fasthttp.Request, response *fasthttp.Response) error {
	if isRefusalWithoutAnswer(response) && len(response.Body()) == 0 || response.StatusCode() == fasthttp.StatusMisdirectedRequest {
		return nil
	}
	clusterID := response.Header.Peek(publicapi.ClusterIDHeader)
	if binding.getID() == "" {
		if err := binding.setID(string(clusterID)); err != nil {
			return err
		}
	}
	if expected := binding.getID(); string(clusterID) != expected {
		return fmt.Errorf("the response is from cluster %q, expected %s", clusterID, expected)
	}
	if size := response.Header.Peek(publicapi.SizeHeader); size != nil && request.Header.IsGet() && string(size) != strconv.Itoa(len(response.Body())) {
		return fmt.Errorf("the value has %d bytes, expected %q", len(response.Body()), size)
	}
	return nil
}
