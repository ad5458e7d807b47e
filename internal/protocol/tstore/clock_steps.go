package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A monotonic clock may gain one part in clockDriftDivisor on the cluster time without counting as a step.
	clockDriftDivisor = 1000
	// maxClockLead keeps sums of steps within the range of time.Duration.
	maxClockLead = 100 * 365 * 24 * time.Hour
)

// clockSteps compares successive measurements of the cluster time. After a backward step, earlier placements
// would look newer than they are.
type clockSteps struct {
	// origin is the result of the last measurement that showed no small step, at the monotonic time measuredAt.
	// Until this process has measured, it is that of a peer, or zero.
	origin     wire.Timestamp
	measuredAt time.Duration
	// lead is Settings.ClockLead as of the last measurement, plus the steps that the catalog lacked.
	lead time.Duration
}

func (s *Store) detectClockStep(origin wire.Timestamp) (hasStepped bool) {
	steps, now := &s.clockSteps, s.endpoint.Clock.Now()
	step, maxDrift := steps.origin.ToTime().Sub(origin.ToTime()), (now-steps.measuredAt)/clockDriftDivisor
	if !s.endpoint.HasClusterTime() {
		_, hasStepped = s.GetUncommittedClockLead() // The peer may have stopped before its commit.
	}
	if steps.origin != 0 && step > wire.MaxClockSkew+maxDrift {
		steps.lead = min(steps.lead+min(step, maxClockLead), maxClockLead)
		s.endpoint.Logger.Debug("the cluster time has stepped backward, so earlier placements count as older by that step", "step", step)
		hasStepped = true
	} else if steps.origin != 0 && step > maxDrift {
		origin, now = steps.origin, steps.measuredAt // Small steps add up.
	}
	// Another node may have committed the same step, so the two leads are not added.
	*steps = clockSteps{origin: origin, measuredAt: now, lead: max(steps.lead, s.directory.Catalog.Settings.ClockLead)}
	return hasStepped
}

func (s *Store) getClockBaseline() wire.ClockBaseline {
	steps, now := s.clockSteps, s.endpoint.Clock.Now()
	if steps.origin == 0 {
		return wire.ClockBaseline{}
	}
	return wire.ClockBaseline{Time: steps.origin.Add(now), Age: now - steps.measuredAt, Lead: steps.lead}
}

// inheritClockBaseline lets the first measurement of this process detect a step during a rolling restart. It keeps
// the baseline that shows the largest step. The delay of a reply can only reduce that step.
func (s *Store) inheritClockBaseline(baseline wire.ClockBaseline) {
	getUnsteppedTime := func(b wire.ClockBaseline) wire.Timestamp { return b.Time.Add(b.Lead - b.Age/clockDriftDivisor) }
	if !s.endpoint.HasClusterTime() && getUnsteppedTime(baseline) > getUnsteppedTime(s.getClockBaseline()) {
		now := s.endpoint.Clock.Now()
		s.clockSteps = clockSteps{origin: baseline.Time.Add(-now), measuredAt: now - baseline.Age, lead: baseline.Lead}
	}
}

// GetUncommittedClockLead returns the value for Settings.ClockLead, if the catalog lacks a step that this node has measured.
func (s *Store) GetUncommittedClockLead() (_ time.Duration, exists bool) {
	return s.clockSteps.lead, s.clockSteps.lead > s.directory.Catalog.Settings.ClockLead+wire.MaxClockSkew
}

// getOutageEpoch returns wire.ShardStatus.OutageEpoch.
func (g *group) getOutageEpoch() wire.Epoch {
	if g.recovery.isUnverified() {
		return g.address.Epoch
	}
	record, _ := g.descriptor.FindRecoveryBefore(g.address.Epoch)
	return record.Epoch
}
