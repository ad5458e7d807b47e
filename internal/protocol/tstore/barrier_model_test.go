package tstore

import (
	"bytes"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The model enumerates every state of an abstract Raft group, and passes each to the production answerBarrier and barrierTally.
// Elections and recoveries are atomic. Acknowledgements and replies may arrive at any later time, or never.

var hasLargeModels = flag.Bool("large-models", false, "run TestBarrierModel with bounds that take minutes")

const maxModelSize, maxModelTermCount = 5, 3

type modelBounds struct {
	size, termCount, entriesPerTerm, restartCount int
	// isReadAtomic takes all replies from one state.
	isReadAtomic bool
}

// modelPosition has the term in its high four bits, and counts from wire.InitialPosition. By log matching, it also identifies a log.
type modelPosition = uint8

func getModelTerm(position modelPosition) uint8  { return position >> 4 }
func getModelIndex(position modelPosition) uint8 { return position & 15 }

func convertPosition(position modelPosition) wire.Position {
	return wire.Position{Term: wire.InitialPosition.Term + uint64(getModelTerm(position)), Index: wire.InitialPosition.Index + uint64(getModelIndex(position))}
}

func convertToModelPosition(position wire.Position) modelPosition {
	position = position.GetNewer(wire.InitialPosition)
	return uint8(position.Term-wire.InitialPosition.Term)<<4 | uint8(position.Index-wire.InitialPosition.Index)
}

// modelProcess is the input of answerBarrier. ledTerms is a bit set.
type modelProcess struct {
	last, acknowledged, inferred, floor, applied modelPosition
	ledTerms                                     uint8
}

type modelMember struct {
	modelProcess
	term uint8
	// sentAcknowledgements, by term, and sentInference are the newest values that any process of this member has sent.
	sentAcknowledgements [maxModelTermCount + 1]modelPosition
	sentInference        modelPosition
	// replyID is zero until the member has answered the read.
	replyID uint8
}

func (m *modelMember) encode() []byte {
	return append([]byte{m.last, m.acknowledged, m.inferred, m.floor, m.applied, m.ledTerms, m.term, m.sentInference, m.replyID}, m.sentAcknowledgements[:]...)
}

type modelState struct {
	members [maxModelSize]modelMember
	// electedLogs holds the log with which each term's leader was elected.
	electedLogs             [maxModelTermCount + 1]modelPosition
	termCount, restartCount uint8
	hasOldDisk              bool
	// applied is the newest entry that any member has applied.
	applied modelPosition
	// A read has started at a member that lacks an applied entry, and has the state at readerApplied.
	hasStaleReader bool
	readerApplied  modelPosition
}

// findEntry returns the entry of log at entryIndex, which must not exceed the log's.
func (s *modelState) findEntry(log modelPosition, entryIndex uint8) modelPosition {
	for log != 0 && entryIndex <= getModelIndex(s.electedLogs[getModelTerm(log)]) {
		log = s.electedLogs[getModelTerm(log)]
	}
	return log&^15 | entryIndex
}

func (s *modelState) containsEntry(log, entry modelPosition) bool {
	return getModelIndex(entry) <= getModelIndex(log) && s.findEntry(log, getModelIndex(entry)) == entry
}

type replyInput struct {
	process                 modelProcess
	electedLogs             [maxModelTermCount + 1]modelPosition
	readerApplied, inferred modelPosition
}

type barrierModel struct {
	modelBounds
	t *testing.T
	// template provides the parts of a readQueue that the model does not replace.
	template *group
	replies  map[replyInput]*wire.BarrierReply
	// distinctReplies is indexed by replyID.
	distinctReplies []*wire.BarrierReply
	replyIDs        map[*wire.BarrierReply]uint8
	visited         map[modelState]struct{}
	frontier        []modelState
	// passedEntryCount counts the reads that were released although every majority had an unapplied entry.
	passedEntryCount int
}

func (m *barrierModel) getReply(s *modelState, member int, readerApplied, inferred modelPosition) *wire.BarrierReply {
	process := s.members[member].modelProcess
	input := replyInput{process, s.electedLogs, readerApplied, inferred}
	if reply := m.replies[input]; reply != nil {
		return reply
	}
	g, base := m.template, &index.State{}
	base.Applied = wire.InitialPosition
	log := newLog(g.endpoint, g.log.syncLatency, g.descriptor)
	log.resetStorage(base)
	for entryIndex := range getModelIndex(process.last) {
		log.appendStorage([]*pb.Entry{encodeEntry(wire.Entry{Position: convertPosition(s.findEntry(process.last, entryIndex+1))})})
	}
	log.acknowledged = convertPosition(process.acknowledged)
	queue := readQueue{
		membership: g.membership, requestRate: g.reads.requestRate, log: log, inferred: convertPosition(process.inferred),
		recovery: &recovery{floor: convertPosition(process.floor)}, leader: &leader{},
		machine: &stateMachine{membership: g.membership, state: base, checkpoints: []wire.Checkpoint{{Position: convertPosition(process.applied)}}},
	}
	for term := range uint8(maxModelTermCount + 1) {
		if process.ledTerms>>term&1 == 1 {
			queue.leader.terms = append(queue.leader.terms, convertPosition(term<<4).Term)
		}
	}
	m.replies[input] = queue.answerBarrier(&wire.BarrierRequest{Applied: wire.Checkpoint{Position: convertPosition(readerApplied)}, Inferred: convertPosition(inferred)})
	return m.replies[input]
}

// getReplyID returns one ID for all replies that release the same readers.
func (m *barrierModel) getReplyID(reply *wire.BarrierReply) uint8 {
	if m.replyIDs[reply] == 0 {
		id := slices.IndexFunc(m.distinctReplies, func(other *wire.BarrierReply) bool {
			return other != nil && other.Last == reply.Last && other.Inferred == reply.Inferred && other.Applied == reply.Applied &&
				slices.Equal(other.Terms, reply.Terms) && slices.Equal(other.LedTerms, reply.LedTerms)
		})
		if id < 0 {
			id, m.distinctReplies = len(m.distinctReplies), append(m.distinctReplies, reply)
		}
		if m.replyIDs[reply] = uint8(id); id != int(uint8(id)) {
			m.t.Fatalf("reply ID %d exceeds a byte", id)
		}
	}
	return m.replyIDs[reply]
}

// addState treats the states that differ only in the order of their members as one.
func (m *barrierModel) addState(s modelState) {
	slices.SortFunc(s.members[:m.size], func(first, second modelMember) int { return bytes.Compare(first.encode(), second.encode()) })
	if _, isVisited := m.visited[s]; !isVisited {
		m.visited[s], m.frontier = struct{}{}, append(m.frontier, s)
	}
}

// listQuorums returns the bit sets of memberCount members that include member.
func (m *barrierModel) listQuorums(member, memberCount int) (quorums []uint) {
	for quorum := range uint(1) << m.size {
		if bits.OnesCount(quorum) == memberCount && quorum>>member&1 == 1 {
			quorums = append(quorums, quorum)
		}
	}
	return quorums
}

// raiseTerms ends all elected terms at the members of quorum, and returns the newest of their logs and of their floors.
func (m *barrierModel) raiseTerms(s *modelState, quorum uint) (last, floor modelPosition) {
	for member := range m.size {
		if voter := &s.members[member]; quorum>>member&1 == 1 {
			voter.term, last, floor = s.termCount+1, max(last, voter.last), max(floor, voter.floor)
		}
	}
	return last, floor
}

func (m *barrierModel) addElections(s modelState, candidate int) {
	for _, quorum := range m.listQuorums(candidate, m.template.majority) {
		next := s
		if newest, floor := m.raiseTerms(&next, quorum); s.members[candidate].last >= max(newest, floor) {
			next.termCount++
			next.electedLogs[next.termCount] = newest
			next.members[candidate].ledTerms |= 1 << next.termCount
			m.addState(next)
		}
	}
}

// addRestarts keeps the disk of member, or replaces it with any older one.
func (m *barrierModel) addRestarts(s modelState, member int) {
	for keptCount := range getModelIndex(s.members[member].last) + 1 {
		for _, quorum := range m.listQuorums(member, m.template.quorums.Recovery) {
			next, last := s, s.findEntry(s.members[member].last, keptCount)
			isOld := last != s.members[member].last
			if isOld && s.hasOldDisk {
				continue
			}
			next.restartCount, next.hasOldDisk, next.members[member].modelProcess = s.restartCount+1, s.hasOldDisk || isOld, modelProcess{last: last}
			next.members[member].floor, _ = m.raiseTerms(&next, quorum)
			m.addState(next)
		}
	}
}

// addAppends syncs each prefix of the log of term's leader at member, which may be that leader.
func (m *barrierModel) addAppends(s modelState, member int, term uint8) {
	lastIndex := getModelIndex(s.electedLogs[term]) + uint8(m.entriesPerTerm)
	for entryIndex := range lastIndex {
		next, entry := s, s.findEntry(term<<4|lastIndex, entryIndex+1)
		follower := &next.members[member]
		if follower.term = term; !s.containsEntry(follower.last, entry) {
			if follower.last = entry; getModelTerm(entry) == term {
				follower.acknowledged, follower.sentAcknowledgements[term] = entry, entry
			}
		}
		m.addState(next)
	}
}

func (m *barrierModel) applyEntries(s *modelState, committed modelPosition) {
	if !s.containsEntry(max(s.applied, committed), min(s.applied, committed)) {
		m.t.Fatalf("entry %#x contradicts the applied ones in %+v", committed, *s)
	}
	s.applied = max(s.applied, committed)
}

// addCommits lets the leader of term commit, and lets each member record the inference, from any subset of the acknowledgements.
func (m *barrierModel) addCommits(s modelState, term uint8) {
	tally := newBarrierTally(m.template.membership)
	for member := range m.size {
		tally.acknowledged[member] = convertPosition(s.members[member].sentAcknowledgements[term])
	}
	for entry := convertToModelPosition(tally.inferCommit()); entry != 0 && getModelIndex(entry) > getModelIndex(s.electedLogs[term]); entry-- {
		for member := range m.size {
			next := s
			next.members[member].inferred = convertToModelPosition(m.getReply(&s, member, 0, entry).Inferred)
			next.members[member].sentInference = max(s.members[member].sentInference, next.members[member].inferred)
			m.addState(next)
			if leader := s.members[member]; leader.term == term && leader.ledTerms>>term&1 == 1 {
				next = s
				next.members[member].applied = max(leader.applied, entry)
				m.applyEntries(&next, entry)
				m.addState(next)
			}
		}
	}
}

func (m *barrierModel) addRecordedCommit(s modelState) {
	tally := newBarrierTally(m.template.membership)
	for member := range m.size {
		tally.inferred[member] = convertPosition(s.members[member].sentInference)
	}
	m.applyEntries(&s, convertToModelPosition(tally.getRecordedCommit()))
	m.addState(s)
}

// isReaderReleased takes a function that returns nil for a member that has not replied.
func (m *barrierModel) isReaderReleased(applied modelPosition, getReply func(member int) *wire.BarrierReply) bool {
	tally := newBarrierTally(m.template.membership)
	for member := range m.size {
		if reply := getReply(member); reply != nil {
			tally.addReply(member, reply)
		}
	}
	return tally.coversMajority(tally.listUncoveredReplies(convertPosition(applied)), Reader{NeedsAllKeys: true})
}

// checkAtomicReads also starts the reads that are not atomic.
func (m *barrierModel) checkAtomicReads(s modelState) {
	for entryIndex := range getModelIndex(s.applied) + 1 {
		applied := s.findEntry(s.applied, entryIndex)
		isReleased := m.isReaderReleased(applied, func(member int) *wire.BarrierReply { return m.getReply(&s, member, applied, 0) })
		coveredMembers := slices.DeleteFunc(slices.Clone(s.members[:m.size]), func(member modelMember) bool { return member.last > applied })
		switch {
		case applied != s.applied && isReleased:
			m.t.Fatalf("a reader at %#x is released in %+v", applied, s)
		case applied != s.applied && !m.isReadAtomic:
			next := s
			next.hasStaleReader, next.readerApplied = true, applied
			m.addState(next)
		case isReleased && len(coveredMembers) < m.template.majority:
			m.passedEntryCount++
		}
	}
}

func (m *barrierModel) checkStaleReader(s modelState) {
	if m.isReaderReleased(s.readerApplied, func(member int) *wire.BarrierReply { return m.distinctReplies[s.members[member].replyID] }) {
		m.t.Fatalf("the stale reader is released in %+v", s)
	}
	for member := range m.size {
		if next := s; s.members[member].replyID == 0 {
			next.members[member].replyID = m.getReplyID(m.getReply(&s, member, s.readerApplied, 0))
			m.addState(next)
		}
	}
}

func (m *barrierModel) addSuccessors(s modelState) {
	for member := range m.size {
		if int(s.termCount) < m.termCount {
			m.addElections(s, member)
		}
		if int(s.restartCount) < m.restartCount {
			m.addRestarts(s, member)
		}
		for term := max(1, s.members[member].term); term <= s.termCount; term++ {
			m.addAppends(s, member, term)
		}
	}
	for term := range s.termCount {
		m.addCommits(s, term+1)
	}
	m.addRecordedCommit(s)
}

func TestBarrierModel(t *testing.T) {
	allBounds := []modelBounds{
		{size: 3, termCount: 1, entriesPerTerm: 1, restartCount: 2},
		{size: 3, termCount: 2, entriesPerTerm: 1, restartCount: 1, isReadAtomic: true},
		{size: 5, termCount: 1, entriesPerTerm: 1, restartCount: 2, isReadAtomic: true},
	}
	if *hasLargeModels {
		allBounds = []modelBounds{
			{size: 3, termCount: 2, entriesPerTerm: 1, restartCount: 1},
			{size: 3, termCount: 2, entriesPerTerm: 2, restartCount: 1, isReadAtomic: true},
			{size: 3, termCount: 3, entriesPerTerm: 1, restartCount: 1, isReadAtomic: true},
			{size: 5, termCount: 1, entriesPerTerm: 1, restartCount: 2},
			{size: 5, termCount: 1, entriesPerTerm: 2, restartCount: 2, isReadAtomic: true},
			{size: 5, termCount: 2, entriesPerTerm: 1, restartCount: 1, isReadAtomic: true},
		}
	}
	for _, bounds := range allBounds {
		t.Run(fmt.Sprint(bounds), func(t *testing.T) {
			m := &barrierModel{
				modelBounds: bounds, t: t, template: startScriptedGroup(t, bounds.size, bounds.size).getGroup(1), visited: map[modelState]struct{}{},
				replies: map[replyInput]*wire.BarrierReply{}, distinctReplies: []*wire.BarrierReply{nil}, replyIDs: map[*wire.BarrierReply]uint8{},
			}
			for m.addState(modelState{}); len(m.frontier) > 0; {
				s := m.frontier[0]
				if m.frontier = m.frontier[1:]; s.hasStaleReader {
					m.checkStaleReader(s)
				} else {
					m.checkAtomicReads(s)
				}
				m.addSuccessors(s)
			}
			if t.Logf("%d states, in %d of which a read passes an entry", len(m.visited), m.passedEntryCount); m.passedEntryCount == 0 {
				t.Error("no read passed an entry of a majority")
			}
		})
	}
}
