package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (s resetScript) updateImportRun(command wire.ImportCommand) error {
	request := api.ImportRunRequest{Shards: []wire.ShardID{dataShard}, Command: command, TokenHash: s.Genesis.Tokens[0].Hash}
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ImportRunResult, error)) {
		operations.UpdateImportRun(request, done)
	})
	return err
}

// newLeadingID returns the ID of a client whose clock is ahead by lead.
func (s resetScript) newLeadingID(lead time.Duration) wire.WriteID {
	id := s.newWrite("").ID
	return id.WithTimestamp(id.GetTimestamp().Add(lead))
}

// loseAndOpenShard resets the only data shard after the loss of all of its members.
func (s resetScript) loseAndOpenShard() {
	members := s.getMembers()
	s.Crash(members...)
	generation := s.removeNodesAndReset(members)
	s.waitForFence()
	s.raiseFloors(&wire.RestoreEnd{RestoredGeneration: generation, WriteIDTime: s.newLeadingID(0).GetTimestamp()})
}

func TestPartAfterAResetIsRefused(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	runPart := func(id wire.WriteID) error {
		request := api.ImportRequest{ID: s.newLeadingID(0), Run: id, Entries: []api.ImportEntry{{Key: "key", Value: []byte("imported")}}, TokenHash: s.Genesis.Tokens[0].Hash}
		_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
		return err
	}
	earlierID := s.newLeadingID(0)
	s.require(s.updateImportRun(wire.ImportCommand{ID: earlierID}) == nil && runPart(earlierID) == nil, "the first part failed")
	s.loseAndOpenShard()
	s.saveValue("key", []byte("later"))
	for _, action := range []wire.ImportAction{wire.ImportResume, wire.ImportRenew, wire.ImportFinish} {
		err := s.updateImportRun(wire.ImportCommand{Action: action, ID: earlierID})
		s.require(errors.Is(err, api.ErrImportUnknown), "action %d of the earlier import returned %v", action, err)
	}
	err := runPart(earlierID)
	s.require(errors.Is(err, api.ErrImportUnknown), "a part of the earlier import returned %v", err)
	s.requireValue("key", []byte("later"))
	newID := s.newLeadingID(0)
	s.require(s.updateImportRun(wire.ImportCommand{ID: newID}) == nil && runPart(newID) == nil, "a part of a new import failed")
	s.requireValue("key", []byte("imported"))
}

func TestResetExpiresTheIDsOfClocksThatAreAhead(t *testing.T) {
	for name, sendRequest := range map[string]func(resetScript, wire.WriteID) error{
		"import": func(s resetScript, id wire.WriteID) error {
			return s.updateImportRun(wire.ImportCommand{ID: id})
		},
		"write": func(s resetScript, id wire.WriteID) error {
			_, err := s.write(api.WriteRequest{ID: id, Key: "key", IsDelete: true, TokenHash: s.Genesis.Tokens[0].Hash})
			return err
		},
		"resolve": func(s resetScript, id wire.WriteID) error {
			result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.WriteResult, error)) {
				operations.Resolve(api.ResolveRequest{ID: id, Key: "key", TokenHash: s.Genesis.Tokens[0].Hash}, done)
			})
			if result.Outcome == api.OutcomeExpired {
				return api.ErrWriteIDExpired
			}
			return err
		},
	} {
		for _, lead := range []time.Duration{time.Minute, wire.MaxWriteIDLead - time.Second} {
			t.Run(fmt.Sprint(name, " ", lead), func(t *testing.T) {
				s, _ := startDisjointGroups(t, 1)
				id := s.newLeadingID(lead)
				err := sendRequest(s, id)
				s.require(err == nil, "the request returned %v", err)
				s.loseAndOpenShard()
				err = sendRequest(s, id)
				s.require(errors.Is(err, api.ErrWriteIDExpired), "its copy returned %v after the reset", err)
				err = sendRequest(s, s.newLeadingID(0))
				s.require(err == nil, "a new request returned %v", err)
			})
		}
	}
}

func TestCopyOfAWriteWithoutIDHasNoEffectAfterARestore(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	sendCopy := func() error {
		_, err := s.sendWithoutID(s.via)
		return err
	}
	s.require(sendCopy() == nil, "the first copy failed")
	s.RunFor(2 * time.Minute)
	generation := s.getStatus().Version.GetGeneration() + 1
	s.raiseFloors(&wire.RestoreStart{Version: s.Genesis.GetGenerationStart(generation), RestoringGeneration: generation, WriteIDTime: s.newLeadingID(0).GetTimestamp()})
	s.finishRestore(generation)
	s.saveValue("key", []byte("later"))
	err := sendCopy()
	s.require(errors.Is(err, api.ErrWriteIDRequired), "the second copy returned %v", err)
	s.requireValue("key", []byte("later"))
}
