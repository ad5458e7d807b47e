package data

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The samples bound the probes of one command at any cluster size. No probe is repeated, whatever its result.
const maxProbedNodes, maxProbedEndpoints = 32, 4

var errUnchecked = errors.New("the timeout of the command has ended the probe")

type publicProbe struct {
	url string
	// node is nil for an endpoint outside the roster, such as a load balancer.
	node *adminapi.Node
	err  error
	// isLocal means that the URL is on this machine, so the probe has passed no firewall.
	isLocal bool
	// responderID is the publicapi.NodeIDHeader of a local endpoint outside the roster.
	responderID string
}

func (probe *publicProbe) sendRequests(ctx context.Context, network failover.Network, clusterID string) {
	var isLocal atomic.Bool
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		local, _ := info.Conn.LocalAddr().(*net.TCPAddr)
		remote, _ := info.Conn.RemoteAddr().(*net.TCPAddr)
		isLocal.Store(local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP)))
	}})
	if probe.err = network.ProbePublicURL(traced, clusterID, probe.url); probe.err != nil && ctx.Err() != nil {
		probe.err = errUnchecked
	}
	if probe.isLocal = isLocal.Load(); probe.isLocal && probe.node == nil {
		// After an error, responderID names no node.
		response, _ := network.SkipVerification().GetPublic(ctx, clusterID, strings.TrimSuffix(probe.url, "/")+publicapi.ReadinessPath, failover.ConnectTimeout)
		probe.responderID = response.Header.Get(publicapi.NodeIDHeader)
	}
}

// isBehindBalancer reports that the nodes may accept connections only from a load balancer: an endpoint outside the roster
// serves, and no node does at its own URL. The nodes of this machine may, unless the endpoint is only another name of theirs.
func isBehindBalancer(serving []publicProbe) bool {
	var localIDs []string
	for _, probe := range serving {
		if probe.node != nil && !probe.isLocal {
			return false
		} else if probe.node != nil {
			localIDs = append(localIDs, strconv.Itoa(int(probe.node.ID)))
		}
	}
	return slices.ContainsFunc(serving, func(probe publicProbe) bool {
		reachesOtherNode := !probe.isLocal || probe.responderID != "" && !slices.Contains(localIDs, probe.responderID)
		return probe.node == nil && (len(localIDs) == 0 || reachesOtherNode)
	})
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
		requests.Go(func() { probes[index].sendRequests(ctx, network, status.ClusterID) })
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
	var serving []publicProbe
	for _, probe := range probes {
		isUnverified := errors.Is(probe.err, failover.ErrUnknownAuthority) && !knowsAuthority
		switch {
		case probe.err == nil || isUnverified:
			serving = append(serving, probe)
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
	if isBehindBalancer(serving) {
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
