package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestIdenticalWritesDoNotStarveRelocation(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(2, objectSize), f.getNonMembers()[0]
	write := f.NewPut(0, objectSize)
	write.Request.ID = wire.WriteID{}
	writes[0] = f.save(write)
	request := write.Request
	// The key is first in recent, then in both recent and the page, and finally only in the page.
	for _, isFlushed := range []bool{false, false, true} {
		if isFlushed {
			f.flush()
		}
		f.RunFor(5 * time.Second)
		proposals := f.holdProposals(worker)
		relocation := f.startRewrite(worker, relocateAll)
		f.waitForCommand(proposals)
		result, err := resetScript{fixture: f, via: f.getLeader()}.write(request)
		f.require(err == nil && result == write.Result, "the identical write returned %+v and %v", result, err)
		f.releaseMessages(proposals)
		f.requireRewriteResult(relocation, true)
		f.RunFor(deletionTimeout)
		f.require(f.getStatus().RecentCount == 1, "recent has %d records, expected the one with new copies", f.getStatus().RecentCount)
		f.requireValues(writes)
	}
	f.flush()
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
}

func TestIdenticalWriteSucceedsWhileItsPageIsBlocked(t *testing.T) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	write := f.NewPut(0, inlineSize)
	write.Request.ID = wire.WriteID{}
	request := f.save(write).Request
	// A member would read its own copy without a message.
	for f.flush(); len(excludeNodes(f.getMembers(), f.getView().Pages[0].Object.Holders.GetNodes()...)) < len(f.getMembers()); {
		f.rotate(1)
	}
	holders := f.getView().Pages[0].Object.Holders.GetNodes()
	f.Crash(holders...)
	_, err := resetScript{fixture: f, via: f.getLeader()}.write(request)
	f.Restart(holders...)
	f.require(err == nil, "the identical write returned %v", err)
}

// drawDerivedFingerprint returns the fingerprint that via gives a write of another key without an ID.
func (f *fixture) drawDerivedFingerprint(via wire.NodeID) uint64 {
	request, proposals, result := f.NewPut(1, inlineSize).Request, f.holdProposals(via), new(future[api.WriteResult])
	request.ID = wire.WriteID{}
	sim.StartCall(f.Cluster, via, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) }, result.complete)
	fingerprint := f.waitForCommand(proposals).Body.(*wire.Write).Fingerprint
	f.releaseMessages(proposals)
	_, err := result.wait(f)
	f.require(err == nil, "the write without an ID returned %v", err)
	return fingerprint
}

// Two identical requests of one minute draw the same derived ID with a probability of 2^-24.
func TestRequestWhoseDerivedIDIsTakenIsDecidedUnderAnother(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		config := newConfig()
		config.Tuning.LargeGroupSize = config.NodeCount + 1
		f := startFixture(t, config)
		first, via := f.NewPut(0, objectSize), f.getNonMembers()[0]
		otherFingerprint := f.drawDerivedFingerprint(via)
		request, proposals, second := first.Request, f.holdProposals(via), new(future[api.WriteResult])
		request.ID = wire.WriteID{}
		sim.StartCall(f.Cluster, via, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) }, second.complete)
		held, otherNode := f.waitForCommand(proposals).Body.(*wire.Write), f.getNonMembers()[1]
		first.Request.ID = held.ID
		// The first request also needs the fingerprint of a derived ID: the same token, and other random bits.
		editedProposals := dropMessages(f, func(sent message, proposal *wire.ProposeRequest) bool {
			write, isWrite := proposal.Command.Body.(*wire.Write)
			if !isWrite || sent.from != otherNode {
				return false
			}
			write.Fingerprint = otherFingerprint
			f.deliver(sent)
			return true
		})
		current := f.saveVia(otherNode, first)
		f.removeRules(editedProposals)
		if isOverwritten {
			current = f.saveVia(f.getLeader(), f.NewPut(0, objectSize))
		}
		// After a flush, an identical request replaces the copies of its key with its own.
		f.flush()
		f.releaseMessages(proposals)
		if result, err := second.wait(f); isOverwritten {
			f.require(errors.Is(err, api.ErrWriteIDRequired), "the second request returned %+v and %v after another write", result, err)
		} else {
			f.require(err == nil && result == first.Result, "the second request returned %+v and %v, expected %+v", result, err, first.Result)
		}
		f.RunFor(deletionTimeout)
		f.requireValues([]*sim.Write{current})
	}
}

// A proxy has sent two copies of a request without an ID before the upgrade, and the client got the ID of the one without a result.
func TestRequestRepeatedUnderALegacyDerivedIDTakesEffectAtMostOnce(t *testing.T) {
	for _, isCopyFirst := range []bool{true, false} {
		f := startFixture(t, newConfig())
		script, original := resetScript{fixture: f, via: f.getNonMembers()[0]}, f.NewPut(0, objectSize)
		repeated := original.Request
		repeated.ID, original.Request.ID = legacy.DowngradeDerivedID(wire.DeriveWriteID(repeated.ID, repeated.Key, repeated.ComputeFingerprint())), wire.WriteID{}
		expected := api.OutcomeFailed
		if isCopyFirst {
			f.save(original)
			expected = api.OutcomeExpired
		}
		later := f.save(f.NewPut(0, objectSize))
		for range 2 {
			result, err := script.write(repeated)
			f.require(result.Outcome == expected, "isCopyFirst=%t: the repeated request returned %+v and %v, expected %v", isCopyFirst, result, err, expected)
		}
		_, err := script.write(original.Request)
		f.require(errors.Is(err, api.ErrWriteIDRequired), "isCopyFirst=%t: a delayed copy returned %v", isCopyFirst, err)
		f.requireValues([]*sim.Write{later})

		// Any other request may use that ID.
		other := f.NewPut(1, objectSize)
		other.Request.ID = repeated.ID
		f.save(other)
	}
}
