package coordinator

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// admissionCheckDuration is how long after a shard was full or closed a write asks it before it stores a value.
	admissionCheckDuration = time.Minute
	// maxUnsettledValues bounds the values that a node watches. The watermark collects any others.
	maxUnsettledValues = 4096
	// maxRunningReleases bounds the concurrent requests for those values.
	maxRunningReleases = 8
	// The delay between the requests for one value doubles within these limits.
	minReleaseDelay = 2 * time.Second
	maxReleaseDelay = time.Minute
	// releaseTimeout exceeds the time until any write ID expires in a running shard.
	releaseTimeout = 2 * time.Hour
)

// valueTracker keeps the values of writes without a result from filling the disks.
type valueTracker struct {
	// checkAdmissionUntil is indexed by shard.
	checkAdmissionUntil          []time.Duration
	unsettledCount, runningCount int
}

// putValue stores the value of w, unless the shard is known to reject the write.
func (w *write) putValue(done func(*wire.Reference, error)) {
	c := w.coordinator
	w.checkAdmission(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		operation := w.operation
		operation.IsFeedValue = true
		c.objects.Put(operation, c.selectValueName(w.request), w.request.Value, func(reference *wire.Reference, copySequences []wire.CopySequence, err error) {
			if err == nil {
				w.storedValues, w.copySequences = append(w.storedValues, reference), copySequences
			}
			done(reference, err)
		})
	})
}

func isShardRefusal(err error) bool {
	return errors.Is(err, api.ErrShardFull) || errors.Is(err, api.ErrRestoring)
}

func (w *write) checkAdmission(done func(error)) {
	c, shard := w.coordinator, w.operation.Shard
	if c.endpoint.Clock.Now() >= c.values.checkAdmissionUntil[shard] {
		done(nil)
		return
	}
	c.groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassWrite, Deadline: w.operation.Deadline,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.AdmissionRequest{Group: group, Write: w.command, Token: wire.GetTokenTag(w.request.TokenHash)}
		},
		Done: func(reply wire.Value) {
			if result, isResult := reply.(*wire.Result); !isResult {
				done(api.ErrUnavailable)
			} else if _, err := getWriteResult(*result); isShardRefusal(err) {
				done(err)
			} else {
				done(nil)
			}
		},
	})
}

// releaseValues takes the result of w. The leader has collected the last value if the write ID was settled.
func (w *write) releaseValues(result api.WriteResult, err error) {
	c, shard := w.coordinator, w.operation.Shard
	if isShardRefusal(err) {
		c.values.checkAdmissionUntil[shard] = c.getDeadline(admissionCheckDuration)
	}
	for _, value := range w.storedValues {
		switch {
		case !w.hasProposed:
			c.objects.DeleteLater(shard, value)
		case value == w.command.Record.Value && result.Outcome != api.OutcomeUnknown:
		case c.values.unsettledCount < maxUnsettledValues:
			c.values.unsettledCount++
			unsettled := &unsettledValue{
				coordinator: c, shard: shard, request: wire.ReleaseValueRequest{ID: w.command.ID, IDScope: w.command.IDScope, Key: w.request.Key, Value: *value},
				delay: minReleaseDelay, deadline: c.getDeadline(releaseTimeout),
			}
			unsettled.scheduleRelease()
		}
	}
}

// unsettledValue is the value of a proposal that may still commit, until its write ID has a result or expires.
type unsettledValue struct {
	coordinator     *Coordinator
	shard           wire.ShardID
	request         wire.ReleaseValueRequest
	delay, deadline time.Duration
}

func (u *unsettledValue) scheduleRelease() {
	endpoint := u.coordinator.endpoint
	endpoint.Clock.RunAfter(u.delay+endpoint.DrawDuration(u.delay), u.requestRelease)
}

func (u *unsettledValue) requestRelease() {
	c := u.coordinator
	if c.values.runningCount >= maxRunningReleases {
		u.scheduleRelease()
		return
	}
	c.values.runningCount++
	c.groups.CallMember(groupclient.MemberCall{
		Shard: u.shard, Class: wire.ClassMaintenance, Deadline: c.getDeadline(ReadTimeout),
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			request := u.request
			request.Group = group
			return &request
		},
		Done: func(reply wire.Value) {
			c.values.runningCount--
			if _, isReleased := reply.(*wire.Acknowledgement); isReleased || c.endpoint.Clock.Now() >= u.deadline {
				c.values.unsettledCount--
				return
			}
			u.delay = min(2*u.delay, maxReleaseDelay)
			u.scheduleRelease()
		},
	})
}
