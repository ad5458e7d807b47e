package tstore

import "github.com/jorvik-press/shiftkv/internal/protocol/index"

// fixedMemorySize is what a busy process needs at any memory limit, for its program, Pebble, buffers and garbage.
const fixedMemorySize = 112 << 20

// ComputeResultLimit is index.ComputeResultLimit, but gives the results at most 3/4 of what fixedMemorySize leaves,
// or 12 MiB if that is more.
func ComputeResultLimit(memoryLimit int64, groupCount int) int {
	return index.ComputeResultLimit(min(memoryLimit, max(2*(memoryLimit-fixedMemorySize), 32<<20)), groupCount)
}

// computeResultLimit assumes that every member has the leader's memory. A node outside some groups can have one more than its share.
func (g *group) computeResultLimit() int {
	shardCount, nodeCount := g.config.ShardCount, max(len(g.directory.Catalog.Roster.Nodes), len(g.nodes))
	return ComputeResultLimit(g.config.MemoryLimit, min((shardCount*len(g.nodes)+nodeCount-1)/nodeCount+1, shardCount))
}
