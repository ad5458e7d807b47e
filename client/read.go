package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const defaultReadTimeout = 5 * time.Second

// Item is the current value of a key.
type Item struct {
	Value   []byte
	Version uint64
}

// Metadata describes the current value of a key.
type Metadata struct {
	Version uint64
	// Size is the length of the value in bytes.
	Size int
}

// Get returns the current value of key, or ErrNotFound. Without a deadline in ctx, the timeout is 5 s.
func (client *Client) Get(ctx context.Context, key string) (Item, error) {
	return client.GetIfChanged(ctx, key, 0)
}

// GetIfChanged is like Get, but returns ErrNotModified and no value if knownVersion is still current.
func (client *Client) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (Item, error) {
	request := &request{method: http.MethodGet}
	if knownVersion != 0 {
		request.ifNoneMatch = publicapi.AppendETag(nil, knownVersion)
	}
	reply, err := client.readKey(ctx, key, request)
	switch {
	case err != nil:
		return Item{}, err
	// The status is 200 if a proxy has removed the condition.
	case reply.status == http.StatusNotModified || reply.version == knownVersion:
		return Item{Version: knownVersion}, ErrNotModified
	default:
		return Item{Value: reply.body, Version: reply.version}, nil
	}
}

// Head is like Get, but does not transfer the value.
func (client *Client) Head(ctx context.Context, key string) (Metadata, error) {
	reply, err := client.readKey(ctx, key, &request{method: http.MethodHead})
	if err != nil {
		return Metadata{}, err
	}
	return Metadata{Version: reply.version, Size: reply.valueSize}, nil
}

func (client *Client) readKey(ctx context.Context, key string, request *request) (*reply, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	request.target = formatKeyTarget(key)
	return client.read(ctx, request, func(reply *reply) bool {
		// A proxy may have truncated the value.
		isComplete := reply.valueSize == len(reply.body) || request.method == http.MethodHead && reply.valueSize >= 0
		return reply.version != 0 && (reply.status == http.StatusOK && isComplete || reply.status == http.StatusNotModified && request.ifNoneMatch != nil)
	})
}

func (client *Client) read(ctx context.Context, request *request, isAnswer func(*reply) bool) (*reply, error) {
	call := client.startCall(ctx, request)
	defer call.stop()
	return call.awaitAnswer(isAnswer)
}

// awaitAnswer returns the first reply that isAnswer accepts. A response that only a proxy or a misconfigured
// endpoint can have sent, such as a 404 without its problem type, counts as a failure of that endpoint.
func (call *call) awaitAnswer(isAnswer func(*reply) bool) (*reply, error) {
	for {
		reply := call.awaitReply(call.deadline)
		switch {
		case reply == nil:
			return nil, call.getTimeoutError()
		case isAnswer(reply):
			call.recordAnswer(reply)
			return reply, nil
		case reply.isRejection():
			call.recordAnswer(reply)
			return nil, reply.problem
		default:
			call.recordFailure(reply)
		}
	}
}

func checkKey(key string) error {
	if len(key) == 0 || len(key) > MaxKeySize {
		return publicapi.ErrInvalidKey.WithDetail("the key has %d bytes, and must have 1 to %d", len(key), MaxKeySize)
	}
	return nil
}

// formatKeyTarget puts key in the query, because a proxy may normalize a path.
func formatKeyTarget(key string) string {
	return publicapi.KeyValuePath + "?key=" + url.QueryEscape(key)
}
