package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// floorStepCount is the number of steps in which the write ID floor crosses one retention period.
	floorStepCount   = 64
	minFloorInterval = 500 * time.Millisecond
	// maxCreationTimeLead is how far the cluster's creation time may be ahead of the members' clocks without a correction.
	maxCreationTimeLead = time.Minute
	// A correction refuses writes without an ID for the retention, so a smaller one would prolong their wait.
	minCorrection = index.DefaultResultRetention
)

// writeIDFloor makes a leader propose the floor below which its shard evicts results and applies no write ID.
type writeIDFloor struct {
	*membership
	machine   *stateMachine
	leader    *leader
	proposals *proposalQueue
	// createdAt is the creation time of the cluster.
	createdAt wire.Timestamp

	// changedAt is when this member last saw the floor change, or received the state.
	changedAt time.Duration
	// repeatAt keeps each tick from proposing a step again while the group commits it, which would add syncs to slow disks.
	repeatAt time.Duration
	// hasProposedCorrection limits correctGenesisFloor to one proposal in a term.
	hasProposedCorrection bool
}

func (f *writeIDFloor) startTerm() { f.hasProposedCorrection, f.repeatAt = false, 0 }

func (f *writeIDFloor) recordChange() { f.changedAt, f.repeatAt = f.endpoint.Clock.Now(), 0 }

func (f *writeIDFloor) getStepInterval() time.Duration {
	return f.config.ResultRetention / floorStepCount
}

// advanceIfDue also catches up between steps, because a group that rotates within one step advances the floor in no other way.
func (f *writeIDFloor) advanceIfDue() {
	now := f.endpoint.Clock.Now()
	if now < f.repeatAt {
		return
	}
	age := now - f.changedAt
	isStepDue := age >= f.getStepInterval()
	if isStepDue || age >= minFloorInterval && f.getCatchUpFloor() > f.machine.state.Metadata.WriteIDTime {
		f.advanceFloor()
	}
}

// advanceFloor proposes to expire the write IDs that are older than the retention period.
//
// The floor follows a wall time that a majority of the members' clocks have reached, so no minority of
// wrong clocks can advance it. It also moves at most 1.25 times as fast as monotonic time, unless many
// recorded write IDs confirm that it lags.
func (f *writeIDFloor) advanceFloor() {
	now := f.endpoint.Clock.Now()
	clocks := f.leader.listMemberClocks()
	if len(clocks) < f.majority {
		return
	}
	current := f.machine.state.Metadata.WriteIDTime
	maxFloor := max(current.Add((now-f.changedAt)*5/4), f.getCatchUpFloor())
	floor := min(clocks[len(clocks)-f.majority].Add(-f.config.ResultRetention), maxFloor)
	update := &wire.WriteIDFloor{WriteIDTime: floor}
	if present := max(clocks[f.majority-1], f.endpoint.GetTimeBounds().Upper); f.needsCorrection(present) {
		update = &wire.WriteIDFloor{WriteIDTime: present, IsCorrection: true}
	} else if floor <= current {
		f.changedAt = now
		return
	}
	f.repeatAt = now + f.getStepInterval()
	f.proposals.queueProposal(&wire.Command{Body: update}, nil)
}

// needsCorrection reports that the floor or many results are far ahead of present, and that a correction would admit the IDs
// of about that time. A wrong backward step looks like the end of a forward one, so the results must have had their retention.
func (f *writeIDFloor) needsCorrection(present wire.Timestamp) bool {
	state := f.machine.state
	if !f.endpoint.HasAdvancedFor(index.DefaultResultRetention) || state.HasGenesisFloor(f.createdAt.Add(-f.config.ResultRetention)) {
		return false
	}
	floor := state.GetCorrectedFloor(present)
	return floor.Add(minCorrection) < state.Metadata.WriteIDTime && floor.Add(-2*wire.MaxWriteIDLead) < present ||
		state.HasFutureResults(present, f.proposals.computeResultLimit())
}

// getCatchUpFloor returns how far the write ID floor may advance at once. A correction of the floor is costly, so it follows a
// forward step of the cluster time that this process has observed only if the shard would otherwise fill.
func (f *writeIDFloor) getCatchUpFloor() wire.Timestamp {
	// A CatchUpTime that is further ahead comes from a wrong clock.
	if bounds, until := f.endpoint.GetTimeBounds(), f.machine.state.Metadata.CatchUpTime; bounds.Lower < until && until <= bounds.Upper.Add(index.DefaultResultRetention) {
		return f.machine.state.Metadata.WriteIDTime
	}
	steadyFloor := f.endpoint.GetSteadyTimestamp().Add(-f.config.ResultRetention)
	return max(f.machine.state.GetCatchUpFloor(), min(f.machine.state.GetClientCatchUpFloor(), steadyFloor))
}

// refusesCommand holds for a write ID below a floor that correctGenesisFloor may still lower. The ID would be reported as
// expired, which is final, and a delayed copy could take effect afterwards.
func (f *writeIDFloor) refusesCommand(command *wire.Command) bool {
	genesisFloor := f.createdAt.Add(-f.config.ResultRetention)
	if !f.machine.hasState() || !f.machine.state.HasGenesisFloor(genesisFloor) || f.endpoint.HasPassed(f.createdAt.Add(-maxCreationTimeLead)) {
		return false
	}
	switch body := command.Body.(type) {
	case *wire.Write:
		return body.ID.GetTimestamp() < genesisFloor ||
			slices.ContainsFunc(command.Merged, func(merged wire.MergedWrite) bool { return merged.Write.ID.GetTimestamp() < genesisFloor })
	case *wire.Cancel:
		return body.ID.GetTimestamp() < genesisFloor
	}
	return false
}

// correctGenesisFloor lowers the first write ID floor if it came from a fast clock. memberTime is one member's wall time.
func (f *writeIDFloor) correctGenesisFloor(memberTime wire.Timestamp) {
	retention := f.config.ResultRetention
	genesisFloor, minCorrectTime := f.createdAt.Add(-retention), f.createdAt.Add(-maxCreationTimeLead)
	if memberTime >= minCorrectTime || f.hasProposedCorrection || !f.machine.state.HasGenesisFloor(genesisFloor) {
		return
	}
	if clocks := f.leader.listMemberClocks(); len(clocks) >= f.majority && clocks[f.majority-1] < minCorrectTime {
		f.hasProposedCorrection = true
		f.proposals.queueProposal(&wire.Command{Body: &wire.GenesisFloorCorrection{WriteIDTime: clocks[f.majority-1].Add(-retention), GenesisTime: genesisFloor}}, nil)
	}
}
