package runner

import (
	"context"
	"fmt"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// createStoreClient returns a client for the harness's own keys, which are not in the history.
func (r *runner) createStoreClient() (*client.Client, error) {
	return client.New(client.Config{
		Endpoints: r.Topology.GetPublicURLs(), Token: r.cluster.GetToken(), AllowPlaintextTokens: true, TLSConfig: r.clientTLS,
	})
}

// shareValue stores value in the cluster for the other machines, if there are any.
func (r *runner) shareValue(ctx context.Context, key string, value []byte) error {
	if !r.Topology.IsMultiMachine() {
		return nil
	}
	return r.retryStoreRequest(ctx, func(ctx context.Context, store *client.Client) error {
		_, err := store.Put(ctx, key, value)
		return err
	})
}

// fetchSharedValue waits until another machine has stored key.
func (r *runner) fetchSharedValue(ctx context.Context, key string) ([]byte, error) {
	var item client.Item
	err := r.retryStoreRequest(ctx, func(ctx context.Context, store *client.Client) (err error) {
		item, err = store.Get(ctx, key)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the key %s: %w", key, err)
	}
	return item.Value, nil
}

func (r *runner) retryStoreRequest(ctx context.Context, sendRequest func(context.Context, *client.Client) error) error {
	store, err := r.createStoreClient()
	if err != nil {
		return err
	}
	defer store.Close()
	return timing.RetryUntilSuccess(ctx, 2*pollInterval, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, adminRequestTimeout)
		defer cancel()
		return sendRequest(attemptContext, store)
	})
}
