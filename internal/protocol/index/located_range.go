package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// LocatedRange is an immutable copy of all locations of Keys in one state of a shard.
//
// A copy says nothing about a later state. Only the result of ApplyUpdate does, because it has the digest of that state's
// locations. So a flush, an import, a rotation or a reset needs no rule of its own, and a member keeps no state for a copy.
type LocatedRange struct {
	Keys      wire.KeyRange
	Locations wire.Locations
	// Size is the approximate encoded size of Locations in bytes.
	Size    int
	version wire.Version
	digest  uint64
}

// computeDigest identifies the answers that l gives. A seed names one immutable page, but a version does not name one value: a
// group that has lost a write assigns its version again. The offload of a fresh value keeps the digest, so it invalidates no copy.
func (l Location) computeDigest() uint64 {
	if l.Record == nil {
		return xxhash.Sum64(l.Page.Object.Seed[:])
	}
	var valueDigest wire.Digest
	if l.Record.Value != nil {
		valueDigest = l.Record.Value.Digest
	} else if !l.Record.IsTombstone {
		valueDigest = sha256.Sum256(l.Record.Inline)
	}
	identity := binary.BigEndian.AppendUint64(make([]byte, 0, 16+len(valueDigest)), uint64(wire.HashKey(l.Record.Key)))
	return xxhash.Sum64(append(binary.BigEndian.AppendUint64(identity, uint64(l.Record.Version)), valueDigest[:]...))
}

// LocateRange answers request. It ends the range at the first key after maxSize bytes of added locations.
func (s *State) LocateRange(request wire.RangeRequest, maxSize int) (update *wire.RangeUpdate, addedSize int) {
	update = &wire.RangeUpdate{End: request.Keys.End, Version: s.Metadata.Version}
	cachedKeys, previousKey := wire.KeyRange{End: request.CachedEnd}, request.Keys.Start
	s.visitLocations(request.Keys, func(location Location) bool {
		key := location.getFirstKey()
		if addedSize >= maxSize && key > previousKey {
			update.End = key
			return false
		}
		isNewer := location.Record != nil && location.Record.Version > request.CachedVersion
		if request.CachedVersion == 0 || isNewer || !cachedKeys.ContainsKey(key) {
			location.appendTo(&update.Added)
			addedSize += location.getSize()
		}
		update.Digest, previousKey = update.Digest+location.computeDigest(), max(previousKey, key)
		return true
	})
	return update, addedSize
}

// BuildRequest returns the request that updates r, and extends it to end.
func (r *LocatedRange) BuildRequest(end string) wire.RangeRequest {
	return wire.RangeRequest{Keys: wire.KeyRange{Start: r.Keys.Start, End: end}, CachedVersion: r.version, CachedEnd: r.Keys.End}
}

// ApplyUpdate returns the range in the state that gave update, or nil if that state lacks a location of r. Before
// its first update, a range has only Keys.Start.
func (r *LocatedRange) ApplyUpdate(update *wire.RangeUpdate) *LocatedRange {
	updated := *r
	updated.Keys.End, updated.version = update.End, update.Version
	if len(update.Added.Pages)+len(update.Added.Records) > 0 {
		// A full update can end before r does.
		keys := wire.KeyRange{End: update.End}
		updated.setLocations(
			slices.DeleteFunc(slices.Concat(r.Locations.Pages, update.Added.Pages), func(page wire.Page) bool { return !keys.ContainsKey(page.Start) }),
			slices.DeleteFunc(slices.Concat(r.Locations.Records, update.Added.Records), func(record wire.Record) bool { return !keys.ContainsKey(record.Key) }))
	}
	if updated.digest != update.Digest {
		return nil
	}
	return &updated
}

// setLocations keeps the newest of the records of each key.
func (r *LocatedRange) setLocations(pages []wire.Page, records []wire.Record) {
	slices.SortFunc(records, func(first, second wire.Record) int {
		return cmp.Or(strings.Compare(first.Key, second.Key), cmp.Compare(second.Version, first.Version))
	})
	records = slices.CompactFunc(records, func(first, second wire.Record) bool { return first.Key == second.Key })
	r.Locations, r.Size, r.digest = wire.Locations{Pages: pages, Records: records}, 0, 0
	addLocation := func(location Location) {
		r.Size, r.digest = r.Size+location.getSize(), r.digest+location.computeDigest()
	}
	for position := range pages {
		addLocation(Location{Page: &pages[position]})
	}
	for position := range records {
		addLocation(Location{Record: &records[position]})
	}
}
