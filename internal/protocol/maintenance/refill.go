package maintenance

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// refillPageInterval limits a refill to 200 pages a second.
	refillPageInterval = 5 * time.Millisecond
	refillRetryDelay   = time.Second
	// maxRefillAttempts bounds the attempts at one page in one pass. A page may change under an attempt.
	maxRefillAttempts = 3
	// refillPassDelay separates two passes, when the first could not read every object.
	refillPassDelay = 30 * time.Second
)

// RefillCopies restores every live copy that a reference expects on this node, by a pass over all pages.
// It repeats the pass until one is complete, and then calls done. It never changes a reference.
func (m *Maintainer) RefillCopies(done func()) {
	isComplete := true
	var refillFrom func(shard wire.ShardID, start string, attemptCount int)
	refillFrom = func(shard wire.ShardID, start string, attemptCount int) {
		switch {
		case m.directory.HasShard(shard):
		case isComplete:
			done()
			return
		default:
			m.endpoint.Clock.RunAfter(refillPassDelay, func() { m.RefillCopies(done) })
			return
		}
		m.refillPage(shard, start, func(end string, err error) {
			switch {
			case errors.Is(err, errNoView):
				m.endpoint.Clock.RunAfter(refillRetryDelay, func() { refillFrom(shard, start, attemptCount) })
			case err != nil && attemptCount < maxRefillAttempts:
				m.endpoint.Clock.RunAfter(refillRetryDelay, func() { refillFrom(shard, start, attemptCount+1) })
			default:
				if isComplete = isComplete && err == nil; end == "" {
					shard++
				}
				m.endpoint.Clock.RunAfter(refillPageInterval, func() { refillFrom(shard, end, 1) })
			}
		})
	}
	refillFrom(1, "", 1)
}

var errNoView = errors.New("the shard did not answer")

// refillPage restores this node's copies of the page that covers start, and of the values in its range.
func (m *Maintainer) refillPage(shard wire.ShardID, start string, done func(end string, err error)) {
	m.groups.GetView(shard, start, 0, m.newOperation(shard).Deadline, func(view *wire.View, err error) {
		if err != nil {
			done("", errNoView)
			return
		}
		m.objects.LoadView(m.newOperation(shard), view, func(records []wire.Record, _ []*wire.Reference, failure error) {
			references := []*wire.Reference{&view.Pages[0].Object}
			for _, record := range records {
				references = append(references, record.Value)
			}
			references = slices.DeleteFunc(references, func(reference *wire.Reference) bool {
				return reference == nil || !slices.Contains(reference.Holders.GetNodes(), m.endpoint.Self)
			})
			rpc.RunParallel(len(references), copyParallelism, func(index int, done func(error)) {
				m.objects.RestoreCopy(m.newOperation(shard), references[index], func(isRestored bool) {
					if !isRestored {
						failure = api.ErrUnavailable
					}
					done(nil)
				})
			}, func(error) { done(view.End, failure) })
		})
	})
}
