package core

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// readinessTimeout is how long a node waits for every shard. After it one shard is enough, so that a
	// lost shard does not keep every restarted node out of service.
	readinessTimeout     = 30 * time.Second
	readinessRetryDelay  = 200 * time.Millisecond
	readinessLogInterval = 10 * time.Second
	// disconnectionTimeout spans many gossip intervals, in each of which a node receives about one message.
	disconnectionTimeout = 15 * time.Second
	// maxCheckedShards bounds the cost of a start in a large cluster.
	maxCheckedShards = 32
)

// startReadinessCheck reads from the shards in turn, each until it answers from a group that was drawn at
// random and has verified this node's copy sequence, and then waits for the node's own recovery.
func (n *Node) startReadinessCheck() {
	clock, shardCount := n.endpoint.Clock, n.directory.GetShardCount()+1
	deadline, first, hasAnswer := clock.Now()+readinessTimeout, n.endpoint.Random.IntN(shardCount), false
	nextLogAt := clock.Now() + readinessLogInterval
	var waitForShard func(offset int, done func(error))
	waitForShard = func(offset int, done func(error)) {
		if hasAnswer && clock.Now() >= deadline {
			done(nil)
			return
		}
		shard := wire.ShardID((first + offset) % shardCount)
		n.CheckShard(shard, func(isServing bool) {
			hasAnswer = hasAnswer || isServing
			hasRotated, isVerified := n.directory.GetDescriptor(shard).Group.Epoch > 1, n.verifier.IsVerified(shard)
			if isServing && hasRotated && isVerified {
				done(nil)
				return
			}
			if now := clock.Now(); now >= nextLogAt {
				nextLogAt = now + readinessLogInterval
				n.getReadinessLogger().Info("readiness waits for a shard", "shard", shard, "is_serving", isServing, "has_rotated", hasRotated, "is_verified", isVerified)
			}
			if clock.Now() >= deadline {
				done(nil)
			} else {
				clock.RunAfter(readinessRetryDelay, func() { waitForShard(offset, done) })
			}
		})
	}
	rpc.RunParallel(min(shardCount, maxCheckedShards), 1, waitForShard, func(error) {
		if !hasAnswer {
			n.endpoint.Logger.Warn("no shard answers this node: " +
				cmp.Or(n.describeFormatMismatch(), "its peers are down or unreachable, or their roster no longer has its address or key"))
			n.startReadinessCheck()
		} else {
			n.RefreshCatalog(func(error) {})
			n.waitForRecovery(deadline)
		}
	})
}

func (n *Node) getReadinessLogger() *slog.Logger {
	if mismatch := n.describeFormatMismatch(); mismatch != "" {
		return n.endpoint.Logger.With("format_mismatch", mismatch)
	}
	return n.endpoint.Logger
}

// waitForRecovery reports the node as ready once it counts in all its groups. After deadline it ignores the shards
// that do not answer.
func (n *Node) waitForRecovery(deadline time.Duration) {
	shards := n.store.ListRecoveringShards()
	finishCheck := func(isRecovering bool) {
		if n.isReady = !isRecovering; isRecovering {
			n.endpoint.Clock.RunAfter(readinessRetryDelay, func() { n.waitForRecovery(deadline) })
		}
	}
	if len(shards) == 0 || n.endpoint.Clock.Now() < deadline {
		finishCheck(len(shards) > 0)
		return
	}
	hasAnswer := false
	rpc.RunParallel(len(shards), maxCheckedShards, func(index int, done func(error)) {
		n.CheckShard(shards[index], func(isServing bool) {
			hasAnswer = hasAnswer || isServing
			done(nil)
		})
	}, func(error) { finishCheck(hasAnswer) })
}

// peerContact is sampled by isConnected, so that a message costs no reading of the clock.
type peerContact struct {
	hasNewMessage bool
	observedAt    time.Duration
}

// isConnected reports whether any peer has sent a message recently. Readiness ignores
// rpc.Endpoint.IsImpaired, because the loss of a zone also makes the healthy nodes lose many requests.
func (n *Node) isConnected() bool {
	now := n.endpoint.Clock.Now()
	if n.contact.hasNewMessage {
		n.contact = peerContact{observedAt: now}
	}
	return len(n.directory.Catalog.Roster.Nodes) < 2 || now-n.contact.observedAt < disconnectionTimeout
}
