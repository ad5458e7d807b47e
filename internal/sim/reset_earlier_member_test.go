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

// earlierMemberScript cuts off all members but earlierMember, together with one other node, and lets them rotate.
type earlierMemberScript struct {
	resetScript
	earlierMember wire.NodeID
	laterMembers  []wire.NodeID
	// announcement has the established descriptor of laterMembers.
	announcement message
}

func startEarlierMemberScript(t *testing.T) *earlierMemberScript {
	base, others := startDisjointGroups(t, 1)
	s := &earlierMemberScript{resetScript: base, earlierMember: base.getFollowers()[0]}
	s.laterMembers = append(excludeNodes(s.getMembers(), s.earlierMember), others[0])
	s.saveValue("key", []byte("saved"))
	return s
}

func (s *earlierMemberScript) rotateAndCrashLaterMembers() {
	laterEpoch := s.getEpoch() + 1
	s.separateNodes(s.laterMembers)
	updates := recordMessages(s.fixture, func(_ message, update *wire.DirectoryUpdate) bool {
		return slices.ContainsFunc(update.Descriptors, func(descriptor *wire.Descriptor) bool {
			return descriptor.Group.Shard == dataShard && descriptor.Group.Epoch == laterEpoch && descriptor.IsEstablished
		})
	})
	s.rotate(1)
	s.announcement = s.waitForMessage("the later group is established", updates)
	s.Crash(s.laterMembers...)
	s.Heal()
}

func (s *earlierMemberScript) announceLaterGroup() {
	s.announcement.from, s.announcement.to = s.via, s.earlierMember
	s.deliver(s.announcement)
	s.RunFor(30 * time.Second)
}

func (s *earlierMemberScript) drainNodes(nodes ...wire.NodeID) {
	var update api.CatalogUpdate
	for _, id := range nodes {
		node := s.Genesis.Nodes[id]
		node.IsDraining = true
		update.PutNodes = append(update.PutNodes, node)
	}
	s.updateCatalog(update)
	s.RunFor(10 * time.Second)
}

func (s *earlierMemberScript) removeNodes(nodes []wire.NodeID) {
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: nodes})
	s.RunFor(10 * time.Second)
}

// startRetainedStateScript returns once earlierMember has the only state, and knows the later group and its removal.
func startRetainedStateScript(t *testing.T) *earlierMemberScript {
	s := startEarlierMemberScript(t)
	s.rotateAndCrashLaterMembers()
	s.removeNodes(s.laterMembers)
	s.announceLaterGroup()
	s.require(s.getRetainedGroup() != wire.GroupAddress{}, "node %d has no state", s.earlierMember)
	return s
}

func (s *earlierMemberScript) callEarlierMember(request wire.Value) wire.Value {
	return s.waitForReply(s.startRequestFrom(s.via, s.earlierMember, request))
}

// getRetainedGroup returns the group of the newest state of earlierMember, or the zero address.
func (s *earlierMemberScript) getRetainedGroup() wire.GroupAddress {
	return s.callEarlierMember(&wire.SurvivorRequest{Group: wire.GroupAddress{Shard: dataShard}}).(*wire.SurvivorReply).Source.Group
}

func (s resetScript) requireResetAwaits(expected wire.NodeID) {
	s.t.Helper()
	_, err := s.reset(dataShard)
	silent, isSilent := errors.AsType[*api.SilentSurvivorsError](err)
	s.require(isSilent && slices.Equal(silent.Nodes, []wire.NodeID{expected}), "ResetShard returned %v, expected a refusal that names node %d", err, expected)
}

// restoreAndFindLoss returns an error if the shard has fallen back to the backup, which the restore must then report.
func (s *earlierMemberScript) restoreAndFindLoss(generation wire.Generation) error {
	if s.restoreKeys(generation, "key").KeepsRecords {
		s.requireValue("key", []byte("saved"))
		return nil
	}
	s.requireValue("key", backupValue)
	return fmt.Errorf("the backup replaced a write that node %d had applied", s.earlierMember)
}

func TestResetKeepsTheStateOfAnEarlierMemberThatKnewTheLaterGroup(t *testing.T) {
	s := startEarlierMemberScript(t)
	s.rotateAndCrashLaterMembers()
	s.announceLaterGroup()
	s.removeNodes(s.laterMembers)
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	loss := s.restoreAndFindLoss(generation)
	s.require(loss == nil, "%v", loss)
}

func TestResetKeepsTheStateOfASilentEarlierMember(t *testing.T) {
	s := startRetainedStateScript(t)
	s.Crash(s.earlierMember)
	s.requireResetAwaits(s.earlierMember)
	s.Restart(s.earlierMember)
	s.RunFor(5 * time.Second)
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	loss := s.restoreAndFindLoss(generation)
	s.require(loss == nil, "%v", loss)
}

// The remaining member has a state of the newest group that any running node knows. A silent node has a newer one.
func TestResetKeepsTheStateOfASilentMemberOfAnUnknownGroup(t *testing.T) {
	s := startEarlierMemberScript(t)
	newMember, lost := s.laterMembers[len(s.laterMembers)-1], s.laterMembers[:len(s.laterMembers)-1]
	s.separateNodes(s.laterMembers)
	inside := s.resetScript
	inside.via = newMember
	inside.saveValue("key", []byte("newer"))
	s.rotate(1)
	s.RunFor(time.Second)
	s.Crash(s.laterMembers...)
	s.Heal()
	s.removeNodes(lost)
	s.requireResetAwaits(newMember)
	s.Restart(newMember)
	s.RunFor(5 * time.Second)
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	s.restoreKeys(generation, "key")
	s.requireValue("key", []byte("newer"))
}

