package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A group rotates early once one member in unhealthyDivisor is missing or has restarted. An attacker can make
	// members go missing, so that waits for minAgeWhenMissing.
	unhealthyDivisor  = 6
	minAgeWhenMissing = 10 * time.Second
	// minAgeWhenProbed is below the time in which a probing attacker finds a majority of a group that spans sites.
	minAgeWhenProbed = 5 * time.Second
	// These bound rotationSchedule.epochShare.
	minEpochShare, maxEpochShare = 0.75, 1.25
)

// rotationSchedule tells a leader when its group must rotate.
type rotationSchedule struct {
	*membership
	machine    *stateMachine
	recovery   *recovery
	leader     *leader
	zones      *zoneLayout
	zoneProber *zoneProber

	// epochShare is this group's lifetime as a share of the epoch duration. It staggers rotations.
	epochShare float64
	// hasRestarted, which is indexed by member, and hasOtherDisk collect the wire.RecoveringNotices of all terms.
	hasRestarted []bool
	hasOtherDisk bool
	losses       lossReports
}

func (s *rotationSchedule) startTerm() {
	s.epochShare = minEpochShare + s.endpoint.Random.Float64()*(maxEpochShare-minEpochShare)
}

func (s *rotationSchedule) recordRestart(member int, hasOtherDisk bool) {
	s.hasRestarted[member], s.hasOtherDisk = true, s.hasOtherDisk || hasOtherDisk
}

func (s *rotationSchedule) recordLosses(witness int, lossyMembers []uint8) {
	s.losses[witness] = lossyMembers
}

// getSuccessorProbedEpochCount returns the wire.Descriptor.ProbedEpochCount of this group's successor.
func (s *rotationSchedule) getSuccessorProbedEpochCount() uint8 {
	if s.losses.isProbed(s.hasRestarted) {
		return probedEpochCount
	}
	return max(s.descriptor.ProbedEpochCount, 1) - 1
}

// hasOutlivedEpoch reports that the group is older than any leader's epochShare allows.
func (s *rotationSchedule) hasOutlivedEpoch() bool {
	return float64(s.getAge()) > maxEpochShare*float64(s.directory.Catalog.Settings.EpochDuration)
}

func (s *rotationSchedule) isDue() bool {
	restartedCount, missingCount := s.countUnhealthyMembers()
	switch {
	// A group tolerates k old disks over its whole life, and only a successor starts that count again.
	case s.recovery.hasRestarted, s.hasOtherDisk, restartedCount*unhealthyDivisor >= len(s.nodes):
		return true
	// The successor installs only the state that the seal names, which ends the divergence.
	case s.machine.state.Metadata.DivergedEpoch == s.address.Epoch:
		return true
	// No restarted member can recover without the zone, so every crash until the rotation costs a vote.
	case s.zones.hasLostZone():
		return true
	case s.getAge() >= minAgeWhenProbed && s.descriptor.AllowsNearMembers() && s.losses.isProbed(s.hasRestarted):
		return true
	case s.getAge() < minAgeWhenMissing:
	case (restartedCount+missingCount)*unhealthyDivisor >= len(s.nodes), s.zoneProber.canEndIsolation(), s.needsLaterVoters():
		return true
	}
	return s.isScheduled()
}

// canRebalance reports that a successor may be more even than this group. A group that was drawn without one of two zones
// refuses writes until then.
func (s *rotationSchedule) canRebalance() bool {
	return s.zoneProber.hasCandidate() && s.zones.getShortfall() > 0
}

// isScheduled reports that the epoch has ended, or that an administrator has requested a rotation.
func (s *rotationSchedule) isScheduled() bool {
	settings, age := s.directory.Catalog.Settings, s.getAge()
	return s.getSuccessorOrder() != s.descriptor.Order || age >= time.Duration(float64(settings.EpochDuration)*s.epochShare)
}

func (s *rotationSchedule) getSuccessorOrder() wire.DrawOrder {
	return s.directory.GetSuccessorOrder(s.descriptor, s.address.Epoch+1)
}

// countUnhealthyMembers counts a restarted member after its recovery too, because its disk may be one of the k old ones.
func (s *rotationSchedule) countUnhealthyMembers() (restartedCount, missingCount int) {
	for member := range s.leader.members {
		if s.hasRestarted[member] {
			restartedCount++
		} else if s.leader.isMissing(member) {
			missingCount++
		}
	}
	return restartedCount, missingCount
}

// needsLaterVoters reports that this group could not be reset after the loss of its members, because too few nodes have been
// voters since it was drawn, and that a successor would have more.
func (s *rotationSchedule) needsLaterVoters() bool {
	catalog, minVoterCount := s.directory.Catalog, 2*(len(s.nodes)+getRollbackLimit(s.directory.Catalog.Roster))+1
	// CompareRoster reads the whole roster. One that has doubled requests a rotation itself.
	if s.address.Shard == wire.SystemShard || catalog.RosterVersion <= s.descriptor.CatalogVersion || len(catalog.Roster.Order) > 2*minVoterCount {
		return false
	}
	retained, _ := catalog.CompareRoster(s.descriptor.CatalogVersion)
	return len(retained) < min(minVoterCount, len(catalog.ListVoters()))
}
