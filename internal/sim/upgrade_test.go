//go:build nextformat

package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const oldFormat, newFormat = sim.PreviousFormat, wire.FormatVersion

// newUpgradeConfig returns nodes with the old program, which flush and compact after a few writes.
func newUpgradeConfig() sim.Config {
	config := newConfig()
	config.Tuning.RecentBudget, config.Tuning.PageSize, config.Tuning.CompactionBytes = 128, 512, 512
	config.Programs = slices.Repeat([]wire.Format{oldFormat}, config.NodeCount)
	return config
}

// installProgram restarts one node at a time. It then lets the groups rotate, and freezes the layout.
func (f *fixture) installProgram(format wire.Format, nodes ...wire.NodeID) {
	f.t.Helper()
	for _, node := range nodes {
		f.SetProgram(format, node)
		f.Restart(node)
		f.waitUntil("readiness", func() bool { return f.GetNode(node).GetNodeStatus().IsReady })
	}
	f.rotate(1)
}

// startUpgradedFixture returns a cluster that is not finalized, in which only oldNodes have the old program.
func startUpgradedFixture(t *testing.T, config sim.Config, oldNodes ...wire.NodeID) *fixture {
	for node := range config.Programs {
		if !slices.Contains(oldNodes, wire.NodeID(node)) {
			config.Programs[node] = newFormat
		}
	}
	return startFixture(t, config)
}

func (f *fixture) finalize(via wire.NodeID) {
	f.t.Helper()
	var commit future[wire.Version]
	f.StartFinalization(via, newFormat, commit.complete)
	_, err := commit.wait(f)
	f.require(err == nil, "the finalization through node %d: %v", via, err)
}

func (f *fixture) requireFormat(expected wire.Format) {
	f.t.Helper()
	for _, shard := range []wire.ShardID{wire.SystemShard, dataShard} {
		status, err := f.GetShardStatus(f.getLeader(), shard)
		f.require(err == nil && status.Format == expected, "shard %d has format %d and error %v, expected format %d", shard, status.Format, err, expected)
	}
}

// requireAdoption lets every shard rotate, and then freezes the layout.
func (f *fixture) requireAdoption() {
	f.t.Helper()
	f.SetLayoutFrozen(false)
	f.RunFor(8 * time.Second)
	f.freezeLayout()
	f.requireFormat(newFormat)
}

func (f *fixture) requireNeedsNewFormat(node wire.NodeID) {
	f.t.Helper()
	_, err := f.Get(node, 0)
	mismatch, isMismatch := errors.AsType[*wire.FormatError](err)
	f.require(isMismatch && mismatch.Active == newFormat && !f.GetNode(node).GetNodeStatus().IsReady, "a read through node %d returned %v, expected a FormatError", node, err)
}

// countPages counts the live pages by their formats, and requires a copy on each of their holders.
func (f *fixture) countPages() map[wire.Format]int {
	f.t.Helper()
	counts, request := map[wire.Format]int{}, &wire.ViewRequest{Group: f.getDescriptor().Group}
	for hasMore := true; hasMore; hasMore = request.Key != "" {
		view := f.sendRequest(f.getLeader(), request).(*wire.View)
		for _, row := range view.Pages {
			for index, holder := range row.Object.Holders.GetNodes() {
				image := f.SaveDiskImage(holder)
				keys := slices.DeleteFunc(image.ListKeys(sim.ObjectKeyPrefix), func(key string) bool { return !strings.HasSuffix(key, string(row.Object.Seed[:])) })
				f.require(len(keys) == 1, "node %d has %d copies of the page at %q", holder, len(keys), row.Start)
				if data, _ := image.Get(keys[0]); index == 0 {
					counts[wire.Format(data[0])]++
				}
			}
		}
		request.Key = view.End
	}
	return counts
}

// overwriteKeys saves a value under each key below keyCount, through each of nodes in turn.
func (f *fixture) overwriteKeys(keyCount history.KeyIndex, nodes []wire.NodeID) (writes []*sim.Write) {
	f.t.Helper()
	for key := range keyCount {
		writes = append(writes, f.saveVia(nodes[int(key)%len(nodes)], f.NewPut(key, []int{inlineSize, objectSize}[key%2])))
	}
	return writes
}

