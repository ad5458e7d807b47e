package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startSystemShardOutage crashes a majority of the system shard, and no member of the data shard.
func startSystemShardOutage(t *testing.T) resetScript {
	s, others := startDisjointGroups(t, 1)
	s.via = others[0]
	s.Crash(s.GetNode(s.via).GetNodeStatus().Directory[wire.SystemShard].Members[:3]...)
	s.RunFor(5 * time.Second)
	s.saveValue("key", []byte("first"))
	return s
}

func (s resetScript) newLeadingWrite(lead time.Duration) api.WriteRequest {
	return api.WriteRequest{ID: s.newLeadingID(lead), Key: "key", Value: []byte(lead.String()), TokenHash: s.Genesis.Tokens[0].Hash}
}

func TestWriteWithASmallLeadIsSavedWithoutTheSystemShard(t *testing.T) {
	// A reset waits for unrecordedLead if the catalog has no greater lead.
	const unrecordedLead = 2 * time.Second
	s := startSystemShardOutage(t)
	for _, lead := range []time.Duration{2100 * time.Millisecond, 4 * time.Second, 5 * time.Second} {
		request, startTime := s.newLeadingWrite(lead), s.Now()
		earlyMessages := recordMessages(s.fixture, func(_ message, proposal *wire.ProposeRequest) bool {
			write, isWrite := proposal.Command.Body.(*wire.Write)
			return isWrite && write.ID == request.ID && s.Now()-startTime < lead-unrecordedLead
		})
		result, err := s.write(request)
		duration := s.Now() - startTime
		s.require(err == nil && result.Outcome == api.OutcomeSaved, "the write with lead %v returned %+v and %v", lead, result, err)
		s.require(len(earlyMessages.messages) == 0, "the write with lead %v was proposed while its lead exceeded %v", lead, unrecordedLead)
		s.require(duration >= lead-unrecordedLead && duration < api.WriteTimeout, "the write with lead %v took %v", lead, duration)
		s.requireValue("key", request.Value)
	}
}

// The write reaches the node before its first measurement of the cluster time.
func TestNodeWithASlowClockRecordsNoLeadForACorrectID(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	s.via = others[0]
	s.Crash(s.via)
	s.StepClock(s.via, -100*time.Second)
	s.Restart(s.via)
	s.saveValue("key", []byte("saved"))
	catalog, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	s.require(err == nil && catalog.Restore.MaxWriteIDLead == 0, "MaxWriteIDLead is %v with error %v, expected 0", catalog.Restore.MaxWriteIDLead, err)
}

// The writer shares the clock of a node that has just started. With hasConflictingClocks, that node never measures the cluster time.
func TestResetExpiresAnIDThatANodeWithAFastClockAccepted(t *testing.T) {
	for _, lead := range []time.Duration{4 * time.Minute, time.Hour} {
		for _, hasConflictingClocks := range []bool{false, true} {
			t.Run(fmt.Sprintf("lead %v, hasConflictingClocks %t", lead, hasConflictingClocks), func(t *testing.T) {
				s, others := startDisjointGroups(t, 1)
				fastNode := resetScript{fixture: s.fixture, via: others[0]}
				if hasConflictingClocks {
					unreachable := excludeNodes(s.ListNodes(), fastNode.via)[:7]
					dropMessages(s.fixture, func(sent message, _ *wire.ClockRequest) bool {
						return sent.from == fastNode.via && slices.Contains(unreachable, sent.to)
					})
				}
				s.Crash(fastNode.via)
				s.StepClock(fastNode.via, lead)
				s.Restart(fastNode.via)
				request := s.newLeadingWrite(lead)
				result, err := fastNode.write(request)
				if lead > wire.MaxWriteIDLead {
					expectedError := map[bool]error{false: api.ErrWriteIDInFuture, true: api.ErrNoClusterTime}[hasConflictingClocks]
					s.require(result.Outcome == api.OutcomeNotAttempted && errors.Is(err, expectedError), "the write returned %+v and %v, expected %v", result, err, expectedError)
					return
				}
				s.require(err == nil, "the write returned %v", err)
				s.loseAndOpenShard()
				s.saveValue("key", []byte("later"))
				result, err = s.write(request)
				s.require(errors.Is(err, api.ErrWriteIDExpired), "its copy returned %+v and %v after the reset", result, err)
				s.requireValue("key", []byte("later"))
			})
		}
	}
}

func TestWriteWithALargeLeadIsSavedWithoutTheSystemShard(t *testing.T) {
	s := startSystemShardOutage(t)
	_, err := s.write(s.newLeadingWrite(time.Minute))
	var violation error
	if err != nil {
		s.require(errors.Is(err, api.ErrUnavailable), "the write returned %v", err)
		violation = fmt.Errorf("a write to an available shard, with an ID 1 minute ahead, returned: %w", err)
	}
	knownbug.ExpectFailure(t, "bug-fast-writer-needs-system-shard", violation)
}
