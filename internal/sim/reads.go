package sim

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Get reads key through node via, and runs the cluster until the read completes.
func (c *Cluster) Get(via wire.NodeID, key history.KeyIndex) (api.ReadResult, error) {
	return await(c, func(done func(api.ReadResult, error)) { c.StartGet(via, key, api.ReadRequest{}, done) })
}

// StartGet starts a recorded read of key through node via. It sets request.Key.
func (c *Cluster) StartGet(
	via wire.NodeID, key history.KeyIndex, request api.ReadRequest, done func(api.ReadResult, error),
) {
	request.Key = GetKeyName(key)
	operation := c.beginOperation(history.Operation{Kind: history.KindGet, Key: key, Outcome: history.OutcomeError})
	start := func(operations api.Operations, done func(api.ReadResult, error)) { operations.Read(request, done) }
	StartCall(c, via, start, func(result api.ReadResult, err error) {
		if err == nil {
			c.log.completedCount++
			isValueOmitted := len(result.Value) == 0 && (request.OmitValue || request.KnownVersion == result.Version)
			c.setReadResult(&operation, result, isValueOmitted)
		}
		c.recordRead(via, operation, err)
		done(result, err)
	})
}

func (c *Cluster) recordRead(via wire.NodeID, operation history.Operation, err error) {
	operation.Return = c.advanceHistoryTime()
	c.appendOperation(operation)
	c.traceOperation("read completed", via, operation, err)
}

// setReadResult completes a get. An omitted value that no client has seen yet constrains nothing.
func (c *Cluster) setReadResult(operation *history.Operation, result api.ReadResult, isValueOmitted bool) {
	position := keyVersion{operation.Key, result.Version}
	switch {
	case result.Version == 0:
		operation.Outcome = history.OutcomeNotFound
	case isValueOmitted:
		if valueID, isKnown := c.log.valueIDs[position]; isKnown {
			operation.Outcome, operation.Value, operation.Version = history.OutcomeOK, valueID, result.Version
		}
	case result.Size != len(result.Value):
		c.Fail(fmt.Errorf("a read of key %d returned size %d and %d bytes", operation.Key, result.Size, len(result.Value)))
	default:
		operation.SetReadValue(result.Value)
		operation.Version = result.Version
		if valueID, exists := c.log.restoredValues[restoredValue{operation.Value, result.Version}]; exists {
			operation.Value = valueID
		} else if repeated, exists := c.log.repetitions[operation.Value]; exists && result.Version != repeated.originalVersion {
			operation.Value = repeated.valueID
		}
		c.log.valueIDs[position] = operation.Value
	}
}

// Scan lists at most limit keys of shard, from start on, and runs the cluster until the scan completes.
func (c *Cluster) Scan(via wire.NodeID, shard wire.ShardID, start history.KeyIndex, limit int) (api.ScanResult, error) {
	return await(c, func(done func(api.ScanResult, error)) { c.StartScan(via, shard, start, limit, done) })
}

// StartScan starts a scan with values. It records one get for each written key in the range that the
// result covers, whether the result lists that key or not.
func (c *Cluster) StartScan(
	via wire.NodeID, shard wire.ShardID, startKey history.KeyIndex, limit int, done func(api.ScanResult, error),
) {
	request := api.ScanRequest{Shard: shard, Start: GetKeyName(startKey), Limit: limit, IncludeValues: true}
	operation := c.beginOperation(history.Operation{Kind: history.KindGet})
	start := func(operations api.Operations, done func(api.ScanResult, error)) { operations.Scan(request, done) }
	StartCall(c, via, start, func(result api.ScanResult, err error) {
		if err == nil {
			c.log.completedCount++
			c.recordScan(via, operation, request, result)
		}
		done(result, err)
	})
}

func (c *Cluster) recordScan(via wire.NodeID, begun history.Operation, request api.ScanRequest, result api.ScanResult) {
	entries := make(map[string]api.ReadResult, len(result.Entries))
	for i, entry := range result.Entries {
		if i >= request.Limit || i > 0 && entry.Key <= result.Entries[i-1].Key {
			c.Fail(fmt.Errorf("entry %d of scan %+v is %q, which is out of order or over the limit", i, request, entry.Key))
		}
		entries[entry.Key] = api.ReadResult{Version: entry.Version, Size: entry.Size, Value: entry.Value}
	}
	for _, key := range c.log.keys {
		name := GetKeyName(key)
		isInRange := name >= request.Start && (result.NextStart == "" || name < result.NextStart)
		if isInRange && wire.GetShard(name, c.Config.ShardCount) == request.Shard {
			operation := begun
			operation.Key = key
			c.setReadResult(&operation, entries[name], false)
			c.recordRead(via, operation, nil)
			delete(entries, name)
		}
	}
	if len(entries) > 0 {
		c.Fail(fmt.Errorf("scan %+v returned %d keys that are unwritten or outside its range", request, len(entries)))
	}
}
