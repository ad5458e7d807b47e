package index

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The defaults that determine the size of a shard's state.
const (
	DefaultPageSize = 16 << 10
	// DefaultInlineValueSize is about the size of a reference, so an inline value never enlarges a record much.
	DefaultInlineValueSize = 128
	// DefaultLargeGroupSize is the least group size at which writes are merged and have fresh values.
	DefaultLargeGroupSize = 8
	// DefaultFreshValueSize is the largest value that a write stores in the log, and in recent.
	DefaultFreshValueSize = 4 << 10
	// DefaultFreshBudget is the size of the fresh values in recent above which the oldest move to the p-store.
	DefaultFreshBudget = 240 << 10
	// DefaultSegmentSize lets a segment of the change feed travel in datagrams.
	DefaultSegmentSize = 64 << 10
	// MaxSegmentSizeFactor times the segment size is the largest segment, and how long the keeper waits for a fresh value's offload.
	MaxSegmentSizeFactor = 16
	// MaxIdleTailSize is the most that the keeper leaves in the tail until further changes arrive.
	MaxIdleTailSize = 2*MaxSegmentSizeFactor*DefaultSegmentSize + DefaultFreshBudget
	// DefaultImportSegmentSize is the least size of the changes for which a swap has a segment of its own. Smaller ones
	// would fill the segment table too early.
	DefaultImportSegmentSize = 256 << 10
	// MaxFeedCopyCount is the number of a value's copies that an insider cannot locate. A segment has no others.
	MaxFeedCopyCount = 8
	// DefaultResultRetention keeps a result for 15 minutes from the time in its ID, even if every clock jumps ahead.
	DefaultResultRetention = 19 * time.Minute
)

// GetRecentBudget returns the size of recent, in bytes, above which a shard flushes. A larger budget costs
// bytes at each rotation, and a smaller one at each flush; the square root of pageCount balances the two.
func GetRecentBudget(pageCount float64) float64 {
	const budgetPerRootPage, minBudget, maxBudget = 24 << 10, 64 << 10, MaxRecentSize / 4
	return min(max(budgetPerRootPage*math.Sqrt(pageCount), minBudget), maxBudget)
}

// GetBusyRecentBudget is GetRecentBudget for a shard with resultCount results, which measure its write rate. The cost of
// flushes follows that rate, so the best budget rises with its square root (journal/maintenance-bytes.md).
func GetBusyRecentBudget(pageCount, resultCount, resultLimit float64) float64 {
	const (
		// baseResultCount is that of 40 writes a second, for which GetRecentBudget is the best.
		baseResultCount = 45_000
		// resultLimit follows a shard's share of the memory, of which the increase takes at most 1/32.
		maxIncreasePerResult = ResultMemorySize / 12.0
		// maxBudget stays below the half of MaxRecentSize at which quotas start.
		maxBudget = MaxRecentSize * 3 / 8
	)
	budget := GetRecentBudget(pageCount)
	return min(budget*math.Sqrt(max(1, resultCount/baseResultCount)), budget+maxIncreasePerResult*resultLimit, maxBudget)
}

// GetRecentBudget is GetBusyRecentBudget for s at the time now. The result count takes a retention period to follow a rise
// of the write rate, so the last minute's results are extrapolated. Its cost follows their number.
func (s *State) GetRecentBudget(now wire.Timestamp) int {
	const rateWindow = time.Minute
	resultCount := max(s.GetResultCount(), s.results.EstimateCountSince(now.Add(-rateWindow))*int(DefaultResultRetention/rateWindow))
	return int(GetBusyRecentBudget(float64(s.GetPageCount()), float64(resultCount), float64(s.results.GetLimit())))
}

// GetMinRecentLimit returns the least limit on recent, in bytes, below whose half s stays while its flushes succeed.
func (s *State) GetMinRecentLimit(resultLimit int) int {
	return 2 * (int(GetBusyRecentBudget(float64(s.GetPageCount()), math.MaxFloat64, float64(resultLimit))) + DefaultFreshBudget)
}

// EstimateUnflushedMemory returns the memory of recent and of the tail of the change feed, in bytes.
func (s *State) EstimateUnflushedMemory() (recentSize, tailSize int) {
	// itemOverhead covers the struct of a record, its node in a B-tree, and the rounding of its allocations.
	const itemOverhead = 130
	return s.recent.GetSize() + itemOverhead*s.recent.records.Len(), s.changes.tailSize + itemOverhead*s.changes.tail.getCount()
}
