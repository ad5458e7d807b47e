package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httputil"
	"os"
	"time"

	"github.com/tmaxmax/go-sse"
	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// streamOpenTimeout lasts from the dial to the first byte of the first event.
	streamOpenTimeout = 5 * time.Second
	// A reconnection waits for up to maxReconnectionJitter. A silent stream stays open meanwhile, so a brief stall makes
	// only some followers reconnect.
	maxReconnectionJitter = time.Second
	// minStreamRate, in bytes a second, keeps a stream whose proof waits behind a large value on a slow link.
	minStreamRate = 8 << 10
	// Each stream that ends without a proof halves that rate for the next, up to maxRateHalvingCount times, because the link
	// may be slower, or be shared by several streams. Heartbeats stay below the result.
	maxRateHalvingCount = 3
)

// watchStream is one response of /v1/watch. Its reads fail once neither proofs nor enough bytes have arrived.
type watchStream struct {
	url, clusterID string
	connection     net.Conn
	body           *bufio.Reader
	// sentAt is not later than the arrival of the request at the node.
	sentAt time.Duration
	// lapseCount counts the proofs that had expired when the next arrived.
	lapseCount int
	hasProof   bool
	// rateHalvingCount applies to minStreamRate until the first proof.
	rateHalvingCount int
	// deadline, without jitter, is zero until the first event begins.
	deadline time.Time
	jitter   time.Duration
}

// openWatchStream sends attempt.request, and waits until the first event begins. Otherwise it returns nil, and stores
// the failure in attempt. ctx does not affect a returned stream.
func openWatchStream(ctx context.Context, endpoint *endpoint, attempt *reply, getTime func() time.Duration, onAccept func()) *watchStream {
	if attempt.networkError = endpoint.client.awaitClusterID(); attempt.networkError != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, streamOpenTimeout)
	defer cancel()
	connection, err := endpoint.dialer.Dial(ctx)
	if attempt.networkError = err; err != nil {
		return nil
	}
	stream := &watchStream{url: endpoint.url, connection: connection, sentAt: getTime(), jitter: rand.N(maxReconnectionJitter)}
	stopAbort := context.AfterFunc(ctx, stream.close)
	if err = stream.exchangeHeaders(endpoint, attempt); stream.body != nil {
		onAccept()
		err = skipToFirstEvent(stream.body)
	}
	if !stopAbort() {
		err = fmt.Errorf("no event within %v, because the node is unreachable or a proxy buffers the response", streamOpenTimeout)
	}
	if err != nil {
		attempt.networkError = err
	}
	if err != nil || stream.body == nil {
		stream.close()
		return nil
	}
	stream.extendDeadline(maxProofAge)
	return stream
}

// exchangeHeaders sets stream.body, or else stores any other complete response in attempt.
func (stream *watchStream) exchangeHeaders(endpoint *endpoint, attempt *reply) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	endpoint.encodeRequest(attempt, request)
	request.Header.Set(fasthttp.HeaderAccept, publicapi.WatchContentType)
	if err := writeRequest(stream.connection, request); err != nil {
		return err
	}
	reader := bufio.NewReader(stream)
	if err := response.Header.Read(reader); err != nil {
		return err
	}
	isStream := response.StatusCode() == fasthttp.StatusOK && bytes.HasPrefix(response.Header.ContentType(), []byte(publicapi.WatchContentType))
	if !isStream {
		if err := response.ReadBody(reader, maxResponseSize); err != nil {
			return err
		}
	}
	if err := checkRequestID(request, response); err != nil {
		return err
	}
	if err := endpoint.checkCluster(request, response); err != nil {
		return err
	}
	const chunkedLength, minBufferSize = -1, 64
	switch {
	case !isStream:
		decodeResponse(response, attempt)
	case response.Header.ContentLength() == chunkedLength:
		stream.body = bufio.NewReaderSize(httputil.NewChunkedReader(reader), minBufferSize)
	default:
		stream.body = reader
	}
	stream.clusterID = string(response.Header.Peek(publicapi.ClusterIDHeader))
	return nil
}

// skipToFirstEvent discards comments and other lines, and fails at an end. They do not show that the node can read the keys.
func skipToFirstEvent(body *bufio.Reader) error {
	for {
		const endLine = "event: " + publicapi.WatchEventEnd
		switch prefix, err := body.Peek(len(endLine)); {
		case err != nil:
			return errStreamEnded
		case string(prefix) == endLine:
			for event, err := range sse.Read(body, nil) {
				return cmp.Or(err, decodeEnd([]byte(event.Data)))
			}
		case bytes.HasPrefix(prefix, []byte("event:")):
			return nil
		}
		for _, err := body.ReadSlice('\n'); errors.Is(err, bufio.ErrBufferFull); {
			_, err = body.ReadSlice('\n')
		}
	}
}

// Read returns the bytes of the connection, which postpone the deadline.
func (stream *watchStream) Read(buffer []byte) (int, error) {
	if stream.deadline.IsZero() {
		return stream.connection.Read(buffer)
	}
	if err := stream.connection.SetReadDeadline(stream.deadline.Add(stream.jitter)); err != nil {
		return 0, io.EOF
	}
	size, err := stream.connection.Read(buffer)
	stream.extendDeadline(min(time.Until(stream.deadline)+time.Duration(size<<stream.rateHalvingCount)*time.Second/minStreamRate, maxProofAge))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("%w: %w", errNoProof, os.ErrDeadlineExceeded)
	}
	return size, err
}

func (stream *watchStream) extendDeadline(remaining time.Duration) {
	if deadline := time.Now().Add(remaining); deadline.After(stream.deadline) {
		stream.deadline = deadline
	}
}

func (stream *watchStream) close() {
	_ = stream.connection.Close() // The client has nothing more to send.
}
