package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// deletionChecker fails the world if the newest state of a shard refers to an object below its watermark, or lists a
// copy that its holder has deleted. It covers pages, current values and segments. A reset may return to an older state,
// so the check of a shard ends there.
type deletionChecker struct {
	cluster *Cluster
	// deletedAt has the copies whose last mutation was a deletion.
	deletedAt map[copyID]time.Duration
	// objects has the bytes of each object, and pagedRecords the decoded ones of each page.
	objects      map[wire.Seed][]byte
	pagedRecords map[wire.Seed][]wire.Record
	newest       map[wire.ShardID]groupPosition
}

// CheckDeletions starts a check after each committed entry, which reads the whole state. It must precede the first write.
func (c *Cluster) CheckDeletions() {
	c.deletions = &deletionChecker{
		cluster: c, deletedAt: map[copyID]time.Duration{}, objects: map[wire.Seed][]byte{},
		pagedRecords: map[wire.Seed][]wire.Record{}, newest: map[wire.ShardID]groupPosition{},
	}
}

func (d *deletionChecker) recordMutations(holder wire.NodeID, mutations []env.Mutation) {
	for _, mutation := range mutations {
		if !bytes.HasPrefix(mutation.Key, []byte(ObjectKeyPrefix)) || mutation.Kind == env.MutationDeleteRange {
			continue
		}
		id := copyID{wire.Seed(mutation.Key[len(mutation.Key)-len(wire.Seed{}):]), holder}
		if mutation.Kind == env.MutationDelete {
			d.deletedAt[id] = d.cluster.Now()
		} else {
			delete(d.deletedAt, id)
			d.objects[id.seed] = mutation.Value
		}
	}
}

// checkState ignores a state that another process has reached before.
func (d *deletionChecker) checkState(state *index.State) {
	previous := d.newest[state.Shard]
	if state.Shard == wire.SystemShard || state.Epoch < previous.epoch || state.Epoch == previous.epoch && state.Applied.Index <= previous.position {
		return
	}
	if d.newest[state.Shard] = (groupPosition{state.Shard, state.Epoch, state.Applied.Index}); state.Epoch.GetGeneration() > 0 {
		return
	}
	view := state.GetView("", state.GetPageCount(), 0)
	for _, row := range view.Pages {
		if row.RecordCount == 0 {
			continue
		}
		d.checkObject(state, "a page", &row.Object, "")
		for _, record := range d.getPagedRecords(row.Object.Seed) {
			if record.Value != nil && state.FindRecent(record.Key) == nil {
				d.checkObject(state, "a value in a page", record.Value, row.Substitutes)
			}
		}
	}
	for _, record := range view.Records {
		if record.Value != nil {
			d.checkObject(state, "a value in recent", record.Value, "")
		}
	}
	state.GetChangeLog().AscendSegments(0, func(segment wire.Segment) bool {
		d.checkObject(state, "a segment", &segment.Object, "")
		return true
	})
}

func (d *deletionChecker) getPagedRecords(seed wire.Seed) []wire.Record {
	if d.pagedRecords[seed] == nil {
		records, err := page.Data(d.objects[seed]).DecodeRecords()
		if d.pagedRecords[seed] = records; err != nil {
			d.cluster.Fail(fmt.Errorf("decode page %x: %w", seed, err))
		}
	}
	return d.pagedRecords[seed]
}

func (d *deletionChecker) checkObject(state *index.State, kind string, object *wire.Reference, substitutes wire.Substitutes) {
	if object.Epoch < state.Watermark {
		d.cluster.Fail(fmt.Errorf("shard %d refers to %s of epoch %d, below its watermark %d", state.Shard, kind, object.Epoch, state.Watermark))
	}
	for _, holder := range substitutes.Apply(object.Holders).GetNodes() {
		if deletedAt, isDeleted := d.deletedAt[copyID{object.Seed, holder}]; isDeleted {
			d.cluster.Fail(fmt.Errorf("shard %d refers to a deleted object at epoch %d, index %d: node %d has deleted %s, %x, at %v",
				state.Shard, state.Epoch, state.Applied.Index, holder, kind, object.Seed, deletedAt))
		}
	}
}
