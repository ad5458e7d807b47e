// Package adminapi defines the documents of the administration API, and a client for it. Everything here
// reveals placement.
package adminapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The paths of the administration listener.
const (
	MetricsPath     = "/metrics"
	StatusPath      = "/v1/status"
	NodePath        = "/v1/node"
	LayoutPath      = "/v1/layout"
	TokensPath      = "/v1/tokens"
	RosterPath      = "/v1/nodes"
	SettingsPath    = "/v1/settings"
	ClusterFilePath = "/v1/cluster-file"
	AuditPath       = "/v1/audit"
)

// MaxLayoutLimit is the greatest number of entries in one Layout, whatever limit is requested.
const MaxLayoutLimit = 10000

// ClusterStatus is the body of GET /v1/status.
type ClusterStatus struct {
	ClusterID string `json:"cluster_id"`
	NodeCount int    `json:"node_count"`
	// InactiveNodeCount is how many of NodeCount are joining or draining.
	InactiveNodeCount int `json:"inactive_node_count"`
	// LargestZoneSize counts the active nodes of the largest zone.
	LargestZoneSize int `json:"largest_zone_size"`
	// Faults are those that the groups are to tolerate.
	Faults placement.Faults `json:"faults"`
	// ShardCount is the number of data shards.
	ShardCount            int `json:"shard_count"`
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// ActiveFormat is the newest format that is known to be finalized.
	ActiveFormat wire.Format `json:"active_format"`
	// ExposureAgeSeconds is the age of the oldest live placement in the available shards. It is advisory, because it
	// follows from the nodes' clocks.
	ExposureAgeSeconds float64 `json:"exposure_age_seconds"`
	IsRelocationPaused bool    `json:"relocation_paused"`
	// IsFrozen, AwaitsRetirement and SuccessorID are those of Succession.
	AwaitsRetirement bool   `json:"awaits_retirement,omitempty"`
	IsFrozen         bool   `json:"is_frozen,omitempty"`
	SuccessorID      string `json:"successor_id,omitempty"`
	// WriteIDHorizon is set while a shard refuses the write IDs of correct clocks after a recovery, and is the end of that.
	WriteIDHorizon time.Time `json:"write_id_horizon,omitzero"`
	// IsPlacementOmitted means that no shard lists its members: the token has a prefix, or the system shard is unavailable.
	IsPlacementOmitted bool `json:"is_placement_omitted,omitempty"`
	// AbsentNodes have not answered for many epochs, so other nodes replace their copies.
	AbsentNodes []wire.NodeID `json:"absent_nodes,omitempty"`
	// HolderVersion is the catalog version at which the set of nodes whose copies count last changed.
	HolderVersion wire.Version `json:"holder_version,string"`
	// AwaitedNodes are the nodes whose original disks the restarted members of some unavailable shard wait for.
	// With IsPlacementOmitted, it has every node that is unreachable or has a new disk.
	AwaitedNodes []wire.NodeID `json:"awaited_nodes,omitempty"`
	// AwaitedNodesHint is set if a shard waits and AwaitedNodes has only those nodes. It says how to get the others.
	AwaitedNodesHint string `json:"awaited_nodes_hint,omitempty"`
	// Shards is indexed by shard. Index 0 is the system shard.
	Shards []ShardStatus `json:"shards"`
	// NodeHealth and StopVersion are set only by Client.GetStatusWithHealth and Client.GetStatusWithRecentHealth.
	NodeHealth  []NodeHealth `json:"node_health,omitempty"`
	StopVersion wire.Version `json:"stop_version,string,omitzero"`
	// PublicAccess is set only by "shiftkv status".
	PublicAccess PublicAccess `json:"public_access,omitzero"`
}

// GetActiveNodeCount returns the node count from which the group size and the copy count follow, at least 1.
func (status ClusterStatus) GetActiveNodeCount() int {
	return max(1, status.NodeCount-status.InactiveNodeCount)
}

// GetDimensions returns what decides the group size, besides Faults.
func (status ClusterStatus) GetDimensions() placement.Dimensions {
	return placement.Dimensions{NodeCount: status.GetActiveNodeCount(), ShardCount: max(1, status.ShardCount), LargestZoneSize: status.LargestZoneSize}
}

// OmitLostShards returns the status without those of lostShards that are unavailable data shards. Shards is
// then a copy, which is no longer indexed by shard.
func (status ClusterStatus) OmitLostShards(lostShards []wire.ShardID) ClusterStatus {
	shardCount := len(status.Shards)
	status.Shards = slices.DeleteFunc(slices.Clone(status.Shards), func(shard ShardStatus) bool {
		return !shard.IsAvailable && shard.Shard != wire.SystemShard && slices.Contains(lostShards, shard.Shard)
	})
	status.UnavailableShardCount -= shardCount - len(status.Shards)
	return status
}