func TestUpgrade_FinalizationChangesMessagesCommandsSnapshotsAndPages(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig())
	f.overwriteKeys(20, f.ListNodes())
	f.finalize(0)
	f.RunFor(5 * time.Second)
	// The nodes have the format, and the frozen shard does not.
	writes := f.overwriteKeys(20, f.ListNodes())
	f.requireFormat(oldFormat)
	f.require(f.getStatus().NextFormatStatus == wire.NextFormatStatus{}, "status = %+v, expected no statistics before the seal", f.getStatus())
	f.require(f.countPages()[newFormat] > 0, "the pages have the formats %v, expected some of format %d", f.countPages(), newFormat)

	f.requireAdoption()
	startedAt := wire.NewTimestamp(f.GetWallTime())
	copy(writes, f.overwriteKeys(10, f.ListNodes()))
	expected := f.getStatus().NextFormatStatus
	f.require(expected.WriteCount == 10 && expected.LastWriteAt > startedAt, "statistics = %+v, expected 10 writes after %d", expected, startedAt)
	f.restartAll()
	f.require(f.getStatus().NextFormatStatus == expected, "status = %+v after a power loss, expected %+v", f.getStatus(), expected)
	f.requireValues(writes)
}

func TestUpgrade_FinalizationMakesGroupsRotateBeforeTheirEpochEnds(t *testing.T) {
	config := newUpgradeConfig()
	config.Settings.EpochDuration = time.Hour
	f := startUpgradedFixture(t, config)
	f.finalize(0)
	f.requireAdoption()
	epoch := f.getEpoch()
	f.SetLayoutFrozen(false)
	f.RunFor(time.Minute)
	f.require(f.getEpoch() == epoch, "the epoch is %d, expected no rotation after %d", f.getEpoch(), epoch)
}

// Consul's issue 2889: a new leader logged entries that its old followers could not decode.
func TestUpgrade_NewLeaderAppendsOnlyWhatOldFollowersDecode(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig(), 5, 6, 7, 8, 9)
	isOld := func(node wire.NodeID) bool { return node >= 5 }
	for isOld(f.getLeader()) || !slices.ContainsFunc(f.getFollowers(), isOld) {
		f.rotate(1)
	}
	appends := recordMessages(f, func(_ message, body *wire.RaftMessage) bool { return len(body.Entries) > 0 })
	f.requireValues(f.overwriteKeys(20, f.ListNodes()))
	f.require(len(appends.messages) > 0, "the leader appended nothing")
	for _, sent := range appends.messages {
		for _, entry := range sent.Body.(*wire.RaftMessage).Entries {
			f.require(sent.Format == oldFormat && entry.Command[0] <= oldFormat, "a message of format %d has the command %x", sent.Format, entry.Command)
		}
	}
}

func TestUpgrade_LeaderRefusesACommandOfALaterFormatThanItsGroup(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig())
	f.finalize(0)
	proposals := f.holdProposals(f.getNonMembers()[0])
	f.startAttempt(f.getNonMembers()[0], f.NewPut(0, inlineSize))
	command := f.waitForCommand(proposals)
	command.Body.(*wire.Write).ProposedAt = 1
	propose := func() wire.Value {
		request := &wire.ProposeRequest{Group: f.getDescriptor().Group, Command: command}
		f.lastRequestID++
		requestID := f.lastRequestID
		f.deliver(message{wire.Envelope{Format: newFormat, RequestID: requestID, Body: request}, f.getNonMembers()[0], f.getLeader()})
		return f.waitForReply(dropMessages(f, func(sent message, _ wire.Value) bool { return sent.RequestID == requestID }))
	}
	// A final result would fail a write that has only reached an outdated group.
	f.require(isRefusal(propose(), wire.RefusalUnavailable), "a group of format %d did not refuse the command", oldFormat)
	f.requireAdoption()
	_, isResult := propose().(*wire.Result)
	f.require(isResult, "a group of format %d refused the command", newFormat)
}

// Consul's issue 11430, and etcd's 11362: the old program failed on the snapshots and the entries of the new one.
func TestUpgrade_EveryNodeGoesBackWithItsDataBeforeTheFinalization(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig())
	writes := f.overwriteKeys(30, f.ListNodes())
	f.rotate(1)
	f.updateCatalog(api.CatalogUpdate{Settings: &f.Genesis.Settings})
	copy(writes, f.overwriteKeys(15, f.ListNodes()))
	f.require(f.countPages()[oldFormat] > 0, "no page was written")
	f.SetProgram(oldFormat, f.ListNodes()...)
	f.restartAll()
	f.requireFormat(oldFormat)
	f.requireValues(writes)
}

