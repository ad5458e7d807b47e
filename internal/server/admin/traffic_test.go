package admin

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newTestRate(perSecond uint64) wire.Rate { return wire.NewRate(perSecond, time.Second) }

func newNormalTraffic(nodeCount int) (nodes []api.NodeTraffic) {
	for id := range nodeCount {
		nodes = append(nodes, api.NodeTraffic{Node: wire.Node{ID: wire.NodeID(id)}, Report: &wire.TrafficReport{
			RequestRate: newTestRate(150), HasProbe: true, ProbedPeer: wire.NodeID((id + 1) % nodeCount), IsProbedPeerServing: true,
		}})
	}
	return nodes
}

func TestTrafficSummaryNamesNodeConditions(t *testing.T) {
	nodes := newNormalTraffic(4096)
	nodes[1].Report = nil
	nodes[2].Report.IsProbedPeerServing = false
	nodes[4].Report.IsProbedPeerServing = false
	nodes[5].Report.DroppedConnectionRate = newTestRate(9000)
	nodes[6].Report.RequestRate = newTestRate(601)
	nodes[7].Report.RequestRate = newTestRate(600)
	nodes[8].Report.RefusalRate = newTestRate(16)
	traffic := summarizeTraffic(nodes, nil)
	conditions := map[wire.NodeID][]string{}
	for _, node := range traffic.Nodes {
		conditions[node.ID] = node.Conditions
	}
	expected := map[wire.NodeID][]string{1: {"unreachable"}, 3: {"public-url-down"}, 5: {"flooded", "public-url-down", "refusing"}, 6: {"flooded"}, 8: {"refusing"}}
	if !reflect.DeepEqual(conditions, expected) || traffic.Nodes[0].ID != 5 {
		t.Errorf("the nodes are %+v, expected the conditions %v with node 5 first", traffic.Nodes, expected)
	}
	if !slices.Equal(traffic.BlockedNodes, []wire.NodeID{1, 3}) || !slices.Equal(traffic.FloodedNodes, []wire.NodeID{5, 6}) {
		t.Errorf("nodes %v are blocked and %v flooded, expected [1 3] and [5 6]", traffic.BlockedNodes, traffic.FloodedNodes)
	}
}

func TestFailureOfEveryProbeIsABlockOnlyWithoutRequests(t *testing.T) {
	for requestRate, expectedCount := range map[uint64]int{0: 3, 5: 0} {
		nodes := newNormalTraffic(3)
		for _, node := range nodes {
			node.Report.RequestRate, node.Report.IsProbedPeerServing = newTestRate(requestRate), false
		}
		if blocked := summarizeTraffic(nodes, nil).BlockedNodes; len(blocked) != expectedCount {
			t.Errorf("at %d requests a second, nodes %v are blocked, expected %d", requestRate, blocked, expectedCount)
		}
	}
}

func TestTrafficSummarySumsItemsAndAnonymizesUnknownTokens(t *testing.T) {
	token := wire.Token{Hash: wire.Digest{1}, Holder: "cms"}
	tokenID, nodes := wire.GetTokenID(token.Hash), newNormalTraffic(2)
	for _, node := range nodes {
		node.Report.Tokens = []wire.ItemRate{{Name: tokenID, Rate: newTestRate(5)}, {Name: "aa", Rate: newTestRate(1)}, {Name: "bb", Rate: newTestRate(2)}}
		node.Report.Keys = []wire.ItemRate{{Name: "\xff", Rate: newTestRate(3)}}
	}
	traffic := summarizeTraffic(nodes, []wire.Token{token})
	expected := []adminapi.TrafficItem{{Name: tokenID, Holder: "cms", Rate: 10, NodeCount: 2}, {Rate: 6, NodeCount: 2}, {NameBase64: []byte{0xff}, Rate: 6, NodeCount: 2}}
	if items := slices.Concat(traffic.Tokens, traffic.Keys); !reflect.DeepEqual(items, expected) {
		t.Errorf("the tokens and keys are %+v, expected %+v", items, expected)
	}
}