func TestWaiverDiscardsAStateOnlyIfItsNodeIsSilent(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("isSilent ", isSilent), func(t *testing.T) {
			s := startRetainedStateScript(t)
			if isSilent {
				s.Crash(s.earlierMember)
			}
			generation, err := s.reset(dataShard, s.earlierMember)
			s.require(err == nil, "ResetShard: %v", err)
			if isSilent {
				s.Restart(s.earlierMember)
			}
			loss := s.restoreAndFindLoss(generation)
			s.require((loss != nil) == isSilent, "the loss is %v", loss)
		})
	}
}

// The later members still run and reach earlierMember, but the operator is removing them as lost.
func TestDrainingMembersReleaseNoRetainedState(t *testing.T) {
	s := startEarlierMemberScript(t)
	s.rotateAndCrashLaterMembers()
	s.drainNodes(s.laterMembers...)
	dropMessages(s.fixture, func(message, *wire.ProbeRequest) bool { return true })
	s.Restart(s.laterMembers...)
	s.announceLaterGroup()
	s.require(s.getRetainedGroup() != wire.GroupAddress{}, "node %d has no state", s.earlierMember)
}

func TestRetainedStateIsDeletedOnceALaterMemberAnswers(t *testing.T) {
	s := startEarlierMemberScript(t)
	s.rotateAndCrashLaterMembers()
	s.announceLaterGroup()
	s.require(s.getRetainedGroup() != wire.GroupAddress{}, "node %d has no state", s.earlierMember)
	s.Restart(s.laterMembers[0])
	s.RunFor(10 * time.Second)
	s.require(s.getRetainedGroup() == wire.GroupAddress{}, "node %d still has the state of %+v", s.earlierMember, s.getRetainedGroup())
}

func TestRetainedStateServesNoClient(t *testing.T) {
	s := startRetainedStateScript(t)
	group, epoch := s.getRetainedGroup(), s.getEpoch()
	s.SetLayoutFrozen(false)
	s.Crash(s.earlierMember)
	s.Restart(s.earlierMember)
	s.RunFor(time.Minute)
	s.require(s.getRetainedGroup() == group && s.getEpoch() == epoch, "the retained group is %+v in epoch %d, expected %+v in epoch %d", s.getRetainedGroup(), s.getEpoch(), group, epoch)
	for _, request := range []wire.Value{&wire.ReadRequest{Group: group, Key: "key", Weight: 1}, &wire.ViewRequest{Group: group}, &wire.StatusRequest{Group: group}} {
		reply := s.callEarlierMember(request)
		_, isRefusal := reply.(*wire.Refusal)
		s.require(isRefusal, "the reply to %T is %+v, expected a refusal", request, reply)
	}
	s.via = s.earlierMember
	result, err := s.read(s.via, "key")
	s.require(errors.Is(err, api.ErrUnavailable), "a read returned %+v and %v", result, err)
	_, err = s.write(s.newWrite("key"))
	s.require(errors.Is(err, api.ErrUnavailable), "a write returned %v", err)
}

func TestRetainedStateIsUsedUnlessTheBackupIsNewerAndIsThenDeleted(t *testing.T) {
	for _, isBackupNewer := range []bool{false, true} {
		t.Run(fmt.Sprint("isBackupNewer ", isBackupNewer), func(t *testing.T) {
			s := startEarlierMemberScript(t)
			if s.backupVersion = s.getStatus().Version; isBackupNewer {
				s.backupVersion++
			}
			s.rotateAndCrashLaterMembers()
			s.removeNodes(s.laterMembers)
			s.announceLaterGroup()
			// A member of the reset group would report the state of that group instead.
			s.drainNodes(s.earlierMember)
			generation, err := s.reset(dataShard)
			s.require(err == nil, "ResetShard: %v", err)
			loss := s.restoreAndFindLoss(generation)
			s.require((loss != nil) == isBackupNewer, "the loss is %v", loss)
			s.require(s.getRetainedGroup() == wire.GroupAddress{}, "node %d still has the state of %+v", s.earlierMember, s.getRetainedGroup())
		})
	}
}

func TestRetainedStateIsDeletedIfTheLaterGroupReturns(t *testing.T) {
	s := startEarlierMemberScript(t)
	s.rotateAndCrashLaterMembers()
	s.drainNodes(append(s.laterMembers, s.earlierMember)...)
	s.announceLaterGroup()
	s.require(s.getRetainedGroup() != wire.GroupAddress{}, "node %d has no state", s.earlierMember)
	s.Restart(s.laterMembers...)
	s.rotate(1)
	s.RunFor(30 * time.Second)
	s.require(s.getRetainedGroup() == wire.GroupAddress{}, "node %d still has the state of %+v", s.earlierMember, s.getRetainedGroup())
	s.requireValue("key", []byte("saved"))
}

// The only remaining member of the later group has an old disk, whose state precedes that of earlierMember.
func TestResetPrefersTheNewestRetainedState(t *testing.T) {
	s := startEarlierMemberScript(t)
	laggingMember := excludeNodes(s.getFollowers(), s.earlierMember)[0]
	image := s.SaveDiskImage(laggingMember)
	s.saveValue("key", []byte("newer"))
	s.rotateAndCrashLaterMembers()
	s.removeNodes(excludeNodes(s.laterMembers, laggingMember))
	s.RestoreDiskImage(laggingMember, image)
	s.Restart(laggingMember)
	s.RunFor(10 * time.Second)
	s.announceLaterGroup()
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	s.restoreKeys(generation, "key")
	s.requireValue("key", []byte("newer"))
}
