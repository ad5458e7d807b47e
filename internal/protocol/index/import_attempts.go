package index

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The counts of an import attempt are a result of its ID in countsScope. Fingerprint has those of its own swaps and of
// the attempts that it cancelled, and Version only the latter. Each is CreatedCount<<createdCountShift + OverwrittenCount.
const (
	countsScope       = "\x00import counts"
	createdCountShift = 32
)

// updateAttemptCounts does nothing if id has expired.
func (s *State) updateAttemptCounts(id wire.WriteID, update func(*wire.WriteRecord)) {
	id = scopeWriteID(id, countsScope)
	record, _ := s.findInternalResult(id)
	if record.Status == wire.StatusIDExpired {
		return
	}
	updated := record
	if update(&updated); updated == record {
		return
	}
	updated.ID, updated.Status = id, wire.StatusCancelled
	s.recordResult(updated)
}

func (s *State) addAttemptCounts(swap *wire.Swap) {
	s.updateAttemptCounts(swap.ImportID, func(record *wire.WriteRecord) {
		record.Fingerprint += uint64(swap.ImportCounts.CreatedCount)<<createdCountShift + uint64(swap.ImportCounts.OverwrittenCount)
	})
}

// cancelAttempts cancels previousIDs and moves their counts to the attempt id, so that exactly one response has them.
func (s *State) cancelAttempts(id wire.WriteID, previousIDs []wire.WriteID, token wire.TokenTag) (result wire.Result) {
	if recorded, hasResult := s.findResult(scopeWriteID(id, "")); hasResult {
		return wire.Result{Status: recorded.Status}
	}
	var movedCounts uint64
	for _, previousID := range previousIDs {
		if s.applyCancel(&wire.Cancel{ID: previousID}, token).Status == wire.StatusFull {
			result.Status = wire.StatusFull
			break
		}
		s.updateAttemptCounts(previousID, func(record *wire.WriteRecord) { movedCounts, record.Fingerprint = movedCounts+record.Fingerprint, 0 })
	}
	s.updateAttemptCounts(id, func(record *wire.WriteRecord) {
		record.Fingerprint += movedCounts
		record.Version += wire.Version(movedCounts)
		result.ImportCounts = &wire.ImportCounts{CreatedCount: int(record.Version >> createdCountShift), OverwrittenCount: int(uint32(record.Version))}
	})
	return result
}

// getAttemptMarkerID names the result whose Version is the latest ID timestamp, in the minute of timestamp, of the attempts with digest.
func getAttemptMarkerID(digest uint64, timestamp wire.Timestamp) (id wire.WriteID) {
	minute := wire.Timestamp(0).Add(time.Minute)
	binary.BigEndian.PutUint64(id[8:], digest)
	return id.WithTimestamp(timestamp - timestamp%minute + minute)
}

// hasLaterAttempt reports whether the client has repeated the attempt of command under a later ID. The client may not
// have cancelled it, because it saw the refusal of a copy that a proxy had sent to another node.
func (s *State) hasLaterAttempt(command *wire.ImportCommand) bool {
	timestamp := command.ID.GetTimestamp()
	for next := s.findNextResultTime(timestamp); command.AttemptDigest != 0 && next != 0; {
		markerID := getAttemptMarkerID(command.AttemptDigest, next-1)
		if marker, _ := s.findInternalResult(scopeWriteID(markerID, countsScope)); marker.Version > wire.Version(timestamp) {
			return true
		}
		next = s.findNextResultTime(max(next, markerID.GetTimestamp()))
	}
	return false
}

// findNextResultTime returns the least timestamp of a result after timestamp, or zero.
func (s *State) findNextResultTime(timestamp wire.Timestamp) (next wire.Timestamp) {
	s.results.AscendRecords(wire.WriteID{}.WithTimestamp(timestamp+1), func(record wire.WriteRecord) bool {
		if record.ID.GetTimestamp() > timestamp {
			next = record.ID.GetTimestamp()
		}
		return false
	})
	return next
}

func (s *State) recordAttempt(command *wire.ImportCommand) {
	if timestamp := command.ID.GetTimestamp(); command.AttemptDigest != 0 {
		s.updateAttemptCounts(getAttemptMarkerID(command.AttemptDigest, timestamp), func(marker *wire.WriteRecord) { marker.Version = wire.Version(timestamp) })
	}
}
