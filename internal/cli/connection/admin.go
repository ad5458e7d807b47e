package connection

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// adminProbeTimeout covers a node that first waits for an unavailable system shard.
	adminProbeTimeout = 6 * time.Second
	// adminProbeInterval is the delay before the next node is probed too.
	adminProbeInterval = 50 * time.Millisecond
	// maxAdminProbes is the number of probes after which an answer, or a refusal of the token, ends the search.
	maxAdminProbes = 16
)

type adminProbe struct {
	client *adminapi.Client
	// isServing means that the node is ready, is not draining, and reaches the system shard.
	isServing bool
	err       error
}

// ConnectAdmin returns a client for one of AdminURLs. Given several, it probes them in random order for a
// node that is serving, and settles for one that answers.
func (settings Settings) ConnectAdmin(ctx context.Context) (*adminapi.Client, error) {
	clients, err := settings.NewAdminClients()
	if err != nil {
		return nil, err
	}
	if len(clients) == 1 {
		return clients[0], nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probes := make(chan adminProbe, len(clients))
	for position, index := range rand.Perm(len(clients)) {
		timer := time.AfterFunc(time.Duration(position)*adminProbeInterval, func() { probes <- probeNode(ctx, clients[index]) })
		defer timer.Stop()
	}
	return selectAdminClient(ctx, probes, len(clients))
}

// selectAdminClient gives the other nodes the time of maxAdminProbes probes to improve on the first answer.
func selectAdminClient(ctx context.Context, probes <-chan adminProbe, probeCount int) (*adminapi.Client, error) {
	best := adminProbe{err: context.DeadlineExceeded}
	var searchEnded <-chan time.Time
	for resultCount := range probeCount {
		select {
		case <-ctx.Done():
			return best.client, best.err
		case <-searchEnded:
			return best.client, best.err
		case probe := <-probes:
			// An answer says more than a refusal, and the refusal of one node more than the timeout of another.
			_, hasRefusal := errors.AsType[*publicapi.Problem](best.err)
			if probe.isServing || best.err != nil && (probe.err == nil || !hasRefusal) {
				best = probe
			}
		}
		if best.isServing || resultCount >= maxAdminProbes && errors.Is(best.err, publicapi.ErrUnauthenticated) {
			break
		}
		if best.err == nil && searchEnded == nil {
			searchEnded = time.After(maxAdminProbes * adminProbeInterval)
		}
	}
	return best.client, best.err
}

func probeNode(ctx context.Context, client *adminapi.Client) adminProbe {
	ctx, cancel := context.WithTimeout(ctx, adminProbeTimeout)
	defer cancel()
	defer client.Close()
	status, err := client.GetNodeStatus(ctx)
	if err != nil {
		return adminProbe{err: err}
	}
	isDraining := slices.ContainsFunc(status.Nodes, func(node adminapi.Node) bool { return node.ID == status.ID && node.IsDraining })
	return adminProbe{client: client, isServing: status.IsReady && !isDraining && !status.IsPlacementOmitted}
}
