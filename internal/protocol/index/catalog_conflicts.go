package index

import (
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// HolderKeyPrefix starts the keys that date the revocations by holder.
const HolderKeyPrefix = "subject/holder/"

// hasCatalogConflict implements wire.CatalogChange.ChecksConflicts.
func (s *State) hasCatalogConflict(change *wire.CatalogChange) bool {
	hasConflict := change.PlannedVersion > s.Floors.Version || s.Floors.Version.ReplacesCatalog(change.PlannedVersion)
	checkRecord := func(record *wire.Record) {
		hasConflict = hasConflict || record != nil && record.Version > change.PlannedVersion
	}
	start := ""
	for _, skipped := range slices.Sorted(slices.Values([]string{AuditKeyPrefix, HolderKeyPrefix, TokenKeyPrefix})) {
		s.visitRecent(start, skipped, checkRecord)
		start = strings.TrimSuffix(skipped, "/") + string(rune('/'+1))
	}
	s.visitRecent(start, "", checkRecord)
	for _, record := range change.Records {
		checkRecord(s.FindRecent(record.Key))
	}
	for _, key := range change.DependencyKeys {
		checkRecord(s.FindRecent(key))
	}
	return hasConflict
}
