package tstore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var scheduleCount = flag.Uint64("schedules", 60, "the number of seeds of each test of random schedules")

// randomSchedule takes the steps of a script at random, each among a random subset of the members. Messages that a step does not
// deliver stay pending, so they may arrive after elections and restarts.
type randomSchedule struct {
	*scriptedGroup
	random *rand.Rand
	// images holds earlier disks of member 1, the only one that is rolled back.
	images []simenv.Image
	reads  []*scriptedRead
}

// drawNodes returns at least a majority, in a random order.
func (s *randomSchedule) drawNodes() nodeList {
	nodes := s.descriptor.GetNodes()
	s.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:max(1+s.random.IntN(len(nodes)), placement.GetMajority(len(nodes)))]
}

func (s *randomSchedule) drawNode() wire.NodeID { return s.drawNodes()[0] }

func (s *randomSchedule) proposeWrites() {
	for _, id := range s.descriptor.GetNodes() {
		s.proposeWrite(id, nil)
	}
}

func (s *randomSchedule) deliverOneKind() {
	if len(s.pending) > 0 {
		s.exchangeMessages(s.drawNodes(), s.pending[s.random.IntN(len(s.pending))].kind)
	}
}

// readThroughMembers delivers a barrier's messages, but no commit.
func (s *randomSchedule) readThroughMembers() {
	nodes := s.drawNodes()
	s.reads = append(s.reads, s.runRead(nodes))
	if s.random.IntN(2) == 0 {
		s.exchangeMessages(nodes, kindOther)
	}
}

func (s *randomSchedule) restartMember() {
	if id := s.drawNode(); id == 1 && s.random.IntN(2) == 0 {
		s.restartWithImage(id, s.images[s.random.IntN(len(s.images))])
	} else {
		s.restartMembers(id)
	}
	if s.random.IntN(4) > 0 {
		s.recoverMembers()
	}
}

func (s *randomSchedule) recoverMembers() {
	for _, id := range s.descriptor.GetNodes() {
		if s.getGroup(id).recovery.isRecovering {
			s.runRecovery(append(nodeList{id}, excludeNodes(s.descriptor.GetNodes(), id, s.drawNode())...))
		}
	}
}

func (s *randomSchedule) replaceLeader() {
	nodes := s.drawNodes()
	if g := s.getGroup(nodes[0]); !g.recovery.isRecovering {
		s.runElection(g.raft.term+1, nodes)
	}
}

func (s *randomSchedule) listSteps() []func() {
	completeSyncs := func() { s.completeSyncs(s.drawNode()) }
	return []func(){
		s.deliverOneKind, s.deliverOneKind, s.readThroughMembers, s.readThroughMembers, s.readThroughMembers,
		s.proposeWrites, s.restartMember, s.recoverMembers, s.replaceLeader, completeSyncs, completeSyncs,
		func() { s.delaySyncs(s.drawNode()) },
		func() { s.exchangeMessages(s.drawNodes(), appendKinds...) },
		func() { s.exchangeMessages(s.drawNodes(), appendKinds[0]) },
		func() { s.reads = append(s.reads, s.startRead(s.drawNode())) },
		func() { s.images = append(s.images, s.members[1].machine.Disk.SaveImage()) },
		func() { s.advanceClock(simenv.DrawDuration(s.random, 0, 150*time.Millisecond)) },
		func() {
			s.pending = slices.DeleteFunc(s.pending, func(pendingMessage) bool { return s.random.IntN(2) == 0 })
		},
		func() {
			nodes := s.drawNodes()
			s.deliverMessages(func(sent pendingMessage) bool {
				return slices.Contains(nodes, sent.From) && slices.Contains(nodes, sent.To)
			})
		},
	}
}

// startRead checks each read against the applied entries, so a schedule need not make a client see the write first.
func TestReadsSeeEveryAppliedWriteInRandomSchedules(t *testing.T) {
	const stepCount = 400
	servedCount := 0
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			size := 3 + int(seed%3)
			s := &randomSchedule{scriptedGroup: startScriptedGroup(t, size, size), random: simenv.NewRandom(seed, 1)}
			s.images = append(s.images, s.members[1].initialImage)
			s.requireElection(1, s.drawNodes())
			// Each seed repeats some steps, and so makes the others rare.
			steps := s.listSteps()
			for range 4 {
				steps = append(steps, slices.Repeat([]func(){steps[s.random.IntN(len(steps))]}, 4)...)
			}
			for range stepCount {
				steps[s.random.IntN(len(steps))]()
			}
			servedCount += len(slices.DeleteFunc(s.reads, func(read *scriptedRead) bool { return !read.isServed }))
			for _, id := range s.descriptor.GetNodes() {
				s.completeSyncs(id)
			}
			s.pending = slices.DeleteFunc(s.pending, func(sent pendingMessage) bool { return s.members[sent.To] == nil })
			s.requireProgress()
		})
	}
	if t.Logf("%d reads were served", servedCount); servedCount == 0 {
		t.Error("no read was served")
	}
}
