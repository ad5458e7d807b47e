package adminapi

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// HealthPath is the route of ClusterHealth. With ProbeQuery, the nodes of a large cluster also test their disks and
// streams first, instead of reporting a test from the last minute.
const (
	HealthPath = "/v1/nodes/health"
	ProbeQuery = "probe=true"
)

// ClusterHealth is what one node has collected from every node of its roster. It reveals no placement.
type ClusterHealth struct {
	// Nodes is sorted by ID.
	Nodes []NodeHealth `json:"nodes"`
	// StopVersion is the catalog version of the last reservation, drain, replacement or zone change that Nodes includes.
	StopVersion wire.Version `json:"stop_version,string"`
}

// NodeHealth is wire.NodeReport in JSON. Unless IsReachable is set, only ID, Host, Zone, IsDraining and IsStopReserved are known.
type NodeHealth struct {
	ID             wire.NodeID  `json:"id"`
	Host           string       `json:"host,omitempty"`
	Zone           string       `json:"zone,omitempty"`
	IsDraining     bool         `json:"is_draining"`
	IsReachable    bool         `json:"is_reachable"`
	IsReady        bool         `json:"is_ready"`
	CatalogVersion wire.Version `json:"catalog_version,string"`

	SoftwareVersion      string    `json:"software_version,omitempty"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
	IsCertificateExpired bool      `json:"is_certificate_expired"`
	IsDiskStalled        bool      `json:"is_disk_stalled"`
	IsDiskFull           bool      `json:"is_disk_full"`
	// IsRefilling is set until the node has verified or refilled its copies since its start.
	IsRefilling bool `json:"is_refilling"`
	// HasNewDisk means that the process started with a replacement disk that had not been refilled.
	HasNewDisk bool `json:"has_new_disk,omitempty"`
	// RefillingShards has the data shards in which the node may lack a listed copy.
	RefillingShards []wire.ShardID `json:"refilling_shards,omitempty"`
	// AreStreamsBlocked means that the node reaches its peers over UDP, but not over TCP.
	AreStreamsBlocked bool `json:"are_streams_blocked"`
	// AreFullDatagramsLost means that only small datagrams pass between the node and its peers.
	AreFullDatagramsLost bool `json:"are_full_datagrams_lost"`
	// HasUnknownCommand means that the process has stopped in a group at a committed command that it cannot decode.
	HasUnknownCommand bool `json:"has_unknown_command,omitempty"`
	// ProgramFormat is the newest format that the node's program runs.
	ProgramFormat wire.Format `json:"program_format,omitempty"`
	// HasFormatMismatch means that the process runs, but does not serve, because its program does not run the active format.
	// IsReachable is then false, and ProgramFormat and SoftwareVersion are known.
	HasFormatMismatch bool `json:"has_format_mismatch,omitempty"`
	// IsStopReserved is set from ReserveStops until the node is ready after a restart, or the reservation expires.
	IsStopReserved bool `json:"is_stop_reserved,omitempty"`
}

// IsRunning reports whether the process has answered its peers, if only with its format. Its disk is then not lost.
func (node NodeHealth) IsRunning() bool { return node.IsReachable || node.HasFormatMismatch }

// HasFaultyPeerPath reports whether the node answers its peers, but cannot exchange messages of every size with them.
func (node NodeHealth) HasFaultyPeerPath() bool {
	return node.AreStreamsBlocked || node.AreFullDatagramsLost
}

// GetClusterHealth describes every node, after its probes. It needs no shard to be available.
func (client *Client) GetClusterHealth(ctx context.Context) (ClusterHealth, error) {
	return getDocument[ClusterHealth](ctx, client, HealthPath+"?"+ProbeQuery)
}

// GetRecentClusterHealth is GetClusterHealth without ProbeQuery, for periodic checks.
func (client *Client) GetRecentClusterHealth(ctx context.Context) (ClusterHealth, error) {
	return getDocument[ClusterHealth](ctx, client, HealthPath)
}
