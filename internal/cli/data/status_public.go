package data

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The samples bound the probes of one command at any cluster size. Each URL gets one request, whatever its result.
const maxProbedNodes, maxProbedEndpoints = 32, 4

var errUnchecked = errors.New("the timeout of the command has ended the probe")

type publicProbe struct {
	url string
	// node is nil for an endpoint outside the roster, such as a load balancer.
	node *adminapi.Node
	err  error
}

func drawSample[Item any](items []Item, maxCount int) (sample []Item) {
	for _, index := range rand.Perm(len(items))[:min(len(items), maxCount)] {
		sample = append(sample, items[index])
	}
	return sample
}

func getURLHost(text string) string {
	if parsed, err := url.Parse(text); err == nil {
		return parsed.Host
	}
	return text
}

// probePublicURLs probes a sample of the roster's public URLs, and of those endpoints that are not among them.
func probePublicURLs(ctx context.Context, network failover.Network, status adminapi.NodeStatus, endpoints []string) (probes []publicProbe) {
	rosterHosts := map[string]bool{}
	for _, node := range status.Nodes {
		rosterHosts[getURLHost(node.PublicURL)] = true
	}
	for _, node := range drawSample(slices.DeleteFunc(slices.Clone(status.Nodes), adminapi.Node.IsJoining), maxProbedNodes) {
		probes = append(probes, publicProbe{url: node.PublicURL, node: &node})
	}
	otherEndpoints := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return rosterHosts[getURLHost(endpoint)] })
	for _, endpoint := range drawSample(otherEndpoints, maxProbedEndpoints) {
		probes = append(probes, publicProbe{url: endpoint})
	}
	var requests sync.WaitGroup
	for index := range probes {
		requests.Go(func() {
			probe := &probes[index]
			if probe.err = network.ProbePublicURL(ctx, status.ClusterID, probe.url); probe.err != nil && ctx.Err() != nil {
				probe.err = errUnchecked
			}
		})
	}
	requests.Wait()
	return probes
}

// summarizeProbes counts an unknown authority as a failure only if this command should know it: it has --ca-file, or
// has verified another URL. Otherwise the cluster may have a private authority, which its clients trust.
func summarizeProbes(probes []publicProbe, readyIDs []wire.NodeID, hasCAFile bool) (access adminapi.PublicAccess) {
	knowsAuthority := hasCAFile || slices.ContainsFunc(probes, func(probe publicProbe) bool {
		return probe.node != nil && probe.err == nil && strings.HasPrefix(probe.url, "https:")
	})
	hasServingNode := false
	for _, probe := range probes {
		isUnverified := errors.Is(probe.err, failover.ErrUnknownAuthority) && !knowsAuthority
		switch {
		case probe.err == nil || isUnverified:
			hasServingNode = hasServingNode || probe.node != nil
			if access.ServingCount++; isUnverified {
				access.UnverifiedCount++
			}
		case probe.node == nil || !slices.Contains(readyIDs, probe.node.ID):
		case errors.Is(probe.err, errUnchecked):
			access.UncheckedCount++
		default:
			access.Failures = append(access.Failures, adminapi.PublicURLFailure{ID: probe.node.ID, URL: probe.url, Error: probe.err.Error()})
		}
	}
	// The nodes may accept connections only from the load balancer.
	if isBehindBalancer := access.ServingCount > 0 && !hasServingNode; isBehindBalancer {
		access.Failures, access.UncheckedCount = nil, 0
	}
	slices.SortFunc(access.Failures, func(first, second adminapi.PublicURLFailure) int { return cmp.Compare(first.ID, second.ID) })
	return access
}

func listPublicFaults(access adminapi.PublicAccess) (faults []string) {
	if len(access.Failures) > 0 {
		var ids []wire.NodeID
		for _, failure := range access.Failures {
			ids = append(ids, failure.ID)
		}
		faults = append(faults, fmt.Sprintf("%s fail at their public URL, such as %q: %s", adminapi.FormatNodeList(ids), access.Failures[0].URL, access.Failures[0].Error))
	}
	if access.UncheckedCount > 0 {
		faults = append(faults, fmt.Sprintf("%d public URLs have not answered within --timeout", access.UncheckedCount))
	}
	return faults
}

func checkPublicAccess(access adminapi.PublicAccess) error {
	if access.ServingCount > 0 || len(access.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("no probed public URL serves clients (if they use a load balancer, set --endpoints to it): %s", listPublicFaults(access)[0])
}

func printPublicAccess(table io.Writer, access adminapi.PublicAccess) {
	if probedCount := access.ServingCount + access.UncheckedCount + len(access.Failures); probedCount > 0 {
		fmt.Fprintf(table, "Public URLs:\t%d of %d probed answer\n", access.ServingCount, probedCount)
	}
	if access.UnverifiedCount > 0 {
		fmt.Fprintf(table, "\t%d have an unknown certificate authority or an incomplete chain; --ca-file verifies a private one\n", access.UnverifiedCount)
	}
}
