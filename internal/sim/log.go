package sim

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type keyVersion struct {
	key     history.KeyIndex
	version wire.Version
}

// operationLog is the history of a cluster's clients.
type operationLog struct {
	operations []history.Operation
	phase      history.Phase
	lastTime   history.Time
	// completedCount counts the gets, writes, imports and scans that got a definite answer.
	completedCount int
	lastValueID    history.ValueID
	// keys lists the keys that a write or an import was created for, and isKeyListed is the same set.
	keys        []history.KeyIndex
	isKeyListed map[history.KeyIndex]bool
	// valueIDs identifies the value of a read that omits it.
	valueIDs map[keyVersion]history.ValueID
	// repetitions maps the value ID of a saved put to the one other put with the same bytes.
	repetitions map[history.ValueID]repetition
	// restoredValues has the value ID of each put of a restore, and isRestored the value IDs in their bytes.
	restoredValues map[restoredValue]history.ValueID
	isRestored     map[history.ValueID]bool
}

// repetition tells two puts of equal bytes apart: any version but originalVersion belongs to valueID.
type repetition struct {
	originalVersion wire.Version
	valueID         history.ValueID
}

func newOperationLog() operationLog {
	return operationLog{
		isKeyListed:    map[history.KeyIndex]bool{},
		valueIDs:       map[keyVersion]history.ValueID{},
		repetitions:    map[history.ValueID]repetition{},
		restoredValues: map[restoredValue]history.ValueID{},
		isRestored:     map[history.ValueID]bool{},
	}
}

func (l *operationLog) allocateValueID() history.ValueID {
	l.lastValueID++
	return l.lastValueID
}

func (l *operationLog) addKey(key history.KeyIndex) {
	if !l.isKeyListed[key] {
		l.isKeyListed[key] = true
		l.keys = append(l.keys, key)
	}
}

// GetKeyName returns the key with the given index. Names sort like their indexes, below 100,000.
func GetKeyName(key history.KeyIndex) string { return fmt.Sprintf("key-%05d", key) }

// FindKey returns the least key index from start on that belongs to the given data shard.
func (c *Cluster) FindKey(shard wire.ShardID, start history.KeyIndex) history.KeyIndex {
	for wire.GetShard(GetKeyName(start), c.Config.ShardCount) != shard {
		start++
	}
	return start
}

// advanceHistoryTime returns the virtual time, made strictly increasing. Otherwise the checker would take a
// read that starts when a write returns as concurrent with it.
func (c *Cluster) advanceHistoryTime() history.Time {
	c.log.lastTime = max(c.log.lastTime+1, history.Time(c.Now()))
	return c.log.lastTime
}

// beginOperation returns operation with the current time and phase.
func (c *Cluster) beginOperation(operation history.Operation) history.Operation {
	now := c.advanceHistoryTime()
	operation.Scheduled, operation.Call, operation.Phase = now, now, c.log.phase
	return operation
}

// appendOperation adds operation to the history, and returns its index.
func (c *Cluster) appendOperation(operation history.Operation) int {
	c.log.operations = append(c.log.operations, operation)
	return len(c.log.operations) - 1
}

// traceOperation adds an answer that a client got to the trace and its hash.
func (c *Cluster) traceOperation(action string, via wire.NodeID, operation history.Operation, err error) {
	c.MixIntoTraceHash(uint64(operation.Version)<<8 ^ uint64(operation.Value)<<32 ^ uint64(operation.Outcome))
	if c.IsTracing() {
		c.Logger.Info(action, "via", via, "operation", operation, "error", err)
	}
}

func (c *Cluster) checkHistory() error {
	result := history.Check(c.log.operations, history.Options{WorkerCount: 1})
	return result.GetError()
}
