package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Consumer mirrors the cluster from the change feed, and fails the cluster for a violation of C1. After an expired
// cursor, it starts that shard again.
type Consumer struct {
	// Prefixes and MaxSize are those of api.ChangesRequest. Set them before the first read.
	Prefixes []string
	MaxSize  int
	// ChangeCount and CurrentKeyCount count what it has read, and Expiries has the error of each cursor that has expired.
	ChangeCount, CurrentKeyCount int
	Expiries                     []error
	// Intercept, unless nil, may modify each result, so that a test can plant a fault.
	Intercept func(*api.ShardChanges)

	cluster *Cluster
	// mirrors is indexed by shard - 1.
	mirrors []*shardMirror
}

// shardMirror is what one cursor has returned.
type shardMirror struct {
	cursor wire.ShardCursor
	// startedAt follows the start of the cursor, and is zero until then.
	startedAt history.Time
	changes   map[string][]api.Change
	// The history has no operation before checkedCount that the feed may still lack.
	checkedCount int
}

// NewConsumer returns a consumer of all keys with new cursors. It sends no request by itself.
func (c *Cluster) NewConsumer() *Consumer {
	consumer := &Consumer{cluster: c, Prefixes: []string{""}, MaxSize: 1 << 20}
	for shard := range wire.ShardID(c.Config.ShardCount) {
		consumer.mirrors = append(consumer.mirrors, newShardMirror(shard+1))
	}
	c.consumers = append(c.consumers, consumer)
	return consumer
}

func newShardMirror(shard wire.ShardID) *shardMirror {
	return &shardMirror{cursor: wire.ShardCursor{Shard: shard, IsScanning: true}, changes: map[string][]api.Change{}}
}

// GetCursor returns the cursor of shard.
func (c *Consumer) GetCursor(shard wire.ShardID) wire.ShardCursor { return c.mirrors[shard-1].cursor }

// ListChanges returns what the current cursor has returned for key.
func (c *Consumer) ListChanges(key history.KeyIndex) []api.Change {
	name := GetKeyName(key)
	return c.mirrors[wire.GetShard(name, len(c.mirrors))-1].changes[name]
}

// Read calls StartRead, and runs the cluster until the request completes.
func (c *Consumer) Read(via wire.NodeID) (isCaughtUp bool, _ error) {
	return await(c.cluster, func(done func(bool, error)) { c.StartRead(via, done) })
}

// StartRead sends one request through node via. The error joins those of the shards. Requests must not overlap.
func (c *Consumer) StartRead(via wire.NodeID, done func(isCaughtUp bool, err error)) {
	request, requestedAt := api.ChangesRequest{Prefixes: c.Prefixes, IncludesOverwritten: true, MaxSize: c.MaxSize}, c.cluster.advanceHistoryTime()
	for _, mirror := range c.mirrors {
		request.Cursors = append(request.Cursors, mirror.cursor)
	}
	start := func(operations api.Operations, done func([]api.ShardChanges, error)) {
		operations.ReadChanges(request, done)
	}
	StartCall(c.cluster, via, start, func(results []api.ShardChanges, err error) {
		isCaughtUp := err == nil
		for index, result := range results {
			if c.Intercept != nil {
				c.Intercept(&result)
			}
			if c.cluster.IsTracing() {
				c.cluster.Logger.Info("feed read", "via", via, "cursor", result.Cursor, "changes", len(result.Changes), "error", result.Err)
			}
			isCaughtUp, err = isCaughtUp && result.IsCaughtUp, errors.Join(err, result.Err)
			if violation := c.acceptResult(c.mirrors[index], result, requestedAt); violation != nil {
				c.cluster.Fail(fmt.Errorf("the feed of shard %d violates C1 at the cursor %+v: %w", index+1, result.Cursor, violation))
			}
		}
		done(isCaughtUp, err)
	})
}

func (c *Consumer) acceptResult(mirror *shardMirror, result api.ShardChanges, requestedAt history.Time) error {
	if errors.Is(result.Err, api.ErrCursorExpired) {
		c.Expiries = append(c.Expiries, result.Err)
		violation := c.checkOrigins(mirror)
		*mirror = *newShardMirror(mirror.cursor.Shard)
		return violation
	}
	if mirror.cursor = result.Cursor; mirror.startedAt == 0 && result.Err == nil {
		mirror.startedAt, mirror.checkedCount = c.cluster.advanceHistoryTime(), len(c.cluster.log.operations)
	}
	for _, change := range result.Changes {
		earlier := mirror.changes[change.Key]
		switch {
		case !c.selectsKey(mirror, change.Key):
			return fmt.Errorf("%s is outside the shard, or the prefixes %q", change.Key, c.Prefixes)
		case len(earlier) > 0 && (change.Version <= earlier[len(earlier)-1].Version || change.IsCurrentKey):
			return fmt.Errorf("version %d of %s follows version %d (current key: %t)", change.Version, change.Key, earlier[len(earlier)-1].Version, change.IsCurrentKey)
		case change.IsCurrentKey:
			c.CurrentKeyCount++
		case change.Token != wire.GetTokenTag(c.cluster.Genesis.Tokens[0].Hash) || change.Time == 0:
			return fmt.Errorf("version %d of %s has the token %x and the time %d", change.Version, change.Key, change.Token, change.Time)
		default:
			c.ChangeCount++
		}
		mirror.changes[change.Key] = append(earlier, change)
	}
	if result.IsCaughtUp {
		return c.checkCompleteness(mirror, requestedAt)
	}
	return nil
}

