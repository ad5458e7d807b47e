package index

import (
	"crypto/sha256"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// After a restore that keeps a key, an identical request without an ID is saved with a version of an earlier generation.
// A generation marker is a second result, which distinguishes it from a write that the restore may have erased.

func getGenerationMarkerID(resultID wire.WriteID) wire.WriteID {
	hash := sha256.Sum256(resultID[:])
	return wire.WriteID(hash[:]).WithTimestamp(resultID.GetTimestamp())
}

func (s *State) precedesRestore(result wire.WriteRecord) bool {
	return result.Status == wire.StatusApplied && result.Version.GetGeneration() < max(s.Epoch.GetGeneration(), s.Metadata.RestoringGeneration)
}

func (s *State) recordGenerationMarker(result wire.WriteRecord) {
	if s.precedesRestore(result) {
		s.recordResult(wire.WriteRecord{ID: getGenerationMarkerID(result.ID), Version: s.Metadata.Version})
	}
}

func (s *State) hasGenerationMarker(result wire.WriteRecord) bool {
	marker, isFound := s.results.Get(wire.WriteRecord{ID: getGenerationMarkerID(result.ID)})
	return isFound && !s.precedesRestore(marker)
}
