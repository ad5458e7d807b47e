// Package feed keeps and serves the change feed. The state machine numbers each shard's changes, and holds the newest in
// its tail (index.ChangeLog). The keeper of a member moves them to segments in the p-store, and the leader's
// expirer ends their retention. A Reader on any node answers a consumer, whose cursor is its only state.
package feed

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// stepTimeout bounds each get, put and proposal.
	stepTimeout = 3 * time.Second
	// failureBackoff follows a step that has failed.
	failureBackoff = 500 * time.Millisecond
)

// Feed is one node's part of the change feed.
type Feed struct {
	Reader
	Refiller
	keeper  keeper
	mover   mover
	expirer expirer
}

// New registers the handler of a member. The least segment has about segmentSize bytes.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store, groups *groupclient.Client, collector ValueCollector, segmentSize int) *Feed {
	serveChanges(endpoint, store)
	shared, shardCount := services{endpoint, shards, objects, groups}, shards.GetShardCount()+1
	return &Feed{
		Reader: Reader{shared}, Refiller: Refiller{services: shared},
		keeper:  keeper{services: shared, store: store, segmentSize: segmentSize, nextPlanAt: make([]time.Duration, shardCount)},
		mover:   mover{services: shared, nextPlanAt: make([]time.Duration, shardCount), passes: make([]movePasses, shardCount)},
		expirer: expirer{services: shared, store: store, collector: collector, nextPlanAt: make([]time.Duration, shardCount)},
	}
}

// Schedule starts the updates that are due in a shard of which this node is a member.
func (f *Feed) Schedule(state *index.State, isLeader bool) {
	log := state.GetChangeLog()
	if (log.GetSegmentCount() > 0 || log.GetTailSize() > 0) && f.keeper.directory.Catalog.Version >= state.Metadata.CatalogVersion {
		if f.keeper.schedule(state, isLeader); isLeader {
			f.mover.schedule(state)
			f.expirer.schedule(state)
		}
	}
}

// services is what the parts of this package need of their node.
type services struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	groups    *groupclient.Client
}

func (s *services) newOperation(shard wire.ShardID) pstore.Operation {
	return pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: s.endpoint.Clock.Now() + stepTimeout}
}

// loadSegment fails with api.ErrChangeLost or api.ErrUnavailable.
func (s *services) loadSegment(operation pstore.Operation, segment *wire.Segment, done func([]wire.Change, error)) {
	s.getObject(operation, &segment.Object, func(data []byte, err error) {
		if err != nil {
			done(nil, err)
		} else if changes, err := index.DecodeSegment(segment, data); err != nil {
			s.endpoint.Logger.Error("a segment of the change feed is unreadable", "shard", operation.Shard, "error", err)
			done(nil, api.ErrChangeLost)
		} else {
			done(changes, nil)
		}
	})
}

// getObject fails with api.ErrChangeLost or api.ErrUnavailable.
func (s *services) getObject(operation pstore.Operation, object *wire.Reference, done func([]byte, error)) {
	s.objects.GetUnlessLost(operation, object, func(data []byte, isLost bool, err error) {
		if isLost {
			err = api.ErrChangeLost
		}
		done(data, err)
	})
}

// listValues returns the references of changes.
func listValues(changes []wire.Change) (values []*wire.Reference) {
	for index := range changes {
		if value := changes[index].Record.Value; value != nil {
			values = append(values, value)
		}
	}
	return values
}
