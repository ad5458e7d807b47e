package maintenance

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestUrgentPagesAreOrderedByPrefixThenReadsAndFailuresLast(t *testing.T) {
	const starts = "abcdefgh"
	var ranges []index.Range
	for position := range len(starts) - 1 {
		page := &wire.Page{Start: starts[position : position+1], Object: wire.Reference{Seed: wire.Seed{starts[position]}}}
		ranges = append(ranges, index.Range{Page: page, End: starts[position+1 : position+2], OldestPlacedAt: wire.Timestamp(position)})
	}
	// The page "g" was placed at the cutoff.
	settings := wire.Settings{RelocateBefore: 6, FirstPrefixes: wire.NewPrefixList([]string{"g", "a", "f/", "e"})}
	s := &schedule{readCounts: map[wire.Seed]int{{'a'}: 9, {'d'}: 2, {'e'}: 1}, urgentAttemptCounts: map[urgentAttempt]int{{"a", 6}: 1, {"f", 5}: 1}}
	for limit, expected := range map[int]string{2: "fe", 9: "fedbca"} {
		order := ""
		for _, urgent := range s.selectUrgentPages(ranges, new(wire.Descriptor).GetRelocationGoal(settings), settings, limit) {
			order += urgent.page.Start
		}
		if order != expected {
			t.Errorf("with limit %d the order is %q, expected %q", limit, order, expected)
		}
	}
}
