package adminapi

import (
	"context"
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// SurvivorScanPath is the route that reads a shard without a quorum. It changes nothing, so it needs no ticket.
const SurvivorScanPath = "/v1/shards/scan-survivors"

// OutdatedRosterHint is the remedy for a survivor whose roster lacks other survivors.
const OutdatedRosterHint = "if a survivor was down while nodes were added, restart it with the cluster.yaml of the last added survivor"

// ErrTokenUnconfirmed is the answer to a SurvivorScan if no shard can confirm the token. Its detail names a file to create.
var ErrTokenUnconfirmed = &publicapi.Problem{
	Type: "urn:shiftkv:problem:token-unconfirmed", Status: http.StatusServiceUnavailable, Title: "No shard can confirm the token, so it needs proof of access to this node",
}

// SurvivorScan asks for the keys of a data shard from Start on, in the newest committed state outside LostNodes.
type SurvivorScan struct {
	// ScanID must be random for each scan, and equal in all its requests.
	ScanID uint64       `json:"scan_id,string"`
	Shard  wire.ShardID `json:"shard"`
	Start  []byte       `json:"start_base64"`
	// LostNodes are not asked. The request is refused if another node of the roster does not answer.
	LostNodes []wire.NodeID `json:"lost_nodes"`
	// IsForReset selects the state as StartRestore does, whose WaivedNodes are LostNodes.
	IsForReset bool `json:"for_reset,omitempty"`
	// BackupVersion and BackupEndVersion are those of ShardRestore.
	BackupVersion    wire.Version `json:"backup_version,string"`
	BackupEndVersion wire.Version `json:"backup_end_version,string,omitempty"`
}

// UndecidedWrite is a write in a survivor's log that no survivor knows to be committed.
type UndecidedWrite struct {
	Key        []byte `json:"key_base64"`
	Value      []byte `json:"value_base64"`
	IsDeletion bool   `json:"deleted,omitempty"`
}

// SurvivorPage answers a SurvivorScan. Its values may be stale.
type SurvivorPage struct {
	// Entries is in the encoding of package entrycodec.
	Entries []byte `json:"entries_base64"`
	// NextStart is empty on the last page.
	NextStart []byte `json:"next_start_base64"`
	// LostRanges covers the keys that are unreadable, except for the KnownKeys of any page, which have an entry or are deleted.
	LostRanges []publicapi.KeyRange `json:"lost_ranges,omitempty"`
	KnownKeys  [][]byte             `json:"known_keys_base64,omitempty"`
	// UndecidedRanges covers the keys with a later change that no node knows to be committed.
	UndecidedRanges []publicapi.KeyRange `json:"undecided_ranges,omitempty"`
	// UndecidedWrites has the readable ones of this page's keys, in log order.
	UndecidedWrites []UndecidedWrite `json:"undecided_writes,omitempty"`
	// Version is the state's counter. It is zero if no state is as new as the backup and the last restore that replaced all keys.
	Version    wire.Version    `json:"version,string"`
	Generation wire.Generation `json:"generation"`
	// The state has every commit before CompleteBefore, and no write with an ID after NewestWriteTime.
	CompleteBefore  wire.Timestamp `json:"complete_before"`
	NewestWriteTime wire.Timestamp `json:"newest_write_time"`
	// LacksRestoredKeys means that the state is from before the end of a restore.
	LacksRestoredKeys bool `json:"lacks_restored_keys,omitempty"`
	IsDiverged        bool `json:"is_diverged,omitempty"`
	// IsOfEarlierGroup means that a later group was established, of which no survivor has a state. It needs IsForReset.
	IsOfEarlierGroup bool `json:"is_of_earlier_group,omitempty"`
}

// ScanSurvivors returns one page of scan.
func (client *Client) ScanSurvivors(ctx context.Context, scan SurvivorScan) (SurvivorPage, error) {
	return exchangeDocuments[SurvivorPage](ctx, client, http.MethodPost, SurvivorScanPath, Ticket{}, scan)
}