// Kafka's KIP-1155: the finalization cannot be undone, so the old program must refuse the disk, and leave it intact.
func TestUpgrade_OldProgramRefusesAFinalizedDisk(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig())
	f.finalize(0)
	f.requireAdoption()
	writes := f.overwriteKeys(20, f.ListNodes())
	f.Crash(f.ListNodes()...)
	f.SetProgram(oldFormat, f.ListNodes()...)
	for _, node := range f.ListNodes() {
		err := f.Start(node)
		_, isMismatch := errors.AsType[*wire.FormatError](err)
		f.require(isMismatch, "the old program of node %d returned %v, expected a FormatError", node, err)
	}
	f.SetProgram(newFormat, f.ListNodes()...)
	f.restartAll()
	f.requireValues(writes)
}

// CockroachDB's pull request 162303: one unavailable node blocked the finalization.
func TestUpgrade_BlockedOldMemberDelaysNothingAndAnswersNothingOnItsReturn(t *testing.T) {
	const blocked = 9
	config := newUpgradeConfig()
	config.Tuning.ReadWeight = 200
	f := startUpgradedFixture(t, config, blocked)
	for f.getLeader() != blocked {
		f.rotate(1)
	}
	others := excludeNodes(f.ListNodes(), blocked)
	f.requireValue(blocked, 0, f.overwriteKeys(10, others)[0])
	f.Isolate(blocked)
	f.finalize(0)
	f.requireAdoption()
	writes := f.overwriteKeys(10, others)
	f.requireUnavailable(blocked, 0)

	f.Heal()
	f.RunFor(3 * time.Second)
	f.requireNeedsNewFormat(blocked)
	nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && nodes[blocked].Report == nil && nodes[blocked].FormatMismatch != nil, "got %+v and error %v, expected a mismatch", nodes[blocked], err)
	oldMessages := recordMessages(f, func(sent message, _ wire.Value) bool { return sent.from == blocked })
	f.rotate(3)
	f.require(len(oldMessages.messages) == 0, "the old node sent %d messages", len(oldMessages.messages))
	f.removeRules(oldMessages)
	f.require(!slices.Contains(f.getMembers(), blocked), "the group %v has the old node", f.getMembers())
	for range 20 {
		for _, node := range others {
			f.requireValue(node, 0, writes[0])
		}
	}
	f.installProgram(newFormat, blocked)
	f.requireValue(blocked, 0, writes[0])
}

// CockroachDB's issue 24670: an old program started while the finalization was in progress. Here it does so at each step
// of the commit, with the disk that it had, or with the empty one of a node that joins.
func TestUpgrade_OldProgramThatStartsDuringTheFinalizationServesNothingAfterIt(t *testing.T) {
	outcomes := map[string]int{}
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay = 2*delay + time.Millisecond {
		for _, isDiskEmpty := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, isDiskEmpty), func(t *testing.T) {
				f := startUpgradedFixture(t, newUpgradeConfig())
				writes, node := f.overwriteKeys(5, f.ListNodes()), f.GetShardProgress(wire.SystemShard).Leader
				via := excludeNodes(f.ListNodes(), node)[0]
				f.StartFinalization(via, newFormat, ignoreResult)
				f.RunFor(delay)
				if f.Crash(node); isDiskEmpty {
					f.WipeDisk(node)
				}
				f.SetProgram(oldFormat, node)
				_, isRefused := errors.AsType[*wire.FormatError](f.Start(node))
				outcomes[fmt.Sprint("is refused: ", isRefused)]++
				f.RunFor(recoveryTimeout)
				if f.GetNode(via).GetNodeStatus().Formats.Active == oldFormat {
					f.finalize(via)
				}
				if f.requireAdoption(); !isRefused {
					f.requireNeedsNewFormat(node)
				}
				f.installProgram(newFormat, node)
				f.requireValue(node, 0, writes[0])
			})
		}
	}
	if len(outcomes) < 2 {
		t.Errorf("the starts had only the outcomes %v", outcomes)
	}
}

