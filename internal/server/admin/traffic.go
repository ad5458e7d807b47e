package admin

import (
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// deploy/alerts.yaml and deploy/dashboard.json repeat the thresholds of a flood.
const (
	// A flooded node gets over minFloodRate attempts a second, and over floodFactor times the median. The mean would
	// rise with the flood.
	minFloodRate = 100
	floodFactor  = 4
	// A refusing node refuses over minRefusalRate attempts a second, and over minRefusalShare of all.
	minRefusalRate  = 10
	minRefusalShare = 0.1

	maxTrafficItems = 100
)

// GetTraffic asks every node for its traffic, over the peer transport.
func (s *Service) GetTraffic(ctx context.Context, actor wire.Token) (adminapi.Traffic, error) {
	if err := CheckClusterScope(actor); err != nil {
		return adminapi.Traffic{}, err
	}
	nodes, err := api.Call(ctx, s.Backend, api.Operations.CollectTrafficReports)
	if err != nil {
		return adminapi.Traffic{}, err
	}
	catalog, err := s.GetCatalog(ctx, false)
	if err != nil {
		return adminapi.Traffic{}, err
	}
	isReported := idSet{}
	for _, node := range nodes {
		if node.Report != nil {
			for _, item := range node.Report.Tokens {
				isReported[item.Name] = true
			}
		}
	}
	var tokens []wire.Token
	for token := range catalog.Tokens {
		if isReported[wire.GetTokenID(token.Hash)] {
			tokens = append(tokens, token)
		}
	}
	return summarizeTraffic(nodes, tokens), nil
}

func summarizeTraffic(nodes []api.NodeTraffic, catalogTokens []wire.Token) adminapi.Traffic {
	traffic := adminapi.Traffic{NodeCount: len(nodes), BlockedNodes: []wire.NodeID{}, FloodedNodes: []wire.NodeID{}, Nodes: []adminapi.NodeTraffic{}}
	holders := make(map[string]string, len(catalogTokens))
	for _, token := range catalogTokens {
		holders[wire.GetTokenID(token.Hash)] = token.Holder
	}
	keys, prefixes, tokens, clients := itemTotals{}, itemTotals{}, itemTotals{}, itemTotals{}
	var total wire.TrafficReport
	var attemptRates []float64
	for _, node := range nodes {
		if report := node.Report; report != nil {
			attemptRates = append(attemptRates, getTrafficRates(report).GetAttemptRate())
			total.RequestRate += report.RequestRate
			total.RefusalRate += report.RefusalRate
			total.DroppedConnectionRate += report.DroppedConnectionRate
			keys.addReport(report.Keys)
			prefixes.addReport(report.Prefixes)
			tokens.addReport(anonymizeUnknownTokens(report.Tokens, holders))
			clients.addReport(report.Clients)
		}
	}
	traffic.TrafficRates = getTrafficRates(&total)
	traffic.Keys, traffic.Prefixes, traffic.Tokens, traffic.Clients = keys.listTop(), prefixes.listTop(), tokens.listTop(), clients.listTop()
	for index := range traffic.Tokens {
		traffic.Tokens[index].Holder = holders[traffic.Tokens[index].Name]
	}
	addNodeConditions(&traffic, nodes, max(minFloodRate, floodFactor*getLowerMedian(attemptRates)))
	return traffic
}

func getTrafficRates(report *wire.TrafficReport) adminapi.TrafficRates {
	if report == nil {
		return adminapi.TrafficRates{}
	}
	return adminapi.TrafficRates{
		RequestRate: report.RequestRate.GetPerSecond(), RefusalRate: report.RefusalRate.GetPerSecond(), DroppedConnectionRate: report.DroppedConnectionRate.GetPerSecond(),
	}
}

func getLowerMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

func addNodeConditions(traffic *adminapi.Traffic, nodes []api.NodeTraffic, floodRate float64) {
	failedProbes := findFailedProbes(nodes, traffic.RequestRate > 0)
	for _, node := range nodes {
		entry := adminapi.NodeTraffic{ID: node.ID, PublicURL: node.PublicURL, Zone: node.Zone, TrafficRates: getTrafficRates(node.Report)}
		isFlooded := entry.GetAttemptRate() > floodRate
		switch {
		case isFlooded:
			entry.Conditions, traffic.FloodedNodes = []string{adminapi.ConditionFlooded}, append(traffic.FloodedNodes, node.ID)
		case node.Report == nil:
			entry.Conditions, traffic.BlockedNodes = []string{adminapi.ConditionUnreachable}, append(traffic.BlockedNodes, node.ID)
		case failedProbes[node.ID]:
			traffic.BlockedNodes = append(traffic.BlockedNodes, node.ID)
		}
		if failedProbes[node.ID] {
			entry.Conditions = append(entry.Conditions, adminapi.ConditionPublicURLDown)
		}
		if entry.RefusalRate+entry.DroppedConnectionRate > max(minRefusalRate, minRefusalShare*entry.GetAttemptRate()) {
			entry.Conditions = append(entry.Conditions, adminapi.ConditionRefusing)
		}
		if len(entry.Conditions) > 0 {
			traffic.Nodes = append(traffic.Nodes, entry)
		}
	}
	slices.SortStableFunc(traffic.Nodes, func(first, second adminapi.NodeTraffic) int {
		return cmp.Compare(second.GetAttemptRate(), first.GetAttemptRate())
	})
}

// findFailedProbes returns the nodes whose public URL has failed their predecessor's probe. Nodes that accept
// connections only from a load balancer fail every probe, but they receive requests.
func findFailedProbes(nodes []api.NodeTraffic, hasRequests bool) map[wire.NodeID]bool {
	failedProbes, hasServingNode := map[wire.NodeID]bool{}, false
	for _, node := range nodes {
		if report := node.Report; report != nil && report.HasProbe {
			failedProbes[report.ProbedPeer] = !report.IsProbedPeerServing
			hasServingNode = hasServingNode || report.IsProbedPeerServing
		}
	}
	if isBehindBalancer := hasRequests && !hasServingNode; isBehindBalancer {
		return nil
	}
	return failedProbes
}

// anonymizeUnknownTokens merges the tokens that are not in holders into one item without a name. Their IDs are hashes
// of whatever a client has sent, which may be the secret of another system.
func anonymizeUnknownTokens(tokens []wire.ItemRate, holders map[string]string) (result []wire.ItemRate) {
	var unknown wire.ItemRate
	for _, token := range tokens {
		if _, isKnown := holders[token.Name]; isKnown {
			result = append(result, token)
		} else {
			unknown.Rate += token.Rate
		}
	}
	if unknown.Rate > 0 {
		result = append(result, unknown)
	}
	return result
}

type itemKey struct {
	name        string
	isTruncated bool
}

type itemTotal struct {
	rate      wire.Rate
	nodeCount int
}

// itemTotals sums the items of one kind over the nodes.
type itemTotals map[itemKey]itemTotal

// addReport adds the items of one node, among which truncated ones may have the same name.
func (totals itemTotals) addReport(items []wire.ItemRate) {
	isCounted := map[itemKey]bool{}
	for _, item := range items {
		key := itemKey{item.Name, item.IsTruncated}
		total := totals[key]
		if total.rate += item.Rate; !isCounted[key] {
			total.nodeCount++
		}
		totals[key], isCounted[key] = total, true
	}
}

func (totals itemTotals) listTop() []adminapi.TrafficItem {
	items := make([]adminapi.TrafficItem, 0, len(totals))
	for key, total := range totals {
		items = append(items, adminapi.TrafficItem{Name: key.name, IsTruncated: key.isTruncated, Rate: total.rate.GetPerSecond(), NodeCount: total.nodeCount})
	}
	slices.SortFunc(items, func(first, second adminapi.TrafficItem) int {
		return cmp.Or(cmp.Compare(second.Rate, first.Rate), cmp.Compare(first.Name, second.Name))
	})
	items = items[:min(len(items), maxTrafficItems)]
	for index, item := range items {
		if !utf8.ValidString(item.Name) {
			items[index].Name, items[index].NameBase64 = "", []byte(item.Name)
		}
	}
	return items
}
