package index

import (
	"slices"
	"sort"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Location is where a key's current record is: in recent, or else in a page. Exactly one field is set, and the
// caller must not modify what it points to.
type Location struct {
	Record *wire.Record
	Page   *wire.Page
}

// LocateKey returns the location of key.
func (s *State) LocateKey(key string) Location {
	if record := s.FindRecent(key); record != nil {
		return Location{Record: record}
	}
	return Location{Page: s.FindPage(key)}
}

// LocateKeys returns the locations of keys, which must be sorted.
func (s *State) LocateKeys(keys []string) (locations wire.Locations) {
	var previous Location
	for _, key := range keys {
		if location := s.LocateKey(key); location != previous {
			if location.appendTo(&locations); location.Page != nil {
				previous = location
			}
		}
	}
	return locations
}

// FindLocation returns the location of a key for which locations was built. isFound is false only if it is malformed.
func FindLocation(locations wire.Locations, key string) (_ Location, isFound bool) {
	compareKey := func(record wire.Record, key string) int { return strings.Compare(record.Key, key) }
	if position, isRecent := slices.BinarySearchFunc(locations.Records, key, compareKey); isRecent {
		return Location{Record: &locations.Records[position]}, true
	}
	if next := sort.Search(len(locations.Pages), func(position int) bool { return locations.Pages[position].Start > key }); next > 0 {
		return Location{Page: &locations.Pages[next-1]}, true
	}
	return Location{}, false
}

func (l Location) appendTo(locations *wire.Locations) {
	if l.Record != nil {
		locations.Records = append(locations.Records, *l.Record)
	} else {
		locations.Pages = append(locations.Pages, *l.Page)
	}
}

// getFirstKey returns the least key that l locates.
func (l Location) getFirstKey() string {
	if l.Record != nil {
		return l.Record.Key
	}
	return l.Page.Start
}

// getSize returns the approximate encoded size of l in bytes.
func (l Location) getSize() int {
	const pageRowOverhead = 104
	if l.Record != nil {
		return page.GetRecordSize(l.Record)
	}
	return pageRowOverhead + len(l.Page.Start) + len(l.Page.Object.Holders)
}

// getLastingSize is getSize without a fresh value, which stays only for seconds. Members that count those would disagree on the split keys.
func (l Location) getLastingSize() int {
	if l.Record != nil {
		return l.getSize() - GetFreshValueSize(l.Record)
	}
	return l.getSize()
}

// visitLocations visits the pages that overlap keys and the recent records in it, in key order, until visit returns false.
func (s *State) visitLocations(keys wire.KeyRange, visit func(Location) bool) {
	pages, records := s.pages.Iter(), s.recent.IterateRecords()
	hasPage, hasRecord := pages.Seek(s.FindPage(keys.Start).Start), records.Seek(keys.Start)
	for hasPage || hasRecord {
		var next Location
		if hasPage && (!hasRecord || pages.Key() <= records.Key()) {
			next.Page = pages.Value()
			hasPage = pages.Next()
		} else {
			next.Record = records.Value()
			hasRecord = records.Next()
		}
		if keys.End != "" && next.getFirstKey() >= keys.End || !visit(next) {
			return
		}
	}
}

// GetSplitKeys divides the locations into at most rangeCount ranges of about equal size, and returns their starts.
// The first is empty, and each has at most maxKeySize bytes.
func (s *State) GetSplitKeys(rangeCount, maxKeySize int) []string {
	splitKeys := []string{""}
	totalSize, passedSize, passedRangeCount, previous := 0, 0, 0, ""
	s.visitLocations(wire.KeyRange{}, func(location Location) bool {
		totalSize += location.getLastingSize()
		return true
	})
	s.visitLocations(wire.KeyRange{}, func(location Location) bool {
		key := location.getFirstKey()
		if key = key[:min(len(key), maxKeySize)]; passedSize*rangeCount/totalSize > passedRangeCount && key > previous {
			splitKeys, passedRangeCount, previous = append(splitKeys, key), passedSize*rangeCount/totalSize, key
		}
		passedSize += location.getLastingSize()
		return true
	})
	return splitKeys
}
