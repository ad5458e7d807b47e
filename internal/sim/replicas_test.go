package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// recoveryTimeout covers a recovery and an election.
const recoveryTimeout = 15 * time.Second

// startSpanningFixture returns a cluster whose groups have every node.
func startSpanningFixture(t *testing.T, nodeCount int) *fixture {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = nodeCount, 0
	return startFixture(t, config)
}

// saveDisks returns a function that restarts nodes from their present disks.
func (f *fixture) saveDisks(nodes ...wire.NodeID) (rollBackDisks func()) {
	var images []sim.DiskImage
	for _, node := range nodes {
		images = append(images, f.SaveDiskImage(node))
	}
	return func() {
		for index, node := range nodes {
			f.RestoreDiskImage(node, images[index])
		}
		f.Restart(nodes...)
	}
}

func (f *fixture) diagnoseShard(via wire.NodeID, request api.DiagnosisRequest) wire.Diagnosis {
	f.t.Helper()
	diagnosis, err := f.DiagnoseShard(via, request)
	f.require(err == nil, "DiagnoseShard: %v", err)
	return diagnosis
}

func (f *fixture) requireAwaitedNodes(via wire.NodeID, expected ...wire.NodeID) {
	f.t.Helper()
	f.RunFor(recoveryTimeout)
	f.requireUnavailable(via, 0)
	awaited := f.diagnoseShard(via, api.DiagnosisRequest{Shard: dataShard}).AwaitedNodes
	f.require(slices.Equal(awaited, expected), "awaited nodes = %v, expected %v", awaited, expected)
}

func (f *fixture) waiveNodes(via wire.NodeID, tokenHash wire.Digest, nodes ...wire.NodeID) {
	for _, shard := range []wire.ShardID{wire.SystemShard, dataShard} {
		f.diagnoseShard(via, api.DiagnosisRequest{Shard: shard, WaivedNodes: nodes, TokenHash: tokenHash})
	}
	f.RunFor(recoveryTimeout)
}

func (f *fixture) requireValueOnAllNodes(write *sim.Write) {
	f.t.Helper()
	f.RunFor(recoveryTimeout)
	for _, node := range f.ListNodes() {
		f.requireValue(node, 0, write)
	}
}

// A bare majority saves a write. Then k of its members lose it, and the others are paused.
func TestRestartedMembersWaitForAnIntactDisk(t *testing.T) {
	for _, test := range []struct {
		nodeCount, groupSize, lostCount int
		isFormat1                       bool
	}{{2, 2, 1, false}, {3, 3, 1, false}, {4, 4, 1, false}, {4, 3, 1, false}, {5, 5, 1, false}, {12, 11, 2, false}, {12, 11, 2, true}} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v isEmpty=%t", test, isEmpty), func(t *testing.T) {
				f := startSpanningFixture(t, test.nodeCount)
				nodes, majority := f.ListNodes(), test.groupSize/2+1
				lost, intact, lagging := nodes[:test.lostCount], nodes[test.lostCount:majority], nodes[majority:]
				f.Crash(nodes[test.groupSize:]...)
				f.rotate(1)
				f.require(len(f.getMembers()) == test.groupSize, "members = %v, expected %d", f.getMembers(), test.groupSize)
				if test.isFormat1 {
					f.eraseRollbackLimits()
				}
				rollBackDisks := f.saveDisks(lost...)
				f.Crash(lagging...)
				write := f.saveVia(0, f.NewPut(0, inlineSize))
				f.Pause(intact...)
				if rollBackDisks(); isEmpty {
					f.restartWithEmptyDisks(lost...)
				}
				f.Restart(lagging...)
				f.requireAwaitedNodes(0, intact...)
				f.Resume(intact...)
				f.requireValueOnAllNodes(write)
			})
		}
	}
}

