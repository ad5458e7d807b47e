package sim_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var resetScheduleCount = flag.Int("reset-schedules", 40, "the number of seeds of TestResetKeepsTheNewestStateInRandomSchedules")

// resetSchedule loses a group that has rotated in a partition. The value of "key" is the index of its last write.
type resetSchedule struct {
	resetScript
	random     *rand.Rand
	writeCount int
}

func (s *resetSchedule) drawNodes(nodes []wire.NodeID, count int) []wire.NodeID {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:min(count, len(nodes))]
}

func (s *resetSchedule) runForRandomDuration(limit time.Duration) {
	s.RunFor(time.Duration(s.random.Int64N(int64(limit))))
}

func (s *resetSchedule) saveNextValue(via wire.NodeID) {
	writer := s.resetScript
	writer.via = via
	s.writeCount++
	writer.saveValue("key", []byte(strconv.Itoa(s.writeCount)))
}

func (s *resetSchedule) restartStoppedNodes(nodes []wire.NodeID) {
	for _, node := range nodes {
		if s.GetNode(node) == nil {
			s.Restart(node)
		}
	}
}

// loseGroup returns the lost nodes, and the index of the last write that another node must still have.
func (s *resetSchedule) loseGroup(others []wire.NodeID) (lost []wire.NodeID, minWriteIndex int) {
	s.saveNextValue(s.via)
	firstMembers := s.getMembers()
	separated := append(s.drawNodes(excludeNodes(firstMembers, s.getLeader()), 2+s.random.IntN(2)), s.getLeader())
	separated = append(separated, s.drawNodes(others, 6-len(separated))...)
	if len(excludeNodes(firstMembers, separated...)) > 0 {
		minWriteIndex = s.writeCount
	}
	s.separateNodes(separated)
	for range s.random.IntN(3) {
		s.rotate(1)
		s.saveNextValue(s.getLeader())
	}
	lastMembers := excludeNodes(s.GetNode(s.getLeader()).GetNodeStatus().Directory[dataShard].Members, excludeNodes(s.ListNodes(), separated...)...)
	lost = s.drawNodes(lastMembers, 3+s.random.IntN(4))
	lost = append(lost, s.drawNodes(excludeNodes(separated, lastMembers...), s.random.IntN(2))...)
	if len(excludeNodes(lastMembers, lost...)) > 0 {
		minWriteIndex = s.writeCount
	}
	s.Crash(lost...)
	s.Crash(s.drawNodes(excludeNodes(separated, lost...), s.random.IntN(4))...)
	s.Crash(s.drawNodes(excludeNodes(slices.Concat(firstMembers, others), separated...), s.random.IntN(2))...)
	s.Heal()
	return lost, minWriteIndex
}

// resetShard starts only the nodes that a refusal names, and all of them if the shard does not count as lost.
// An earlier group may then have a majority, whose recovery needs "node recover-without" before it finds its seal.
func (s *resetSchedule) resetShard(remaining []wire.NodeID) wire.Generation {
	for attempt := 0; ; attempt++ {
		generation, err := s.reset(dataShard)
		if err == nil {
			return generation
		}
		s.require(attempt < 10, "ResetShard: %v", err)
		if silent, isSilent := errors.AsType[*api.SilentSurvivorsError](err); isSilent {
			s.restartStoppedNodes(s.drawNodes(silent.Nodes, 1))
		} else {
			s.restartStoppedNodes(remaining)
			waiver := api.DiagnosisRequest{Shard: dataShard, WaivedNodes: excludeNodes(s.ListNodes(), remaining...), TokenHash: s.Genesis.Tokens[0].Hash}
			_, err = s.DiagnoseShard(s.via, waiver)
			s.require(err == nil, "DiagnoseShard: %v", err)
		}
		s.runForRandomDuration(10 * time.Second)
	}
}

func TestResetKeepsTheNewestStateInRandomSchedules(t *testing.T) {
	for seed := range uint64(*resetScheduleCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			base, others := startDisjointGroups(t, seed)
			s := &resetSchedule{resetScript: base, random: rand.New(rand.NewPCG(seed, 0))}
			lost, minWriteIndex := s.loseGroup(others)
			remaining := excludeNodes(s.ListNodes(), lost...)
			s.runForRandomDuration(20 * time.Second)
			s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
			s.runForRandomDuration(10 * time.Second)
			generation := s.resetShard(remaining)

			// Nodes crash while the new group installs its state, and the command is repeated.
			s.runForRandomDuration(2 * time.Second)
			s.restartStoppedNodes(remaining)
			s.Crash(s.drawNodes(remaining, s.random.IntN(len(remaining)+1))...)
			s.runForRandomDuration(5 * time.Second)
			s.restartStoppedNodes(append(s.drawNodes(lost, s.random.IntN(len(lost)+1)), remaining...))
			s.runForRandomDuration(5 * time.Second)
			if repeated, err := s.reset(dataShard); err == nil {
				generation = repeated
			}
			s.RunFor(20 * time.Second)

			s.restoreKeys(generation, "key")
			result, err := s.read(s.via, "key")
			s.require(err == nil, "Read: %v", err)
			// The backup's value is no number, and counts as index 0.
			writeIndex, _ := strconv.Atoi(string(result.Value))
			s.require(writeIndex >= minWriteIndex, "the key has write %d, expected at least %d", writeIndex, minWriteIndex)
		})
	}
}