// CockroachDB's pull request 98094: a missing gate lowered the replica count.
func TestUpgrade_GroupsAndCopiesKeepTheirSizesThroughAnUpgrade(t *testing.T) {
	config := newUpgradeConfig()
	f := startFixture(t, config)
	requireSizes := func(step string) {
		f.overwriteKeys(20, f.ListNodes())
		f.RunFor(5 * time.Second)
		status := f.getStatus()
		hasSizes := len(status.ActiveMembers) == config.Tuning.GroupSize && status.Copies.MinCopyCount >= config.Tuning.CopyCount && status.PageCount > 1
		f.require(hasSizes, "%s: status = %+v, expected %d members and %d copies", step, status, config.Tuning.GroupSize, config.Tuning.CopyCount)
	}
	f.installProgram(newFormat, f.ListNodes()[:5]...)
	requireSizes("with both programs")
	f.installProgram(newFormat, f.ListNodes()[5:]...)
	f.finalize(0)
	requireSizes("before the seal")
	f.requireAdoption()
	requireSizes("after the seal")
}

func TestUpgrade_EmptyDiskRefillsPagesOfBothFormats(t *testing.T) {
	f := startUpgradedFixture(t, newUpgradeConfig())
	f.overwriteKeys(60, f.ListNodes())
	f.finalize(0)
	f.requireAdoption()
	f.overwriteKeys(5, f.ListNodes())
	f.RunFor(5 * time.Second)
	for _, node := range f.ListNodes() {
		f.restartWithEmptyDisks(node)
		f.RunFor(time.Minute)
	}
	f.freezeLayout()
	counts := f.countPages()
	f.require(counts[oldFormat] > 0 && counts[newFormat] > 0, "the pages have the formats %v, expected both", counts)
}

// In etcd's issue 20793, an old member's wrong state outlived an upgrade. Here one has lost writes that the others lack.
func TestUpgrade_DivergenceIsFoundBetweenPrograms(t *testing.T) {
	for _, isWitnessOld := range []bool{false, true} {
		config := newUpgradeConfig()
		config.NodeCount, config.Tuning.GroupSize, config.Programs = 5, 0, config.Programs[:5]
		oldNodes := map[bool][]wire.NodeID{true: {0}, false: {1, 2, 3, 4}}[isWitnessOld]
		f := startUpgradedFixture(t, config, oldNodes...)
		f.ExceedFaultBound()
		rollBackDisks := f.saveDisks(1, 2, 3, 4)
		f.requireValue(0, 0, f.saveVia(0, f.NewPut(0, inlineSize)))
		f.DiscardHistory()
		f.Isolate(0)
		rollBackDisks()
		f.SetLayoutFrozen(true)
		f.requireAwaitedNodes(1, 0)
		f.waiveNodes(1, f.Genesis.Tokens[0].Hash, 0)
		write := f.saveVia(1, f.newPutWithoutID(0))
		f.Heal()
		f.RunFor(recoveryTimeout)
		f.rotate(1)
		f.require(f.getStatus().DivergedEpoch != 0, "status = %+v, expected a DivergedEpoch", f.getStatus())
		f.acknowledgeDivergence()
		f.installProgram(newFormat, oldNodes...)
		f.finalize(1)
		f.requireAdoption()
		f.requireValueOnAllNodes(write)
	}
}

func TestUpgrade_ResetAdoptsTheActiveFormat(t *testing.T) {
	for _, keepsState := range []bool{false, true} {
		config := newUpgradeConfig()
		config.NodeCount, config.Programs = 16, slices.Repeat([]wire.Format{newFormat}, 16)
		f := startFixture(t, config)
		var lost []wire.NodeID
		for len(lost) < 3 {
			f.rotate(1)
			lost = excludeNodes(excludeNodes(f.getMembers(), 0, 1), f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)
		}
		s := resetScript{fixture: f, survivors: excludeNodes(f.ListNodes(), lost[:3]...)}
		_, err := s.write(s.newWrite("kept"))
		f.require(err == nil, "write: %v", err)
		if !keepsState {
			s.backupVersion = f.getStatus().Version + 1
		}
		f.Crash(lost[:3]...)
		f.finalize(s.via)
		_, err = runCall(f, s.via, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{DeleteNodes: lost[:3]}, done)
		})
		f.require(err == nil, "the removal: %v", err)
		f.RunFor(5 * time.Second)
		generation, err := s.reset(dataShard)
		f.require(err == nil, "ResetShard: %v", err)
		f.RunFor(time.Minute)
		s.finishRestore(generation)
		_, err = s.write(s.newWrite("later"))
		status := f.getStatus()
		f.require(err == nil && status.Format == newFormat && status.WriteCount == 1, "got %+v and error %v, expected one write in format %d", status, err, newFormat)
		result, err := s.read(s.via, "kept")
		f.require(err == nil && (result.Version != 0) == keepsState, "with keepsState = %t, the read returned %+v and %v", keepsState, result, err)
	}
}
