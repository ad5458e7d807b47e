package sim

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Write is one put or delete, across all attempts with its write ID. It is one operation of the history.
type Write struct {
	Request api.WriteRequest
	// Result is the first OutcomeSaved or OutcomeFailed that an attempt or a resolve returned, or zero.
	Result api.WriteResult

	// operation is the template of the history entry, whose index is -1 before the first attempt.
	operation      history.Operation
	operationIndex int
	// effectiveAttemptCount counts the attempts that have not ended with OutcomeNotAttempted.
	effectiveAttemptCount int
}

// IsSettled reports whether the write is known to be saved or to have failed.
func (w *Write) IsSettled() bool { return w.Result.Outcome != "" }

// RequireVersion makes the write conditional on the current version. Call it before the first attempt.
func (w *Write) RequireVersion(version wire.Version) *Write {
	w.Request.Condition = wire.Condition{IfMatch: wire.VersionSet{IsPresent: true, Versions: []wire.Version{version}}}
	w.operation.Condition, w.operation.ExpectedVersion = history.ConditionIfVersion, version
	return w
}

// RequireAbsence makes the write conditional on the key's absence. Call it before the first attempt.
func (w *Write) RequireAbsence() *Write {
	w.Request.Condition = wire.Condition{IfNoneMatch: wire.VersionSet{IsPresent: true, IsWildcard: true}}
	w.operation.Condition, w.operation.ExpectedVersion = history.ConditionIfAbsent, 0
	return w
}

// NewPut prepares a put of a unique value of max(size, history.MinValueSize) bytes.
func (c *Cluster) NewPut(key history.KeyIndex, size int) *Write {
	write := c.newWrite(history.Operation{Kind: history.KindPut, Key: key, Value: c.log.allocateValueID()})
	write.Request.Value = history.GenerateValue(key, write.operation.Value, size)
	return write
}

// NewRepeatedPut prepares a put of the same key and bytes as original, under a new write ID. original must
// come from NewPut, be saved, and not have been repeated before.
func (c *Cluster) NewRepeatedPut(original *Write) *Write {
	key := original.operation.Key
	valueID, _ := history.VerifyValue(key, original.Request.Value)
	if _, isRepeated := c.log.repetitions[valueID]; isRepeated || valueID == 0 || original.Result.Version == 0 {
		panic(fmt.Sprintf("sim: original is not a saved put that was never repeated: %v", original.operation))
	}
	write := c.newWrite(history.Operation{Kind: history.KindPut, Key: key, Value: c.log.allocateValueID()})
	write.Request.Value = original.Request.Value
	c.log.repetitions[valueID] = repetition{originalVersion: original.Result.Version, valueID: write.operation.Value}
	return write
}

// NewDelete prepares a delete.
func (c *Cluster) NewDelete(key history.KeyIndex) *Write {
	write := c.newWrite(history.Operation{Kind: history.KindDelete, Key: key})
	write.Request.IsDelete = true
	return write
}

func (c *Cluster) newWrite(operation history.Operation) *Write {
	c.log.addKey(operation.Key)
	request := api.WriteRequest{ID: c.drawWriteID(), Key: GetKeyName(operation.Key), TokenHash: c.Genesis.Tokens[0].Hash}
	return &Write{Request: request, operation: operation, operationIndex: -1}
}

// drawWriteID returns a UUIDv7 with the true wall time.
func (c *Cluster) drawWriteID() wire.WriteID {
	const version7, variant = 0x7000, 1 << 63
	var id wire.WriteID
	binary.BigEndian.PutUint64(id[:8], uint64(c.GetWallTime().UnixMilli())<<16|version7|c.Random.Uint64N(1<<12))
	binary.BigEndian.PutUint64(id[8:], variant|c.Random.Uint64N(1<<62))
	return id
}

// Put makes one attempt of a new put through node via, and runs the cluster until it completes.
func (c *Cluster) Put(via wire.NodeID, key history.KeyIndex, size int) (*Write, error) {
	write := c.NewPut(key, size)
	_, err := c.Attempt(via, write)
	return write, err
}

// Delete makes one attempt of a new delete through node via, and runs the cluster until it completes.
func (c *Cluster) Delete(via wire.NodeID, key history.KeyIndex) (*Write, error) {
	write := c.NewDelete(key)
	_, err := c.Attempt(via, write)
	return write, err
}

// Attempt calls StartAttempt, and runs the cluster until the attempt completes.
func (c *Cluster) Attempt(via wire.NodeID, write *Write) (api.WriteResult, error) {
	return await(c, func(done func(api.WriteResult, error)) { c.StartAttempt(via, write, done) })
}

