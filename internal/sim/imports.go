package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Import calls StartImport, and runs the cluster until the import completes.
func (c *Cluster) Import(via wire.NodeID, keys []history.KeyIndex, size int) (api.ImportResult, error) {
	return await(c, func(done func(api.ImportResult, error)) { c.StartImport(via, keys, size, done) })
}

// StartImport imports a unique value of the given size for each of keys that is absent. keys must be
// distinct. It starts and ends a run, as a node does for an HTTP request that names none.
//
// It records one conditional put for each key. The result names no keys, so these are saved only if all
// keys were stored, and unknown otherwise.
func (c *Cluster) StartImport(via wire.NodeID, keys []history.KeyIndex, size int, done func(api.ImportResult, error)) {
	request := api.ImportRequest{ID: c.drawWriteID(), IfAbsent: true, TokenHash: c.Genesis.Tokens[0].Hash}
	firstIndex := len(c.log.operations)
	for _, key := range keys {
		c.log.addKey(key)
		valueID := c.log.allocateValueID()
		request.Entries = append(request.Entries,
			api.ImportEntry{Key: GetKeyName(key), Value: history.GenerateValue(key, valueID, size)})
		c.appendOperation(c.beginOperation(history.Operation{
			Kind: history.KindPut, Key: key, Value: valueID, Condition: history.ConditionIfAbsent,
		}))
	}
	request.Run = request.ID
	run := api.ImportRunRequest{Command: wire.ImportCommand{Action: wire.ImportStart, ID: request.Run, IsTransient: true}, TokenHash: request.TokenHash}
	for _, entry := range request.Entries {
		if shard := wire.GetShard(entry.Key, c.Config.ShardCount); !slices.Contains(run.Shards, shard) {
			run.Shards = append(run.Shards, shard)
		}
	}
	start := func(operations api.Operations, done func(api.ImportResult, error)) {
		operations.UpdateImportRun(run, func(_ api.ImportRunResult, err error) {
			if err != nil {
				done(api.ImportResult{}, err)
				return
			}
			operations.Import(request, func(result api.ImportResult, importError error) {
				run.Command.Action = wire.ImportAbort
				operations.UpdateImportRun(run, func(_ api.ImportRunResult, err error) { done(result, cmp.Or(importError, err)) })
			})
		})
	}
	StartCall(c, via, start, func(result api.ImportResult, err error) {
		if err == nil {
			c.log.completedCount++
			if result.StoredCount+result.SkippedCount != len(keys) {
				c.Fail(fmt.Errorf("an import of %d keys returned %+v", len(keys), result))
			}
		}
		for index := firstIndex; index < firstIndex+len(keys); index++ {
			operation := &c.log.operations[index]
			if err == nil && result.StoredCount == len(keys) {
				operation.Outcome, operation.Return = history.OutcomeSaved, c.advanceHistoryTime()
			}
			c.traceOperation("import returned", via, *operation, err)
		}
		done(result, err)
	})
}
