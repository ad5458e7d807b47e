package adminapi

import (
	"context"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// TrafficPath is the route of Traffic.
const TrafficPath = "/v1/traffic"

// The conditions of a NodeTraffic.
const (
	// ConditionUnreachable is that of a node that has not answered over the peer transport. Its rates are unknown.
	ConditionUnreachable = "unreachable"
	// ConditionPublicURLDown is that of a node whose public URL has failed the last probe of its predecessor in the roster.
	ConditionPublicURLDown = "public-url-down"
	// ConditionFlooded is that of a node that gets several times the attempts of the median node.
	ConditionFlooded = "flooded"
	// ConditionRefusing is that of a node that refuses a considerable share of its attempts.
	ConditionRefusing = "refusing"
)

// Traffic describes the last 5 to 10 s of the public listeners. Each rate is an estimate, per second.
type Traffic struct {
	NodeCount int `json:"node_count"`
	// TrafficRates has the sums over the nodes that have answered.
	TrafficRates
	// BlockedNodes are unreachable, or fail at their public URL without being flooded. Both lists are sorted by ID.
	BlockedNodes []wire.NodeID `json:"blocked_nodes"`
	FloodedNodes []wire.NodeID `json:"flooded_nodes"`
	// Nodes has every node with a condition, the busiest first.
	Nodes []NodeTraffic `json:"nodes"`
	// AreItemsOmitted means that the system shard has not confirmed the token, so the lists below are empty.
	AreItemsOmitted bool `json:"are_items_omitted,omitempty"`
	// Each list has the busiest item first.
	Keys     []TrafficItem `json:"keys"`
	Prefixes []TrafficItem `json:"prefixes"`
	Tokens   []TrafficItem `json:"tokens"`
	Clients  []TrafficItem `json:"clients"`
}

// TrafficRates are the rates of one node, or of all.
type TrafficRates struct {
	// RequestRate counts each key of a batch. It includes RefusalRate, which counts the responses with status 429 or 503.
	RequestRate float64 `json:"request_rate"`
	RefusalRate float64 `json:"refusal_rate"`
	// DroppedConnectionRate counts the connections that were evicted, or refused before their first request.
	DroppedConnectionRate float64 `json:"dropped_connection_rate"`
}

// GetAttemptRate returns the rate of requests and dropped connections.
func (rates TrafficRates) GetAttemptRate() float64 {
	return rates.RequestRate + rates.DroppedConnectionRate
}

// NodeTraffic is a node with at least one condition.
type NodeTraffic struct {
	ID         wire.NodeID `json:"id"`
	PublicURL  string      `json:"public_url"`
	Zone       string      `json:"zone,omitempty"`
	Conditions []string    `json:"conditions"`
	TrafficRates
}

// TrafficItem is a key, a prefix, a token ID or a client address.
type TrafficItem struct {
	// NameBase64 replaces Name for bytes that are not UTF-8. Both are empty for the keys that have no prefix, and for
	// the tokens that the catalog does not have.
	Name       string `json:"name"`
	NameBase64 []byte `json:"name_base64,omitempty"`
	// IsTruncated means that the item stands for the longer ones that start with the name.
	IsTruncated bool `json:"is_truncated,omitempty"`
	// Holder is that of a token.
	Holder string `json:"holder,omitempty"`
	// Rate is the sum over the NodeCount nodes that have the item among their busiest, so the true rate may be higher.
	Rate      float64 `json:"rate"`
	NodeCount int     `json:"node_count"`
}

// OmitItems removes what names a key, a token or a client.
func (traffic *Traffic) OmitItems() {
	none := []TrafficItem{}
	traffic.AreItemsOmitted, traffic.Keys, traffic.Prefixes, traffic.Tokens, traffic.Clients = true, none, none, none, none
}

// GetTraffic makes the node ask every node for its traffic.
func (client *Client) GetTraffic(ctx context.Context) (Traffic, error) {
	return getDocument[Traffic](ctx, client, TrafficPath)
}
