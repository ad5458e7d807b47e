package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRepeatedSmallWriteDoesNotRejectARelocation(t *testing.T) {
	f := startFixture(t, newConfig())
	write, worker := f.NewPut(0, inlineSize), f.getNonMembers()[0]
	write.Request.ID = wire.WriteID{}
	f.save(write)
	f.flush()
	f.RunFor(5 * time.Second)
	proposals, seed := f.holdProposals(worker), f.getView().Pages[0].Object.Seed
	f.startRewrite(worker, relocateAll)
	f.waitForCommand(proposals)
	result, err := resetScript{fixture: f, via: f.getLeader()}.write(write.Request)
	f.require(err == nil && result == write.Result, "the identical write returned %+v and %v", result, err)
	f.releaseMessages(proposals)
	f.RunFor(5 * time.Second)
	f.require(f.getView().Pages[0].Object.Seed != seed, "the relocation has not replaced the page")
	f.require(len(f.getView().Records) == 1, "recent has %d records, expected that of the repeated write", len(f.getView().Records))
}
