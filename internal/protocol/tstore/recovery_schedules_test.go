package tstore

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// rollbackSchedule concentrates the random steps around the rollback of a disk. Independent steps almost never
// forget a vote while its election is undecided, and then start a second election in the same term.
type rollbackSchedule struct {
	randomSchedule
	// rollbackNodes are the k members whose disks may be old.
	rollbackNodes nodeList
}

func (s *rollbackSchedule) shuffleNodes(nodes nodeList) nodeList {
	s.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes
}

// runOptionalSteps runs no step in most calls.
func (s *rollbackSchedule) runOptionalSteps() {
	for steps := append(s.listSteps(), s.proposeSeals); s.random.IntN(3) == 0; {
		steps[s.random.IntN(len(steps))]()
	}
}

// proposeSeals has every leader seal the group. The successor's only member never runs.
func (s *rollbackSchedule) proposeSeals() {
	for _, id := range s.descriptor.GetNodes() {
		s.runOnMember(id, func(g *group) {
			if g.raft.isLeader() && g.rotation.hasCommittedInTerm() && !g.rotation.isSealing && !g.isRetired {
				g.rotation.plan.Members = []wire.Member{{}}
				g.rotation.proposeSeal()
			}
		})
	}
}

// runRollback has a member forget its vote or its acknowledgement. The other supporters of that candidate are a majority
// less one, and some of them answer only after the recovery. The remaining members then try to elect a rival.
func (s *rollbackSchedule) runRollback() {
	victim := s.rollbackNodes[s.random.IntN(len(s.rollbackNodes))]
	nodes := s.shuffleNodes(excludeNodes(s.descriptor.GetNodes(), victim))
	supporterCount := placement.GetMajority(len(s.members)) - 1
	candidate, supporters, rivals := nodes[0], nodes[:supporterCount:supporterCount], append(nodes[supporterCount:], victim)
	image, term := s.members[victim].machine.Disk.SaveImage(), s.getGroup(candidate).raft.term+1+s.random.Uint64N(6)
	s.campaignUntilTerm(term, nodes)
	kinds := voteKinds
	if s.random.IntN(2) == 0 {
		s.exchangeMessages(nodes, voteKinds...)
		s.exchangeMessages(s.drawNodes(), appendKinds...)
		[]func(){s.proposeWrites, s.proposeSeals}[s.random.IntN(2)]()
		kinds = appendKinds
	}
	lateCount := 1 + s.random.IntN(supporterCount-1)
	s.exchangeMessages(append(nodeList{victim}, supporters[:supporterCount-lateCount]...), kinds...)
	s.runOptionalSteps()
	s.restartWithImage(victim, image)
	responders := append(nodeList{victim}, excludeNodes(nodes, candidate)...)
	steps := []func(){
		func() { s.runQuery(responders) },
		func() { s.exchangeMessages(responders, raiseKinds...) },
	}
	for _, step := range slices.Insert(steps, s.random.IntN(len(steps)+1), func() { s.exchangeMessages(supporters, kinds...) }) {
		step()
		s.runOptionalSteps()
	}
	s.runElection(max(term, s.getGroup(victim).raft.term+s.random.Uint64N(2)), rivals)
	s.reads = append(s.reads, s.runRead(rivals))
	s.exchangeMessages(rivals, append([]pb.MessageType{kindOther}, appendKinds...)...)
}

func TestRollbacksForgetNoVoteWriteOrSealInRandomSchedules(t *testing.T) {
	const rollbackCount = 3
	sealedCount := 0
	sizes := []int{4, 5, 6, 7, 13}
	for seed := range *scheduleCount * uint64(len(sizes)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			size := sizes[seed%uint64(len(sizes))]
			s := &rollbackSchedule{randomSchedule: randomSchedule{scriptedGroup: startScriptedGroup(t, size, size), random: simenv.NewRandom(seed, 1)}}
			s.images, s.rollbackNodes = []simenv.Image{s.members[1].initialImage}, s.descriptor.GetNodes()[:placement.GetRollbackLimit(size)]
			for range rollbackCount {
				s.runRollback()
				for _, id := range s.descriptor.GetNodes() {
					s.completeSyncs(id)
				}
				if s.isSealed() {
					sealedCount++
					return
				}
				s.recoverMembers()
			}
		})
	}
	if t.Logf("%d groups were sealed", sealedCount); sealedCount == 0 {
		t.Error("no group was sealed")
	}
}
