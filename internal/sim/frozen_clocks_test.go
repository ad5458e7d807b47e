package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// To the frozen nodes, a current write ID has a lead that only the system shard could record.
func TestOldGroupWithFrozenClocksSavesNoWriteWithACurrentID(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	members, frozenAt, earlier := s.getMembers(), s.Now(), s.newWrite("earlier")
	s.Pause(members...)
	s.separateNodes(members)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	current := s.newWrite("current")
	for _, node := range members {
		s.GetMachine(node).RewindClocks(s.Now() - frozenAt)
	}
	s.Resume(members...)
	isSaved := func(request api.WriteRequest) bool {
		result, _ := callNode(s.fixture, members[0], func(operations api.Operations, done func(api.WriteResult, error)) {
			operations.Write(request, done)
		})
		return result.Outcome == api.OutcomeSaved
	}
	s.require(isSaved(earlier), "the old group saves no write at all, so this run tests nothing")
	s.require(!isSaved(current), "the old group has saved a write with a current ID")
}