// eraseRollbackLimits makes the stored descriptors like those of format version 1, which record no k.
func (f *fixture) eraseRollbackLimits() {
	for _, node := range f.ListNodes() {
		image := f.SaveDiskImage(node)
		for _, key := range slices.Concat(image.ListKeys("d"), image.ListKeys("g")) {
			if descriptor, isDescriptor := newDiskValue(key).(*wire.Descriptor); isDescriptor {
				stored, _ := image.Get(key)
				f.require(wire.DecodeDiskRecord(stored, descriptor) == nil, "record %q is not a descriptor", key)
				descriptor.RollbackLimit = 0
				f.GetMachine(node).Disk.ApplyDurably([]env.Mutation{{Key: []byte(key), Value: wire.EncodeDiskRecord(descriptor)}})
			}
		}
	}
}

func (f *fixture) restartWithEmptyDisks(nodes ...wire.NodeID) {
	for _, node := range nodes {
		f.WipeDisk(node)
	}
	f.Restart(nodes...)
}

// The old disk of node 0 has groups of one member. Its cluster file has the later roster.
func TestDiskFromBeforeGrowthWaitsForTheAddedNode(t *testing.T) {
	config := newConfig()
	config.NodeCount = 2
	f := newFixture(t, config)
	roster := f.Genesis.Nodes
	f.GetMachine(0).CrashKeepingWrites(0)
	f.GetMachine(1).CrashKeepingWrites(0)
	f.Genesis.Nodes = roster[:1]
	f.Restart(0)
	f.RunFor(recoveryTimeout)
	rollBackDisks := f.saveDisks(0)
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(api.CatalogUpdate{PutNodes: roster[1:]})
	f.Restart(1)
	f.RunFor(recoveryTimeout)
	f.requireGroupSizes(2)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.Pause(1)
	rollBackDisks()
	f.requireAwaitedNodes(0, 1)
	f.Resume(1)
	f.requireValueOnAllNodes(write)
}

func TestOnlyAnAdministratorEndsTheWaitForANode(t *testing.T) {
	f := startSpanningFixture(t, 3)
	write, adminToken := f.saveVia(0, f.NewPut(0, inlineSize)), f.Genesis.Tokens[0].Hash
	f.Crash(2)
	// Neither an early waiver nor a used one covers the next restart.
	f.waiveNodes(0, adminToken, 2)
	for _, restarted := range [][]wire.NodeID{{1}, {0, 1}} {
		f.Restart(restarted...)
		f.requireAwaitedNodes(0, 2)
		f.waiveNodes(0, wire.Digest{1}, 2)
		f.waiveNodes(0, adminToken, 1)
		f.requireAwaitedNodes(0, 2)
		f.waiveNodes(0, adminToken, 2)
		f.requireValue(0, 0, write)
		write = f.saveVia(1, f.newPutWithoutID(0))
	}
	f.Restart(2)
	f.requireValueOnAllNodes(write)
}

func TestWaiverRecoversFromTheLastIntactDisk(t *testing.T) {
	f := startSpanningFixture(t, 3)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	f.restartWithEmptyDisks(1, 2)
	f.requireAwaitedNodes(0, 1, 2)
	f.waiveNodes(0, f.Genesis.Tokens[0].Hash, 1, 2)
	f.requireValueOnAllNodes(write)
}

// The five old disks are a quorum. The first request of each round to an intact member is lost.
func TestSlowIntactMemberSavesAWritePastTheBound(t *testing.T) {
	f := startSpanningFixture(t, 7)
	rollBackDisks := f.saveDisks(2, 3, 4, 5, 6)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	requestCounts := map[string]int{}
	dropMessages(f, func(sent message, request *wire.RecoveryRequest) bool {
		round := fmt.Sprint(sent.from, sent.to, request.Group, request.Term)
		requestCounts[round]++
		return sent.to < 2 && requestCounts[round]%2 == 1
	})
	campaigns := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.from < 2 })
	rollBackDisks()
	f.RunFor(recoveryTimeout)
	f.removeRules(campaigns)
	f.requireValueOnAllNodes(write)
}