// Resolve calls StartResolve, and runs the cluster until the request completes.
func (c *Cluster) Resolve(via wire.NodeID, write *Write) (api.WriteResult, error) {
	return await(c, func(done func(api.WriteResult, error)) { c.StartResolve(via, write, done) })
}

// StartAttempt sends write through node via, for the first time or again. If the node crashes, the
// outcome is OutcomeUnknown. An answer that contradicts an earlier one fails the cluster.
func (c *Cluster) StartAttempt(via wire.NodeID, write *Write, done func(api.WriteResult, error)) {
	c.addEffectiveAttempts(write, 1)
	if c.IsTracing() {
		c.Logger.Info("write starts", "via", via, "operation", c.log.operations[write.operationIndex])
	}
	start := func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Write(write.Request, done)
	}
	StartCall(c, via, start, func(result api.WriteResult, err error) {
		if errors.Is(err, ErrConnectionLost) {
			result.Outcome = api.OutcomeUnknown
		}
		if (err == nil) != (result.Outcome == api.OutcomeSaved) || errors.Is(err, api.ErrWriteIDReused) {
			c.Fail(fmt.Errorf("write %v returned %+v with error %q", write.operation, result, fmt.Sprint(err)))
		}
		if result.Outcome == api.OutcomeNotAttempted {
			c.addEffectiveAttempts(write, -1)
		}
		c.recordWriteResult(write, result, err)
		c.traceOperation("write returned "+string(result.Outcome), via, c.log.operations[write.operationIndex], err)
		done(result, err)
	})
}

// StartResolve asks node via for the final outcome of write.
func (c *Cluster) StartResolve(via wire.NodeID, write *Write, done func(api.WriteResult, error)) {
	c.addEffectiveAttempts(write, 0)
	request := api.ResolveRequest{ID: write.Request.ID, Key: write.Request.Key, TokenHash: write.Request.TokenHash}
	start := func(operations api.Operations, done func(api.WriteResult, error)) { operations.Resolve(request, done) }
	StartCall(c, via, start, func(result api.WriteResult, err error) {
		if err == nil {
			c.recordWriteResult(write, result, nil)
		}
		c.traceOperation("resolve returned "+string(result.Outcome), via, c.log.operations[write.operationIndex], err)
		done(result, err)
	})
}

// addEffectiveAttempts keeps an unsettled write in the history: as unknown while some attempt may have an
// effect, and as failed otherwise.
func (c *Cluster) addEffectiveAttempts(write *Write, delta int) {
	if write.operationIndex < 0 {
		write.operationIndex = c.appendOperation(c.beginOperation(write.operation))
	}
	write.effectiveAttemptCount += delta
	if write.IsSettled() {
		return
	}
	operation := &c.log.operations[write.operationIndex]
	operation.Outcome, operation.Return = history.OutcomeUnknown, 0
	if write.effectiveAttemptCount == 0 {
		operation.Outcome, operation.Return = history.OutcomeFailed, c.advanceHistoryTime()
	}
}

func (c *Cluster) recordWriteResult(write *Write, result api.WriteResult, err error) {
	if result.Outcome != api.OutcomeSaved && result.Outcome != api.OutcomeFailed {
		return
	}
	operation := &c.log.operations[write.operationIndex]
	isSaved := result.Outcome == api.OutcomeSaved
	if isSaved && (result.Version == 0 || write.effectiveAttemptCount == 0) {
		c.Fail(fmt.Errorf("write %v returned %+v after %d effective attempts", operation, result, write.effectiveAttemptCount))
	}
	if write.IsSettled() {
		if result.Outcome != write.Result.Outcome || isSaved && result.Version != write.Result.Version {
			c.invariants.recordConflict(wire.GetShard(write.Request.Key, c.Config.ShardCount), fmt.Errorf("write %v returned %+v, and later %+v with error %q", operation, write.Result, result, fmt.Sprint(err)))
		}
		return
	}
	write.Result = result
	c.log.completedCount++
	operation.Return = c.advanceHistoryTime()
	switch {
	case isSaved:
		if c.oracle != nil {
			c.recordAcknowledgement(write)
		}
		operation.Outcome, operation.Version = history.OutcomeSaved, result.Version
		c.followers.recordSavedWrite(operation)
		if operation.Kind == history.KindPut {
			c.log.valueIDs[keyVersion{operation.Key, result.Version}] = operation.Value
		}
	case errors.Is(err, api.ErrPreconditionFailed):
		operation.Outcome = history.OutcomeConflict
	default:
		operation.Outcome = history.OutcomeFailed
	}
}
