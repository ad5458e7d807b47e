package publichandler

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestCompactEndpointsAreConditional(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		first := f.Send(http.MethodGet, "/v1/endpoints?format=compact", "")
		list, err := client.ParseEndpointList([]byte(first.Body))
		apitest.RequireNoError(f, err)
		second := f.Send(http.MethodGet, "/v1/endpoints?format=compact", "", "If-None-Match: "+first.Header.Get("ETag"))
		if len(list.GetURLs()) != 3 || second.Status != http.StatusNotModified {
			f.Errorf("got the list %s and then status %d, expected 3 URLs and 304", first.Body, second.Status)
		}
	})
}

func TestCompactEndpointsAreCompressedOnlyIfAccepted(t *testing.T) {
	var cache endpointCache
	var status api.NodeStatus
	for index := range 100 {
		status.Nodes = append(status.Nodes, wire.Node{PublicURL: fmt.Sprintf("https://node-%d.test", 2*index)})
	}
	list := cache.getList("", status)
	for encodings, isAccepted := range map[string]bool{"": false, "br": false, "gzip;q=0.0, br": false, "br, gzip": true, "GZIP; q=0.5": true} {
		body := list.newCompactResponse(listener.NetHTTPHeaders{"Accept-Encoding": {encodings}}).Body
		if isAccepted {
			body, _ = fasthttp.AppendGunzipBytes(nil, body)
		}
		if !bytes.Equal(body, list.compact) {
			t.Errorf("Accept-Encoding %q: the body does not decode to the list", encodings)
		}
	}
	if status.CatalogVersion++; cache.getList("", status).digest != list.digest {
		t.Error("the digest changed although the URLs did not")
	}
	if status.CatalogVersion, status.Nodes = 2, status.Nodes[1:]; cache.getList("", status).digest == list.digest {
		t.Error("the digest did not change with the URLs")
	}
	list, status.Nodes[0].Zone = cache.getList("", status), "other"
	status.CatalogVersion++
	if zoned := cache.getList("", status); zoned.digest == list.digest || !bytes.Contains(zoned.compact, []byte(`"zones":[["https://node-2.test"],`)) {
		t.Errorf("a second zone gave the list %s, expected a new digest and that zone", zoned.compact)
	}
}
