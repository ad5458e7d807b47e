package catalogtable

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// AuditOwnerSeparator precedes the owner path at the end of an audit entry. The components of that path are separated by
// spaces. An entry from before format version 4 has none.
const AuditOwnerSeparator = "\n"

// GetOverflow returns the slots that keep entries after ring has evicted them. Their order is that of their versions.
func (ring AuditRing) GetOverflow() AuditRing {
	return AuditRing{ring.KeyPrefix + "overflow/", ring.Capacity / 4}
}

// overflowEntry is an occupied slot, with the components of its owner path that remain to be compared.
type overflowEntry struct {
	record *wire.Record
	path   string
}

// selectOverflowKey returns a free slot, or else the oldest entry of the largest owner at each level of the owner paths.
// So an owner and its descendants together displace only owners that have at least as many entries.
func (t *Table) selectOverflowKey(overflow AuditRing) string {
	var entries []overflowEntry
	for slot := range overflow.Capacity {
		record := t.records.FindRecord(overflow.GetKey(slot))
		if record == nil {
			return overflow.GetKey(slot)
		}
		_, path, _ := bytes.Cut(record.Inline, []byte(AuditOwnerSeparator))
		entries = append(entries, overflowEntry{record, string(path)})
	}
	slices.SortStableFunc(entries, func(first, second overflowEntry) int { return cmp.Compare(first.record.Version, second.record.Version) })
	for slices.ContainsFunc(entries, func(entry overflowEntry) bool { return entry.path != "" }) {
		entries = selectLargestOwner(entries)
	}
	return entries[0].record.Key
}

// selectLargestOwner returns the entries with the most frequent first component, which it removes. Ties go to the earlier entry.
func selectLargestOwner(entries []overflowEntry) []overflowEntry {
	var groups [][]overflowEntry
	groupIndexes := map[string]int{}
	for _, entry := range entries {
		owner, path, _ := strings.Cut(entry.path, " ")
		if _, exists := groupIndexes[owner]; !exists {
			groupIndexes[owner], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[owner]] = append(groups[groupIndexes[owner]], overflowEntry{entry.record, path})
	}
	return slices.MaxFunc(groups, func(first, second []overflowEntry) int { return len(first) - len(second) })
}