// DescribeWriteRefusal says why the cluster refuses the writes of clients, or returns "".
func (status ClusterStatus) DescribeWriteRefusal() string {
	if description := status.DescribeSuccession(); description != "" || status.WriteIDHorizon.IsZero() {
		return description
	}
	return "recovering from a possible loss, and refuses write IDs until " + api.FormatHorizon(status.WriteIDHorizon)
}

// DescribeRotationError says whether groups still rotate if fewer nodes are active than a new group needs, and otherwise returns "".
func (status ClusterStatus) DescribeRotationError() string {
	inactive := map[wire.NodeID]bool{}
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			if shard.IsAvailable && !slices.Contains(shard.ActiveMembers, member) {
				inactive[member] = true
			}
		}
	}
	for _, id := range status.SelectNodes(func(node NodeHealth) bool { return !node.IsReachable || node.IsDraining }) {
		inactive[id] = true
	}
	// Without NodeHealth, it is unknown whether the inactive members are the draining nodes.
	activeCount := max(0, status.NodeCount-max(len(inactive), status.InactiveNodeCount))
	requiredCount := placement.GetMinGroupSize(status.GetDimensions().GetGroupSize(status.Faults))
	if len(inactive) == 0 || activeCount >= requiredCount {
		return ""
	}
	consequence := `If the others are down, no group rotates until you start them or run "shiftkv node remove".`
	// A successor that needs every node retains one member that does not answer, if it has a majority without it.
	if requiredCount == status.GetActiveNodeCount() && activeCount == requiredCount-1 && activeCount >= placement.GetMajority(requiredCount) {
		consequence = "A group still rotates with one member down, but not with two. Until that node is back, the others store a second state of each shard."
	}
	return fmt.Sprintf("At most %d nodes are active, and a new group needs %d. %s", activeCount, requiredCount, consequence)
}

// ShardStatus is api.ShardStatus in JSON. An unavailable shard has only Shard, Error, and the Members that
// the node knows. One that is being restored is unavailable, but has all other fields.
type ShardStatus struct {
	Shard                  wire.ShardID  `json:"shard"`
	IsAvailable            bool          `json:"is_available"`
	IsRestoring            bool          `json:"is_restoring,omitempty"`
	Error                  string        `json:"error,omitempty"`
	Format                 wire.Format   `json:"format,omitempty"`
	Epoch                  wire.Epoch    `json:"epoch"`
	Members                []wire.NodeID `json:"members"`
	ActiveMembers          []wire.NodeID `json:"active_members"`
	Leader                 wire.NodeID   `json:"leader"`
	HasLeader              bool          `json:"has_leader"`
	GroupDrawnAt           time.Time     `json:"group_drawn_at,omitzero"`
	OldestPlacementAt      time.Time     `json:"oldest_placement_at,omitzero"`
	PendingRelocationCount int           `json:"pending_relocation_count"`
	PageCount              int           `json:"page_count"`
	PagedKeyCount          int           `json:"paged_key_count"`
	RecentCount            int           `json:"recent_count"`
	ResultCount            int           `json:"result_count"`
	Watermark              wire.Epoch    `json:"watermark"`
	Version                wire.Version  `json:"version,string"`
	// RollbackLimit is k, the number of members that may have an old or empty disk.
	RollbackLimit int `json:"rollback_limit"`
	// DivergedEpoch, unless zero, is the newest unacknowledged epoch in which replicas differed.
	DivergedEpoch wire.Epoch  `json:"diverged_epoch,omitempty"`
	Copies        CopySummary `json:"copies"`
	// IsFull means that the shard refuses the writes of at least one token.
	IsFull bool `json:"is_full,omitempty"`
	// ExpiresCurrentIDs means that the shard refuses every write, because most clocks were ahead.
	ExpiresCurrentIDs bool `json:"expires_current_ids,omitempty"`
	// WriteIDFloor is the time below which the shard has expired every write ID.
	WriteIDFloor wire.Timestamp `json:"-"`
	// HasDrainingPredecessor means that the group may still need its state from a draining node.
	HasDrainingPredecessor bool `json:"has_draining_predecessor,omitempty"`
	// RotationVersion and RelayoutVersion reach those of Settings once the shard has completed these requests.
	RotationVersion wire.Version `json:"rotation_version,string"`
	RelayoutVersion wire.Version `json:"relayout_version,string"`
	// SettingsVersion is the greatest version in the Settings from which OldestPlacementAt and PendingRelocationCount follow.
	SettingsVersion wire.Version `json:"settings_version,string"`
	// OldestEpoch is the least epoch of the group and its objects.
	OldestEpoch wire.Epoch `json:"oldest_epoch"`
}

