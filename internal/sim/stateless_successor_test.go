package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A group is lost after it has announced its successor, which has not fetched the seal.
func TestSuccessorIsResetOnlyIfItCannotGetItsState(t *testing.T) {
	for _, hasSealedSurvivor := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSealedSurvivor=", hasSealedSurvivor), func(t *testing.T) {
			s, _ := startDisjointGroups(t, 1)
			leader, previous, epoch := s.getLeader(), s.getMembers(), s.getEpoch()
			s.GetMachine(leader).Submit(func() { s.GetNode(leader).SetLayoutFrozen(false) })
			for _, node := range previous {
				s.GetMachine(node).Disk.IsOverloaded = true
			}
			isSealed := func() bool { return s.GetNode(leader).GetNodeStatus().Directory[dataShard].Epoch > epoch }
			dropped := dropMessages(s.fixture, func(sent message, body wire.Value) bool {
				_, isAnnouncement := body.(*wire.DirectoryUpdate)
				return !isAnnouncement && slices.Contains(previous, sent.from) && isSealed()
			})
			s.waitUntil("the seal", isSealed)
			s.RunFor(time.Second)
			s.removeRules(dropped)
			lost := previous
			if hasSealedSurvivor {
				lost = excludeNodes(previous, leader)
				dropMessages(s.fixture, func(sent message, body wire.Value) bool {
					_, isSurvivorReply := body.(*wire.SurvivorReply)
					return sent.from == leader && !isSurvivorReply
				})
			}
			s.Crash(lost...)
			s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
			generation, err := s.reset(dataShard)
			if hasSealedSurvivor {
				s.require(errors.Is(err, api.ErrMembersRemain), "ResetShard returned %v, expected ErrMembersRemain", err)
				return
			}
			s.require(err == nil, "ResetShard: %v", err)
			s.openShardAndWrite(generation, "new")
		})
	}
}