// Four of five disks lose a write that node 0 has applied, and save another one at the same version.
func TestDivergedReplicaConvergesAndIsReported(t *testing.T) {
	for _, lostWriteCount := range []int{1, 3, 20} {
		t.Run(fmt.Sprintf("%d lost writes", lostWriteCount), func(t *testing.T) {
			f := startSpanningFixture(t, 5)
			f.ExceedFaultBound()
			rollBackDisks := f.saveDisks(1, 2, 3, 4)
			for range lostWriteCount {
				f.requireValue(0, 0, f.saveVia(0, f.NewPut(0, inlineSize)))
			}
			f.DiscardHistory()
			f.Isolate(0)
			rollBackDisks()
			f.SetLayoutFrozen(true)
			f.requireAwaitedNodes(1, 0)
			f.waiveNodes(1, f.Genesis.Tokens[0].Hash, 0)
			write := f.saveVia(1, f.newPutWithoutID(0))
			f.Heal()
			f.RunFor(recoveryTimeout)
			f.requireUnavailable(0, 0)
			f.rotate(1)
			f.requireUnavailable(1, 0)
			f.restartAll()
			status := f.getStatus()
			f.require(status.DivergedEpoch != 0 && len(status.ActiveMembers) == 5, "status = %+v, expected a DivergedEpoch and 5 active members", status)

			f.acknowledgeDivergence()
			f.requireValueOnAllNodes(write)
			f.rotate(1)
			f.require(f.getStatus().DivergedEpoch == 0, "status = %+v, expected no DivergedEpoch", f.getStatus())
		})
	}
}

// Every member loses a write, so only a non-voting replica has it.
func TestNonVotingReplicaWithALostWriteGetsASnapshot(t *testing.T) {
	f := startFixture(t, newConfig())
	f.ExceedFaultBound()
	group, rollBackDisks := f.getDescriptor().Group, f.saveDisks(f.getMembers()...)
	f.save(f.NewPut(0, inlineSize))
	lost := f.sendRequest(f.getLeader(), &wire.StateRequest{Group: group}).(*wire.StateReply).Checkpoint
	f.DiscardHistory()
	rollBackDisks()
	f.freezeLayout()
	f.putKeys(3, inlineSize)
	reply, isReply := f.sendRequest(f.getLeader(), &wire.FollowRequest{Group: group, Applied: lost}).(*wire.FollowReply)
	f.require(isReply && reply.NeedsState && len(reply.Entries) == 0, "reply = %+v, expected NeedsState", reply)
	f.require(f.getStatus().DivergedEpoch != 0, "status = %+v, expected a DivergedEpoch", f.getStatus())
}

// Every member of the system shard loses a token that the other nodes have in their catalogs.
func TestCatalogsDiscardALostChange(t *testing.T) {
	f := startFixture(t, newConfig())
	f.ExceedFaultBound()
	rollBackDisks := f.saveDisks(f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)
	lost, saved := wire.Token{Hash: wire.Digest{1}}, wire.Token{Hash: wire.Digest{2}}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{lost}})
	f.RunFor(recoveryTimeout)
	rollBackDisks()
	f.RunFor(recoveryTimeout)
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{saved}})
	f.RunFor(recoveryTimeout)
	f.restartAll()
	for _, node := range f.ListNodes() {
		f.GetNode(node).GetCatalog(false, func(catalog api.Catalog, _ error) {
			hashes := map[wire.Digest]bool{}
			for token := range catalog.Tokens {
				hashes[token.Hash] = true
			}
			f.require(hashes[saved.Hash] && !hashes[lost.Hash], "node %d has the saved token: %t, and the lost one: %t", node, hashes[saved.Hash], hashes[lost.Hash])
		})
	}
	status, err := f.GetShardStatus(0, wire.SystemShard)
	f.require(err == nil && status.DivergedEpoch != 0, "status = %+v and error %v, expected a DivergedEpoch", status, err)
}