// HasAnyMember reports whether one of ids is in the shard's group.
func (shard ShardStatus) HasAnyMember(ids []wire.NodeID) bool {
	return slices.ContainsFunc(shard.Members, func(member wire.NodeID) bool { return slices.Contains(ids, member) })
}

// NodeStatus is the body of GET /v1/node.
type NodeStatus struct {
	ID         wire.NodeID `json:"id"`
	ClusterID  string      `json:"cluster_id"`
	ShardCount int         `json:"shard_count"`
	// FormatVersion is the active format, and ProgramFormat the newest that the node's program runs.
	FormatVersion  int          `json:"format_version"`
	ProgramFormat  wire.Format  `json:"program_format"`
	IsReady        bool         `json:"is_ready"`
	CatalogVersion wire.Version `json:"catalog_version,string"`
	Nodes          []Node       `json:"nodes"`
	// Predecessors, IsFrozen and SuccessorID are those of Succession.
	Predecessors []string `json:"predecessors,omitempty"`
	IsFrozen     bool     `json:"is_frozen,omitempty"`
	SuccessorID  string   `json:"successor_id,omitempty"`
	// IsPlacementOmitted means that the fields below are empty, for the reasons of ClusterStatus.IsPlacementOmitted.
	IsPlacementOmitted bool `json:"is_placement_omitted,omitempty"`
	// Directory is indexed by shard. Index 0 is the system shard.
	Directory  []GroupSummary `json:"directory"`
	GroupCount int            `json:"group_count"`
	// ClientRequestCount counts the requests that the public listener has received.
	ClientRequestCount uint64       `json:"client_request_count"`
	Counters           api.Counters `json:"counters"`
}

// Node is one entry of the roster.
type Node struct {
	ID         wire.NodeID `json:"id"`
	Address    string      `json:"address"`
	PublicURL  string      `json:"public_url"`
	Host       string      `json:"host"`
	Zone       string      `json:"zone"`
	IsDraining bool        `json:"is_draining"`
	// PublicKeys has one key in hexadecimal, or two during a replacement.
	PublicKeys   []string `json:"public_keys"`
	PendingSteps []string `json:"pending_steps,omitempty"`
	// InitialKey is the key of the node's roster entry, which an added node replaces before it joins. Only a Roster has it.
	InitialKey string `json:"initial_key,omitempty"`
	// AddedBy and SponsorToken are those of wire.Node. A request cannot set them.
	AddedBy      string `json:"added_by,omitempty"`
	SponsorToken string `json:"sponsor_token,omitempty"`
}

// The names of wire.NodeSteps.
const (
	StepJoin       = "join"
	StepPublishKey = "publish_key"
	StepSaveKeys   = "save_keys"
	StepSwitchKey  = "switch_key"
)

// IsJoining reports whether the node has been added, and has not been ready yet.
func (node Node) IsJoining() bool { return slices.Contains(node.PendingSteps, StepJoin) }

// HasOldKey reports whether peers still accept a key that the node was asked to replace.
func (node Node) HasOldKey() bool { return slices.Contains(node.PendingSteps, StepSwitchKey) }

// GroupSummary is one entry of a node's directory.
type GroupSummary struct {
	Epoch   wire.Epoch    `json:"epoch"`
	Members []wire.NodeID `json:"members"`
	DrawnAt time.Time     `json:"drawn_at,omitzero"`
}

// Layout is the body of GET /v1/layout: a run of consecutive keys, which may be empty before the end.
type Layout struct {
	Entries []LayoutEntry `json:"entries"`
	// NextStart continues the scan. It is empty when the scan is complete.
	NextStart []byte `json:"next_start_base64,omitempty"`
}

// LayoutEntry says where one key is stored.
type LayoutEntry struct {
	Key     []byte       `json:"key_base64"`
	Version wire.Version `json:"version,string"`
	Size    int          `json:"size"`
	// ValueHolders is empty for a value that is stored inside its record.
	ValueHolders []wire.NodeID `json:"value_holders"`
	// PageHolders is empty for a record that is not in a page yet.
	PageHolders []wire.NodeID `json:"page_holders"`
	PlacedAt    time.Time     `json:"placed_at,omitzero"`
}