func (c *Consumer) selectsKey(mirror *shardMirror, key string) bool {
	return wire.GetShard(key, len(c.mirrors)) == mirror.cursor.Shard && wire.HasAnyPrefix(key, c.Prefixes)
}

// checkCompleteness requires each write that started after the cursor, and was acknowledged before requestedAt.
func (c *Consumer) checkCompleteness(mirror *shardMirror, requestedAt history.Time) error {
	operations, isPrefixChecked := c.cluster.log.operations, true
	for index := mirror.checkedCount; index < len(operations); index++ {
		write := &operations[index]
		if write.IsWrite() && write.Call > mirror.startedAt && c.selectsKey(mirror, GetKeyName(write.Key)) {
			isDue := write.Outcome == history.OutcomeSaved && write.Return != 0 && write.Return < requestedAt
			if isDue && !slices.ContainsFunc(mirror.changes[GetKeyName(write.Key)], func(change api.Change) bool { return c.mayBeChangeOf(change, write) }) {
				return fmt.Errorf("it has caught up without %v", write)
			}
			// A failed write may be one that was not attempted yet.
			isPrefixChecked = isPrefixChecked && (isDue || write.Outcome == history.OutcomeConflict)
		}
		if isPrefixChecked {
			mirror.checkedCount = index + 1
		}
	}
	return nil
}

// mayBeChangeOf reports whether change fits everything that the history knows of write. A restore gives a value a new version.
func (c *Consumer) mayBeChangeOf(change api.Change, write *history.Operation) bool {
	hasVersion := write.Version == 0 || write.Version == change.Version || change.IsCurrentKey && change.Version.GetGeneration() > write.Version.GetGeneration()
	if !hasVersion || write.Outcome != history.OutcomeSaved && write.Outcome != history.OutcomeUnknown || change.IsDeleted != (write.Kind == history.KindDelete) {
		return false
	}
	if change.IsDeleted || change.IsOverwritten {
		return len(change.Value) == 0
	}
	valueID, isIntact := history.VerifyValue(write.Key, change.Value)
	return isIntact && (valueID == write.Value || c.cluster.log.repetitions[valueID].valueID == write.Value)
}

// checkOrigins requires each change to be that of a write that has not failed, and each overwritten one to precede another of the same time.
func (c *Consumer) checkOrigins(mirror *shardMirror) error {
	writes := map[history.KeyIndex][]*history.Operation{}
	for index := range c.cluster.log.operations {
		if operation := &c.cluster.log.operations[index]; operation.IsWrite() {
			writes[operation.Key] = append(writes[operation.Key], operation)
		}
	}
	for _, key := range c.cluster.log.keys {
		changes := mirror.changes[GetKeyName(key)]
		for index, change := range changes {
			if !slices.ContainsFunc(writes[key], func(write *history.Operation) bool { return c.mayBeChangeOf(change, write) }) {
				return fmt.Errorf("the feed has version %d of %s, which is of no write that may be saved: %+v", change.Version, change.Key, change)
			}
			if change.IsOverwritten && index+1 < len(changes) && (changes[index+1].Version != change.Version+1 || changes[index+1].Time != change.Time) {
				return fmt.Errorf("the feed lacks the value of version %d of %s, which its own commit did not overwrite", change.Version, change.Key)
			}
		}
	}
	return nil
}

// checkConsumers runs checkOrigins with the final outcomes of the writes.
func (c *Cluster) checkConsumers() (err error) {
	for _, consumer := range c.consumers {
		for _, mirror := range consumer.mirrors {
			err = errors.Join(err, consumer.checkOrigins(mirror))
		}
	}
	return err
}

// CompareWithCluster reads the feed until it has caught up, and then reads every key that was ever written. It returns
// an error if a request fails, or the mirror differs.
func (c *Consumer) CompareWithCluster(via wire.NodeID) error {
	for isCaughtUp := false; !isCaughtUp; {
		var err error
		if isCaughtUp, err = c.Read(via); err != nil {
			return err
		}
	}
	for _, key := range c.cluster.log.keys {
		if !wire.HasAnyPrefix(GetKeyName(key), c.Prefixes) {
			continue
		}
		var last api.Change
		if changes := c.ListChanges(key); len(changes) > 0 && !changes[len(changes)-1].IsDeleted {
			last = changes[len(changes)-1]
		}
		if current, err := c.cluster.Get(via, key); err != nil {
			return err
		} else if current.Version != last.Version || !slices.Equal(current.Value, last.Value) {
			return fmt.Errorf("the mirror has version %d of key %d, and the cluster version %d, or their values differ", last.Version, key, current.Version)
		}
	}
	return nil
}
