package traffic

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	sketchSize  = 64
	maxNameSize = 160
)

// sketch is a Space-Saving summary (Metwally, Agrawal and El Abbadi, 2005). It keeps every item that has over 1/sketchSize
// of the total weight, whatever the other items are. It has no pointer, so its size is fixed. Its zero value is empty.
type sketch struct {
	hashes [sketchSize]uint64
	// The true weight of an item is between its element of weights and that of upperBounds.
	weights, upperBounds [sketchSize]uint64
	names                [sketchSize]itemName
}

type itemName struct {
	content     [maxNameSize]byte
	size        uint8
	isTruncated bool
}

// addItem needs the same seed in each call. A secret seed keeps a client from choosing names that collide.
func (s *sketch) addItem(seed maphash.Seed, name string, weight uint64) {
	isTruncated := len(name) > maxNameSize
	hash := maphash.String(seed, name)
	index := slices.Index(s.hashes[:], hash)
	if index < 0 {
		index = slices.Index(s.upperBounds[:], slices.Min(s.upperBounds[:]))
		stored := &s.names[index]
		stored.size, stored.isTruncated = uint8(copy(stored.content[:], name)), isTruncated
		s.hashes[index], s.weights[index] = hash, 0
	}
	s.weights[index] += weight
	s.upperBounds[index] += weight
}

// listTopItems returns the maxCount items with the highest sums of weights in sketches, as rates over duration.
func listTopItems(maxCount int, duration time.Duration, sketches ...*sketch) []wire.ItemRate {
	var items []wire.ItemRate
	indexes := map[uint64]int{}
	for _, s := range sketches {
		for slot, weight := range s.weights {
			if weight == 0 {
				continue
			}
			index, exists := indexes[s.hashes[slot]]
			if name := &s.names[slot]; !exists {
				index, indexes[s.hashes[slot]] = len(items), len(items)
				items = append(items, wire.ItemRate{Name: string(name.content[:name.size]), IsTruncated: name.isTruncated})
			}
			items[index].Rate += wire.NewRate(weight, duration)
		}
	}
	slices.SortStableFunc(items, func(first, second wire.ItemRate) int { return cmp.Compare(second.Rate, first.Rate) })
	return items[:min(len(items), maxCount)]
}
