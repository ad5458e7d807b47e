package adminapi

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CopySummary is wire.CopySummary in JSON.
type CopySummary struct {
	HolderVersion            wire.Version `json:"holder_version,string"`
	MinCopyCount             int          `json:"min_copy_count"`
	UnderReplicatedPageCount int          `json:"under_replicated_page_count"`
	UncountedPageCount       int          `json:"uncounted_page_count"`
	HasFewHolders            bool         `json:"has_few_holders,omitempty"`
	IsDrained                bool         `json:"is_drained,omitempty"`
}

// GetCopyCount returns the number of copies that an object has while every node is up.
func (status ClusterStatus) GetCopyCount() int {
	return min(status.GetActiveNodeCount(), placement.MaxCopyCount)
}

// SummarizeCopies returns the totals of the available shards.
func (status ClusterStatus) SummarizeCopies() CopySummary {
	total := CopySummary{MinCopyCount: status.GetCopyCount()}
	for _, shard := range status.Shards {
		total.UncountedPageCount += shard.Copies.UncountedPageCount
		total.HasFewHolders = total.HasFewHolders || shard.Copies.HasFewHolders
		if total.UnderReplicatedPageCount += shard.Copies.UnderReplicatedPageCount; shard.Copies.UnderReplicatedPageCount > 0 {
			total.MinCopyCount = min(total.MinCopyCount, shard.Copies.MinCopyCount)
		}
	}
	return total
}

// HasAnswered reports whether the status describes the shard's group and copies.
func (shard ShardStatus) HasAnswered() bool { return shard.IsAvailable || shard.IsRestoring }

// ListRefillingNodes returns the nodes that have not yet verified or refilled their copies, apart from ignored.
func (status ClusterStatus) ListRefillingNodes(ignored ...wire.NodeID) (ids []wire.NodeID) {
	for _, node := range status.NodeHealth {
		if node.IsRefilling && !slices.Contains(ignored, node.ID) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
