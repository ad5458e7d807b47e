package maintenance

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxScrubbedCopyCount is the largest copy count at which a starting node checks the digest of each of its copies.
// That reads the whole index, so a larger cluster relies on copy sequences and on the disk's checksums.
const maxScrubbedCopyCount = 7

// refillDamagedShards is the damage handler of the disk.
func (m *Maintainer) refillDamagedShards(firstKey, lastKey []byte) {
	for offset := range m.directory.GetShardCount() {
		if shard := wire.ShardID(offset + 1); pstore.OverlapsShard(firstKey, lastKey, shard) {
			m.restartRefill(shard)
		}
	}
}

// startScrub replaces this node's damaged copies of shard, unless a refill does that.
func (m *Maintainer) startScrub(shard wire.ShardID) {
	if m.directory.Catalog.Roster.CopyCount <= maxScrubbedCopyCount && !m.objects.NeedsRefill(shard) {
		m.scheduleScrub(keyRange{shard: shard}, 0)
	}
}

// scheduleScrub checks the first batch of keys after delay. It then schedules the rest, and a repeat if the batch failed.
func (m *Maintainer) scheduleScrub(keys keyRange, delay time.Duration) {
	const retryDelay = stalledRoundCount * refillRetryDelay
	m.scrubCounts[keys.shard]++
	m.endpoint.Clock.RunAfter(delay, func() {
		m.getInventory(keys.shard, keys.start, refillBatchSize, func(inventory *wire.InventoryReply) {
			if inventory == nil {
				m.scrubCounts[keys.shard]--
				m.scheduleScrub(keys, verifyRetryDelay)
				return
			}
			batch, rest, isLast := keys.splitAt(inventory.End)
			m.restoreInventory(keys.shard, inventory, func(isComplete bool) {
				if m.scrubCounts[keys.shard]--; !isComplete {
					m.scheduleScrub(batch, retryDelay)
				}
				if !isLast {
					m.scheduleScrub(rest, refillBatchInterval)
				}
			})
		})
	})
}
