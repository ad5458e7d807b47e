package tstore

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// SetShardCheck sets rpc.Breaker.StartCheck for the reads of each shard. startCheck must call CallMember with wire.ClassRead.
func (c *Client) SetShardCheck(startCheck func(wire.ShardID)) {
	for shard := range c.breakers {
		c.breakers[shard].reads.StartCheck = func() { startCheck(wire.ShardID(shard)) }
	}
}
