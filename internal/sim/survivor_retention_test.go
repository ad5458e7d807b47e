package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestResetKeepsThePageOfASurvivorThatMissedItsRewrite(t *testing.T) {
	config := newConfig()
	config.Tuning.SkipsValueRetention, config.Tuning.CopyCount, config.Tuning.DeletionDelay = false, 8, 5*time.Second
	s, _ := startDisjointGroupsWithConfig(t, 1, config)
	s.restoreKeys(s.closeShard(), "paged")
	members, survivor := s.getMembers(), s.getFollowers()[0]
	stopped := s.stopReplication(survivor)
	s.restoreKeys(s.closeShard(), "other")
	s.RunFor(30 * time.Second)
	s.Crash(excludeNodes(members, survivor)...)
	s.removeRules(stopped)
	s.SetLayoutFrozen(false)
	s.RunFor(10 * time.Minute)
	generation := s.removeNodesAndReset(excludeNodes(members, survivor))
	s.RunFor(5 * time.Minute)
	salvage := s.restoreKeys(generation)
	s.require(salvage.KeepsRecords && len(salvage.LostRanges) == 0, "the restore reported %+v", salvage)
	s.requireValue("paged", backupValue)
}

func TestResetWithoutSurvivorsKeepsFlushedWrites(t *testing.T) {
	config := newConfig()
	config.Tuning.SkipsValueRetention, config.Tuning.CopyCount = false, 8
	s, _ := startDisjointGroupsWithConfig(t, 1, config)
	s.restoreKeys(s.closeShard(), "paged")
	members := s.getMembers()
	s.require(s.haveAllObjectsHoldersOutside(members), "only the members have the page")
	s.Crash(members...)
	s.restoreKeys(s.removeNodesAndReset(members))
	result, violation := s.read(s.via, "paged")
	if s.require(violation == nil, "read: %v", violation); result.Version == 0 {
		violation = errors.New("a key is absent, although running nodes have its page")
	}
	knownbug.ExpectFailure(t, "bug-reset-loses-flushed-writes", violation)
}
