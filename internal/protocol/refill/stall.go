package refill

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const stalledRoundCount = 3

// stallDetector finds that the rest of a refill is unreachable. A round ends when each refilling shard has needed another pass.
type stallDetector struct {
	endpoint      *rpc.Endpoint
	groups        *groupclient.Client
	retriedShards map[wire.ShardID]bool
	// roundCount counts the latest rounds without progress after which this node could reach the system shard and
	// store copies. Any other round may have failed because of this node.
	roundCount int
}

func (d *stallDetector) isStalled() bool { return d.roundCount >= stalledRoundCount }

// reset follows each complete batch.
func (d *stallDetector) reset() { d.roundCount = 0 }

func (d *stallDetector) removeShard(shard wire.ShardID) { delete(d.retriedShards, shard) }

// recordRetry follows an incomplete pass of shard, which is one of shardCount refilling shards.
func (d *stallDetector) recordRetry(shard wire.ShardID, shardCount int) {
	if d.retriedShards[shard] = true; len(d.retriedShards) < shardCount {
		return
	}
	clear(d.retriedShards)
	requestCopySequence(d.endpoint, d.groups, wire.SystemShard, func(reply *wire.CopySequenceReply) {
		if d.roundCount++; reply == nil || d.endpoint.Disk.IsOverloaded() {
			d.reset()
		}
	})
}
