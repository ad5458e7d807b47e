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

// runImportPart sends the commands of "shiftkv import --part", and returns the result of reporting inputDigest.
func (s resetScript) runImportPart(number uint16, inputDigest uint64) error {
	command := wire.ImportCommand{Run: wire.ImportRunID{ID: s.newLeadingID(0)}, Parts: wire.ImportParts{Count: 3}, PartNumber: number}
	s.require(s.updateImportRun(command) == nil, "part %d did not open", number)
	command.Parts.InputDigest = inputDigest
	err := s.updateImportRun(command)
	for _, command.Action = range []wire.ImportAction{wire.ImportSuspend, wire.ImportComplete} {
		s.require(s.updateImportRun(command) == nil, "part %d did not close", number)
	}
	return err
}

func TestPartAfterAResetKeepsTheStartOfItsImport(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.require(s.runImportPart(1, 7) == nil, "the first part failed")
	s.loseAndOpenShard()
	s.require(s.runImportPart(1, 8) == nil, "a part of another input was refused")
	for _, number := range []uint16{2, 3} {
		err := s.runImportPart(number, 7)
		s.require(errors.Is(err, api.ErrImportOutdated), "part %d of the earlier import returned %v", number, err)
	}
	for _, number := range []uint16{1, 2, 3} {
		err := s.runImportPart(number, 7)
		s.require(err == nil, "part %d of a new import returned %v", number, err)
	}
}

func TestPartsShareTheirStartAfterAResetRefusesAnAssumedStart(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	newCommand := func(number uint16, inputDigest uint64, earlierInput wire.EarlierInput) wire.ImportCommand {
		return wire.ImportCommand{
			Run: wire.ImportRunID{ID: s.newLeadingID(0)}, Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}, PartNumber: number, EarlierInput: earlierInput,
		}
	}
	s.require(s.updateImportRun(newCommand(1, 0, wire.EarlierInputUnknown)) == nil, "the part without input did not open")
	s.loseAndOpenShard()
	refused := newCommand(1, 7, wire.EarlierInputUnknown)
	err := s.updateImportRun(refused)
	s.require(errors.Is(err, api.ErrAssumedStartOutdated), "part 1 returned %v", err)
	getStart := func(command wire.ImportCommand) wire.Version {
		request := api.ImportRunRequest{Shards: []wire.ShardID{dataShard}, Command: command, TokenHash: s.Genesis.Tokens[0].Hash}
		result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ImportRunResult, error)) {
			operations.UpdateImportRun(request, done)
		})
		s.require(err == nil, "action %d of part %d returned %v", command.Action, command.PartNumber, err)
		return result.StartVersions[dataShard]
	}
	// The command line takes a run that a shard lacks as permanently refused.
	refused.Action = wire.ImportSuspend
	getStart(refused)
	expected := getStart(refused)
	s.require(expected != 0, "the suspension has closed the run")
	for _, number := range []uint16{2, 1} {
		s.saveValue("key", []byte("later"))
		command := newCommand(number, 7, wire.EarlierInputOther)
		start := getStart(command)
		s.require(start == expected, "part %d starts at version %d, expected %d", number, start, expected)
		command.Action = wire.ImportComplete
		getStart(command)
	}
}

func TestResetExpiresTheIDsOfClocksThatAreAhead(t *testing.T) {
	for name, sendRequest := range map[string]func(resetScript, wire.WriteID) error{
		"import": func(s resetScript, id wire.WriteID) error {
			return s.updateImportRun(wire.ImportCommand{Run: wire.ImportRunID{ID: id}})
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
		request := api.WriteRequest{Key: "key", IsDelete: true, IsIDDerived: true, TokenHash: s.Genesis.Tokens[0].Hash}
		request.ID = wire.DeriveWriteID(s.newLeadingID(0), request.Key, request.ComputeFingerprint())
		_, err := s.write(request)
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

func TestCatalogRecordsTheCancellationOfADerivedID(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	id := wire.DeriveWriteID(s.newLeadingID(0), "key", 1)
	result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Resolve(api.ResolveRequest{ID: id, Key: "key", TokenHash: s.Genesis.Tokens[0].Hash}, done)
	})
	s.require(result.Outcome == api.OutcomeFailed, "Resolve returned %+v and %v", result, err)
	s.loseAndOpenShard()
	catalog, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	s.require(err == nil && catalog.Restore.DerivedIDResolvedAt >= id.GetTimestamp(), "the catalog has %+v, with error %v", catalog.Restore, err)
}
