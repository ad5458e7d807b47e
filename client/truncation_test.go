package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// startProxiedClient returns a client of one node, behind a proxy that applies modifyRequest and modifyResponse.
func startProxiedClient(t *testing.T, modifyRequest func(*http.Request), modifyResponse func(*http.Response) error) *Client {
	server, err := httpapi.Start(httpapi.Config{Backend: fakebackend.New(), PublicListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	proxy := httptest.NewServer(&httputil.ReverseProxy{ModifyResponse: modifyResponse, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: server.GetPublicAddress()})
		modifyRequest(request.Out)
	}})
	t.Cleanup(proxy.Close)
	client, err := New(Config{Endpoints: []string{proxy.URL}, Token: fakebackend.AdminSecret})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestScanRepeatsTruncatedPage(t *testing.T) {
	for _, removesSize := range []bool{false, true} {
		var scanCount atomic.Int32
		client := startProxiedClient(t, func(*http.Request) {}, func(response *http.Response) error {
			if response.Request.URL.Path != publicapi.ScanPath || scanCount.Add(1) > 1 {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			body, _, _ = bytes.Cut(body, []byte("\x01b"))
			response.Body = io.NopCloser(bytes.NewReader(body))
			if response.Header.Set("Content-Length", strconv.Itoa(len(body))); removesSize {
				response.Header.Del(publicapi.SizeHeader)
			}
			return err
		})
		for _, key := range []string{"a", "b"} {
			if _, err := client.Put(t.Context(), key, nil); err != nil {
				t.Fatal(err)
			}
		}
		if page, err := client.Scan(t.Context(), ScanRequest{Shard: 1}); err != nil || len(page.Entries) != 2 {
			t.Errorf("removesSize=%t: got %+v and %v, expected 2 entries", removesSize, page, err)
		}
	}
}

func TestPutRepeatsRequestThatAProxyShortened(t *testing.T) {
	var putCount atomic.Int32
	client := startProxiedClient(t, func(request *http.Request) {
		if request.Method == http.MethodPut && putCount.Add(1) == 1 {
			request.Body, request.ContentLength = io.NopCloser(io.LimitReader(request.Body, 2)), 2
		}
	}, nil)
	_, putErr := client.Put(t.Context(), "key", []byte("value"))
	if item, err := client.Get(t.Context(), "key"); putErr != nil || err != nil || string(item.Value) != "value" {
		t.Errorf("Put returned %v, and Get %q and %v", putErr, item.Value, err)
	}
}

func TestGetRepeatsRequestThatAProxyCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 3, func(request receivedRequest) behaviour {
			if request.index > 0 {
				return sendValue
			}
			return func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Del(publicapi.RequestIDHeader)
				sendProblem(publicapi.ErrMalformedRequest, "")(writer, request)
			}
		})
		if _, err := network.client.Get(t.Context(), "key"); err != nil {
			t.Error(err)
		}
	})
}
