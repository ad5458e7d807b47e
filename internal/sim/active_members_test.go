package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestBriefStallOfMembersIsNotReportedAsDegraded(t *testing.T) {
	f := startFixture(t, newConfig())
	leader, stalled := f.getLeader(), f.getFollowers()[:2]
	f.Pause(stalled...)
	f.Schedule(200*time.Millisecond, func() { f.Resume(stalled...) })
	status := f.sendRequest(leader, &wire.StatusRequest{Group: f.getDescriptor().Group}).(*wire.ShardStatus)
	f.require(4*len(status.ActiveMembers) > 3*len(status.Members), "the active members are %v, expected over three quarters of %v", status.ActiveMembers, status.Members)
}
