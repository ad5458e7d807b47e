package index

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const maxTermEndCount = 32

// advancePosition sets Applied, and records the end of a term.
func (s *State) advancePosition(position wire.Position) {
	if position.Term > s.Applied.Term {
		s.TermEnds = append(slices.Clone(s.TermEnds[max(0, len(s.TermEnds)+1-maxTermEndCount):]), s.Applied)
	}
	s.Applied = position
}
