package index

import (
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxCancelledPrefixCount = 16
	maxCancelledPrefixSize  = 256
)

// cancelledPrefixes holds the cancellations that found no room for a result. Each covers older IDs too, but only those of
// one key prefix, so that a token fails no write outside its own keys. It is immutable.
type cancelledPrefixes []wire.CancelledPrefix

func (list cancelledPrefixes) coversWrite(timestamp wire.Timestamp, key string) bool {
	return slices.ContainsFunc(list, func(cancelled wire.CancelledPrefix) bool {
		return timestamp < cancelled.IDTime && strings.HasPrefix(key, cancelled.Prefix)
	})
}

// addWrite returns a list that also covers a write. Beyond maxCancelledPrefixCount, the two most similar prefixes merge.
func (list cancelledPrefixes) addWrite(timestamp wire.Timestamp, key string) cancelledPrefixes {
	if list.coversWrite(timestamp, key) {
		return list
	}
	next := append(slices.Clone(list), wire.CancelledPrefix{Prefix: key[:min(len(key), maxCancelledPrefixSize)], IDTime: timestamp + 1})
	slices.SortStableFunc(next, func(first, second wire.CancelledPrefix) int { return strings.Compare(first.Prefix, second.Prefix) })
	if len(next) <= maxCancelledPrefixCount {
		return next
	}
	position, merged := 0, ""
	for index := range next[1:] {
		if length := page.GetSharedLength(next[index].Prefix, next[index+1].Prefix); length > len(merged) {
			position, merged = index, next[index].Prefix[:length]
		}
	}
	return slices.Replace(next, position, position+2, wire.CancelledPrefix{Prefix: merged, IDTime: max(next[position].IDTime, next[position+1].IDTime)})
}

// dropExpired returns the list without the entries that cover only IDs below floor.
func (list cancelledPrefixes) dropExpired(floor wire.Timestamp) (remaining cancelledPrefixes) {
	for _, cancelled := range list {
		if cancelled.IDTime > floor {
			remaining = append(remaining, cancelled)
		}
	}
	return remaining
}
