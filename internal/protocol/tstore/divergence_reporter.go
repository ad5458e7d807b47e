package tstore

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// pendingReportDiskPrefix starts the disk keys of the divergences that their shards have not committed yet.
	pendingReportDiskPrefix = "pending-divergence/"
	divergenceCommitTimeout = 5 * time.Second
	// acknowledgementTimeout covers a generation switch.
	acknowledgementTimeout = 15 * time.Second
	// divergenceReportInterval separates one node's attempts to record a divergence.
	divergenceReportInterval    = time.Second
	acknowledgementPollInterval = 2 * time.Second
)

// divergenceReporter commits the divergences that this node has found in their shards.
//
// A report is on the disk until it has committed, so a restart loses none. While it is pending, this node already
// treats the shard as closed.
type divergenceReporter struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	client    *groupclient.Client
	// onDivergence is Observer.OnDivergence.
	onDivergence func(wire.ShardID)

	// pendingEpochs holds the divergences that client is committing.
	pendingEpochs map[wire.ShardID]wire.Epoch
	// waiters holds the calls of runAfterAcknowledgement that are between two polls.
	waiters []*acknowledgementWaiter
}

type acknowledgementWaiter struct {
	shard    wire.ShardID
	callback func()
	timer    env.Timer
}

// reportDivergence commits the current epoch as the DivergedEpoch of shard, and retries until that succeeds.
func (r *divergenceReporter) reportDivergence(shard wire.ShardID) {
	if r.onDivergence != nil {
		r.onDivergence(shard)
	}
	_, isPending := r.pendingEpochs[shard]
	if r.pendingEpochs[shard] = r.directory.GetDescriptor(shard).Group.Epoch; !isPending {
		r.endpoint.Logger.Debug("replicas of a shard differ, so acknowledged writes may be lost", "shard", shard)
		record := wire.EncodeDiskRecord(&wire.GroupAddress{Shard: shard})
		r.endpoint.Disk.Write([]env.Mutation{{Key: getPendingReportKey(shard), Value: record}}, func() {})
		r.endpoint.Clock.RunAfter(0, func() { r.proposeDivergence(shard) })
	}
}

func getPendingReportKey(shard wire.ShardID) []byte {
	return binary.BigEndian.AppendUint16([]byte(pendingReportDiskPrefix), uint16(shard))
}

// resumePendingReports repeats the reports of an earlier process.
func (r *divergenceReporter) resumePendingReports() error {
	var shards []wire.ShardID
	err := r.endpoint.Disk.Scan([]byte(pendingReportDiskPrefix), func(_, value []byte) error {
		var address wire.GroupAddress
		err := wire.DecodeDiskRecord(value, &address)
		if err == nil && r.directory.HasShard(address.Shard) {
			shards = append(shards, address.Shard)
		}
		return err
	})
	for _, shard := range shards {
		r.reportDivergence(shard)
	}
	return err
}

func (r *divergenceReporter) proposeDivergence(shard wire.ShardID) {
	epoch := r.pendingEpochs[shard]
	r.commitUpdate(shard, &wire.DivergenceReport{Epoch: epoch}, divergenceCommitTimeout, func(err error) {
		r.endpoint.Clock.RunAfter(divergenceReportInterval, func() {
			if err == nil && r.pendingEpochs[shard] == epoch {
				delete(r.pendingEpochs, shard)
				r.endpoint.Disk.Write([]env.Mutation{{Kind: env.MutationDelete, Key: getPendingReportKey(shard)}}, func() {})
			} else {
				r.proposeDivergence(shard)
			}
		})
	})
}

func (r *divergenceReporter) commitUpdate(shard wire.ShardID, update wire.MetadataUpdate, timeout time.Duration, done func(error)) {
	deadline := r.endpoint.Clock.Now() + timeout
	r.client.Propose(shard, wire.ClassMaintenance, wire.Command{Body: update}, deadline, func(_ wire.Result, err error) { done(err) })
}

// getUnacknowledgedEpoch returns the epoch of the newest divergence that no administrator has acknowledged, or zero.
func (r *divergenceReporter) getUnacknowledgedEpoch(state *index.State) wire.Epoch {
	if epoch := max(state.Metadata.DivergedEpoch, r.pendingEpochs[state.Shard]); epoch > state.Metadata.AcknowledgedEpoch {
		return epoch
	}
	return 0
}

// runAfterAcknowledgement runs callback once shard answers that it has no unacknowledged divergence.
func (r *divergenceReporter) runAfterAcknowledgement(shard wire.ShardID, callback func()) {
	waiter := &acknowledgementWaiter{shard: shard, callback: callback}
	waiter.timer = r.endpoint.Clock.RunAfter(acknowledgementPollInterval, func() { r.checkAcknowledgement(waiter) })
	r.waiters = append(r.waiters, waiter)
}

// wakeWaiters follows a generation switch of shard. A restart would report the same divergence again until the waiters have deleted their logs.
func (r *divergenceReporter) wakeWaiters(shard wire.ShardID) {
	for _, waiter := range slices.Clone(r.waiters) {
		if waiter.shard == shard {
			waiter.timer.Stop()
			r.checkAcknowledgement(waiter)
		}
	}
}

func (r *divergenceReporter) checkAcknowledgement(waiter *acknowledgementWaiter) {
	r.waiters = slices.DeleteFunc(r.waiters, func(other *acknowledgementWaiter) bool { return other == waiter })
	shard, afterVersion := waiter.shard, wire.Version(math.MaxUint64)
	if shard == wire.SystemShard {
		afterVersion = r.directory.Catalog.Version
	}
	r.client.GetView(shard, "", afterVersion, r.endpoint.Clock.Now()+divergenceCommitTimeout, func(view *wire.View, err error) {
		if err == nil && !view.IsDiverged && r.pendingEpochs[shard] == 0 {
			waiter.callback()
		} else {
			r.runAfterAcknowledgement(shard, waiter.callback)
		}
	})
}

// AcknowledgeDivergence stops shard from reporting the divergences up to epoch, and continues it in a new generation.
func (s *Store) AcknowledgeDivergence(shard wire.ShardID, epoch wire.Epoch, done func(error)) {
	s.divergences.commitUpdate(shard, &wire.DivergenceAcknowledgement{Epoch: epoch}, acknowledgementTimeout, done)
}

// IsClosedByDivergence reports that state may lack acknowledged writes, so it must answer no client. The system shard
// stays open, because it authorizes the acknowledgement.
func (s *Store) IsClosedByDivergence(state *index.State) bool {
	return state != nil && state.Shard != wire.SystemShard && s.divergences.getUnacknowledgedEpoch(state) != 0
}
