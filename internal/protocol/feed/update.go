package feed

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// update prepares and commits one wire.FeedUpdate.
type update struct {
	services
	shard wire.ShardID
	// holders is the set at the start of the update.
	holders *placement.HolderSet
	body    wire.FeedUpdate
	// syncDelay is that of pstore.Operation.
	syncDelay time.Duration
	// copySequences covers every copy that body lists for the first time.
	copySequences []wire.CopySequence
}

func (s *services) newUpdate(state *index.State) *update {
	catalog := s.directory.Catalog
	body := wire.FeedUpdate{Generation: state.GetChangePosition().Generation, CatalogVersion: max(1, catalog.Version)}
	return &update{services: *s, shard: state.Shard, holders: catalog.Roster.Holders, body: body}
}

// putObject stores data under a random name, so that nobody can compute any of its holders.
func (u *update) putObject(data []byte, isValue bool, done func(*wire.Reference, error)) {
	name, operation := string(binary.BigEndian.AppendUint64(nil, u.endpoint.Random.Uint64())), u.newOperation(u.shard)
	operation.MaxCopyCount, operation.IsFeedValue = index.MaxFeedCopyCount, isValue
	operation.SyncDelay = u.syncDelay
	u.objects.Put(operation, name, data, func(reference *wire.Reference, sequences []wire.CopySequence, err error) {
		if err == nil {
			u.copySequences = append(u.copySequences, sequences...)
		}
		done(reference, err)
	})
}

// putSegment stores changes, and passes done their row.
func (u *update) putSegment(changes []wire.Change, done func(wire.Segment, error)) {
	u.putObject(index.EncodeSegment(changes), false, func(object *wire.Reference, err error) {
		if err != nil {
			done(wire.Segment{}, err)
			return
		}
		last := &changes[len(changes)-1]
		segment := wire.Segment{FirstSequence: changes[0].Sequence, LastSequence: last.Sequence, LastTime: last.Time, Object: *object, OldestEpoch: object.Epoch}
		for _, value := range listValues(changes) {
			segment.OldestEpoch = min(segment.OldestEpoch, value.Epoch)
		}
		if u.holders.HasLeavingNodes() && !u.dependsOnLeavingNodes(object, changes) {
			segment.CountedVersion = u.holders.Version
		}
		done(segment, nil)
	})
}

// dependsOnLeavingNodes takes the object of a segment, and its changes.
func (u *update) dependsOnLeavingNodes(object *wire.Reference, changes []wire.Change) bool {
	return slices.ContainsFunc(append(listValues(changes), object), func(object *wire.Reference) bool { return u.holders.DependsOnLeavingNodes(object.Holders) })
}

// commit proposes the update, unless it is empty. The state machine reports a segment that it rejects as superseded,
// and the watermark collects one whose proposal is lost.
func (u *update) commit(done func(isCommitted bool)) {
	if len(u.body.Segments) == 0 && u.body.ExpiredSequence == 0 {
		done(false)
		return
	}
	command := wire.Command{Body: &u.body, CopySequences: pstore.CompactCopySequences(u.copySequences)}
	u.groups.Propose(u.shard, wire.ClassMaintenance, command, u.newOperation(u.shard).Deadline, func(result wire.Result, err error) {
		done(err == nil && result.Status == wire.StatusApplied)
	})
}
