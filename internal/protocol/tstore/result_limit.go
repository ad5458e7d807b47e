package tstore

import "github.com/jorvik-press/shiftkv/internal/protocol/index"

// computeResultLimit assumes that every member has the leader's memory. A node outside some groups can have one more than its share.
func (g *group) computeResultLimit() int {
	shardCount, nodeCount := g.store.config.ShardCount, max(len(g.store.directory.Catalog.Roster.Nodes), len(g.nodes))
	return index.ComputeResultLimit(g.store.config.MemoryLimit, min((shardCount*len(g.nodes)+nodeCount-1)/nodeCount+1, shardCount))
}
