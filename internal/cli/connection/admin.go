package connection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// AdminAttemptTimeout exceeds the time that a node spends on an action.
	AdminAttemptTimeout = 25 * time.Second
	// The delay between two attempts doubles within these bounds.
	minRetryDelay, maxRetryDelay = 125 * time.Millisecond, 2 * time.Second
	// maxMisconfiguredAttempts allows for one misconfigured node behind a load balancer.
	maxMisconfiguredAttempts = 4

	// adminProbeTimeout covers a node that first waits for an unavailable system shard.
	adminProbeTimeout = 6 * time.Second
	// adminProbeInterval is the delay before the next node is probed too.
	adminProbeInterval = 50 * time.Millisecond
	// maxAdminProbes is the number of probes after which an answer, or a refusal of the token, ends the search.
	maxAdminProbes = 16
	// failedNodeProbeDelay lets the other nodes answer first.
	failedNodeProbeDelay = 500 * time.Millisecond
)

var errNotServing = errors.New("the node is not ready, is draining, or does not reach the system shard")

// adminNode is what the calls of one command know about one of AdminURLs.
type adminNode struct {
	client *adminapi.Client
	// failureCount counts the attempts that have failed since the last success. A node can pass the probe, and fail every action.
	failureCount atomic.Int32
}

func (settings Settings) withNewAdminNodes() Settings {
	settings.getAdminNodes = sync.OnceValues(func() (nodes []*adminNode, _ error) {
		clients, err := settings.NewAdminClients()
		for _, client := range clients {
			nodes = append(nodes, &adminNode{client: client})
		}
		return nodes, err
	})
	return settings
}

// WithAdminClient returns settings with which CallAdmin uses only client, for requests that need the state of one node.
func (settings Settings) WithAdminClient(client *adminapi.Client) Settings {
	nodes := []*adminNode{{client: client}}
	settings.getAdminNodes = func() ([]*adminNode, error) { return nodes, nil }
	return settings
}

// CallAdmin runs call with the client of a node, and repeats it until Timeout while another attempt can succeed. It passes
// the first such error to reportRetry. Attempts never overlap, and each action in one gets a new ticket, so a delayed request
// of an earlier attempt cannot undo a later action.
func CallAdmin[Result any](ctx context.Context, settings Settings, reportRetry func(error), call func(*adminapi.Client, context.Context) (Result, error)) (result Result, _ error) {
	nodes, err := settings.getAdminNodes()
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, settings.Timeout)
	defer cancel()
	var previousError error
	misconfiguredCount := 0
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		result, err = runAdminAttempt(ctx, nodes, call)
		if failover.IsMisconfiguration(err) {
			misconfiguredCount++
		} else {
			misconfiguredCount = 0
		}
		// The attempt that the timeout cuts off says nothing of the cause.
		if adminapi.IsNodeFailure(err) && ctx.Err() != nil && previousError != nil {
			return result, fmt.Errorf("%w; an earlier attempt: %w", err, previousError)
		}
		if !adminapi.IsNodeFailure(err) || misconfiguredCount == maxMisconfiguredAttempts || ctx.Err() != nil {
			return result, err
		}
		if previousError == nil {
			reportRetry(err)
		}
		previousError = failover.SelectError(err, previousError)
		select {
		case <-ctx.Done():
			return result, previousError
		case <-time.After(delay):
		}
	}
}

func runAdminAttempt[Result any](ctx context.Context, nodes []*adminNode, call func(*adminapi.Client, context.Context) (Result, error)) (result Result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, AdminAttemptTimeout)
	defer cancel()
	node, err := selectAdminNode(ctx, nodes)
	if err != nil {
		return result, err
	}
	defer node.client.Close()
	if result, err = call(node.client, ctx); adminapi.IsNodeFailure(err) {
		node.failureCount.Add(1)
	} else {
		node.failureCount.Store(0)
	}
	return result, err
}

// selectAdminNode probes several nodes for one that is serving, and settles for one that answers. Those with the fewest
// failures come first, in random order.
func selectAdminNode(ctx context.Context, nodes []*adminNode) (*adminNode, error) {
	if len(nodes) == 1 {
		return nodes[0], nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fallback atomic.Pointer[adminNode]
	var refusalCount atomic.Int32
	order := rand.Perm(len(nodes))
	slices.SortStableFunc(order, func(first, second int) int {
		return cmp.Compare(nodes[first].failureCount.Load(), nodes[second].failureCount.Load())
	})
	selected, _, errs := failover.Race(ctx, len(nodes), adminProbeInterval, func(ctx context.Context, position int) (*adminNode, error) {
		node := nodes[order[position]]
		err := node.probeStatus(ctx)
		if errors.Is(err, errNotServing) && fallback.CompareAndSwap(nil, node) {
			time.AfterFunc(maxAdminProbes*adminProbeInterval, cancel)
		} else if errors.Is(err, publicapi.ErrUnauthenticated) && refusalCount.Add(1) == maxAdminProbes {
			cancel()
		}
		return node, err
	}, func(node *adminNode) { node.client.Close() })
	if selected = cmp.Or(selected, fallback.Load()); selected != nil {
		return selected, nil
	}
	err := failover.SelectError(errs...)
	if !failover.IsMisconfiguration(err) || !slices.ContainsFunc(errs, adminapi.IsTransient) {
		return nil, err
	}
	// One wrong URL must not end the attempts while another may recover, so the result has only the text of its error.
	return nil, fmt.Errorf("%w; another URL: %s", failover.SelectError(slices.DeleteFunc(errs, failover.IsMisconfiguration)...), err.Error())
}

func (node *adminNode) probeStatus(ctx context.Context) error {
	if node.failureCount.Load() > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(failedNodeProbeDelay):
		}
	}
	ctx, cancel := context.WithTimeout(ctx, adminProbeTimeout)
	defer cancel()
	status, err := node.client.GetNodeStatus(ctx)
	isDraining := slices.ContainsFunc(status.Nodes, func(entry adminapi.Node) bool { return entry.ID == status.ID && entry.IsDraining })
	if err == nil && (!status.IsReady || isDraining || status.IsPlacementOmitted) {
		err = errNotServing
	}
	if err != nil {
		node.client.Close()
	}
	return err
}
