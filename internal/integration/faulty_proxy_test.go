package integration

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// The faults of a faultyProxy. Requests get them in turn, and the rest of each faultPeriod pass unchanged.
const (
	faultResend = iota
	faultDelayCopy
	faultRefuseResend
	faultDelayCopyAndRefuse
	faultCutRequest
	faultCutResponse
	faultDropResponse
	faultPeriod = 23
)

// maxDelayedCopies is the number of later delayed copies after which a delayed copy is delivered.
const maxDelayedCopies = 3

// faultyProxy is the http.RoundTripper of a proxy that resends, delays and cuts requests.
type faultyProxy struct {
	nodes        []*url.URL
	transport    http.Transport
	requestCount atomic.Int64
	sendCount    atomic.Int64

	mutex         sync.Mutex
	delayedCopies []func()
}

func (proxy *faultyProxy) sendCopy(request *http.Request, body []byte) (*http.Response, error) {
	sent, node := request.Clone(context.Background()), proxy.nodes[int(proxy.sendCount.Add(1))%len(proxy.nodes)]
	sent.URL.Scheme, sent.URL.Host = node.Scheme, node.Host
	if request.Body != nil {
		sent.Body = io.NopCloser(bytes.NewReader(body))
	}
	return proxy.transport.RoundTrip(sent)
}

// deliverDelayedCopies adds copies, and delivers the oldest until remainingCount are left.
func (proxy *faultyProxy) deliverDelayedCopies(remainingCount int, copies ...func()) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	for proxy.delayedCopies = append(proxy.delayedCopies, copies...); len(proxy.delayedCopies) > remainingCount; proxy.delayedCopies = proxy.delayedCopies[1:] {
		proxy.delayedCopies[0]()
	}
}

// RoundTrip implements http.RoundTripper.
func (proxy *faultyProxy) RoundTrip(original *http.Request) (_ *http.Response, err error) {
	var body []byte
	if original.Body != nil {
		if body, err = io.ReadAll(original.Body); err != nil {
			return nil, err
		}
	}
	sendUnanswered := func() {
		if response, err := proxy.sendCopy(original, body); err == nil {
			_ = response.Body.Close()
		}
	}
	request, fault := original.Clone(original.Context()), proxy.requestCount.Add(1)*5%faultPeriod
	switch fault {
	case faultResend, faultRefuseResend, faultDropResponse:
		sendUnanswered()
	case faultDelayCopy, faultDelayCopyAndRefuse:
		proxy.deliverDelayedCopies(maxDelayedCopies, sendUnanswered)
	}
	switch {
	case fault == faultDropResponse:
		return nil, io.ErrUnexpectedEOF
	case fault == faultRefuseResend || fault == faultDelayCopyAndRefuse:
		request.Header.Del("Authorization")
	case fault == faultCutRequest && len(body) > 0:
		// A corrected Content-Length is detectable only with publicapi.SizeHeader. Other requests end as curl ends an aborted one.
		if request.ContentLength = -1; request.Header.Get(publicapi.SizeHeader) != "" {
			request.ContentLength = int64(len(body) / 2)
		}
		return proxy.sendCopy(request, body[:len(body)/2])
	}
	response, err := proxy.sendCopy(request, body)
	if err == nil && fault == faultCutResponse {
		response.Header.Set("Content-Length", strconv.FormatInt(response.ContentLength/2, 10))
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(response.Body, response.ContentLength/2), response.Body}
	}
	return response, err
}
