package sim

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// restoredValue identifies the bytes that a restore has stored again, at a new version.
type restoredValue struct {
	valueID history.ValueID
	version wire.Version
}

// recordRestore adds the restore of a closed shard to the history, as a read and a write of each key. The read requires
// restored to have a state of that key from keptSince on. The write lasts until the caller calls complete, after which no
// client may see a state of the lost group.
func (c *Cluster) recordRestore(shard wire.ShardID, restored api.ScanResult, keptSince history.Time) (complete func()) {
	entries := map[string]api.ScanEntry{}
	for _, entry := range restored.Entries {
		entries[entry.Key] = entry
	}
	var writeIndexes []int
	startedAt := c.advanceHistoryTime()
	recordKeys := func(keys []history.KeyIndex) {
		for _, key := range keys {
			if wire.GetShard(GetKeyName(key), c.Config.ShardCount) != shard {
				continue
			}
			read := history.Operation{Kind: history.KindGet, Key: key, Call: keptSince, Return: startedAt, Outcome: history.OutcomeNotFound}
			write := history.Operation{Kind: history.KindDelete, Key: key, Call: startedAt, Version: restored.Version, Outcome: history.OutcomeSaved}
			if entry, exists := entries[GetKeyName(key)]; exists {
				read.SetReadValue(entry.Value)
				write.Kind, write.Value, write.Version = history.KindPut, c.log.allocateValueID(), entry.Version
				position := restoredValue{read.Value, entry.Version}
				c.setOriginalVersion(&read)
				c.log.restoredValues[position], c.log.valueIDs[keyVersion{key, entry.Version}] = write.Value, write.Value
				c.log.isRestored[position.valueID] = true
			}
			c.appendOperation(read)
			c.Logger.Info("restored key", "read", read, "write", write)
			writeIndexes = append(writeIndexes, c.appendOperation(write))
		}
	}
	keyCount := len(c.log.keys)
	recordKeys(c.log.keys)
	return func() {
		recordKeys(c.log.keys[keyCount:])
		for _, index := range writeIndexes {
			c.log.operations[index].Return = c.advanceHistoryTime()
		}
	}
}

// setOriginalVersion gives read the version that its value had before a restore. If no client has seen that version, or
// the bytes were stored more than once, read constrains nothing, but its put must not have failed.
func (c *Cluster) setOriginalVersion(read *history.Operation) {
	if read.Outcome != history.OutcomeOK {
		return
	}
	if !slices.ContainsFunc(c.log.operations, func(put history.Operation) bool {
		return put.Kind == history.KindPut && put.Value == read.Value && (put.Outcome == history.OutcomeSaved || put.Outcome == history.OutcomeUnknown)
	}) {
		c.Fail(fmt.Errorf("a restore gave key %d the value %d, whose put has failed", read.Key, read.Value))
	}
	index := slices.IndexFunc(c.log.operations, func(other history.Operation) bool { return other.Value == read.Value && other.Version != 0 })
	if _, isRepeated := c.log.repetitions[read.Value]; index < 0 || isRepeated || c.log.isRestored[read.Value] {
		read.Outcome = history.OutcomeError
	} else {
		read.Version = c.log.operations[index].Version
	}
}
