package wire

import "time"

//msgp:ignore PlacementBounds

// MaxClockSkew bounds the difference between the cluster times of two nodes.
const MaxClockSkew = 3 * time.Second

// PlacementBounds is the range of possible placement times. It has no encoding.
type PlacementBounds struct {
	Earliest Timestamp
	Latest   Timestamp
}

// Correct returns placedAt, or Earliest if placedAt is after Latest. Such a time came from a wrong clock, so
// the placement may have any age.
func (b PlacementBounds) Correct(placedAt Timestamp) Timestamp {
	if placedAt > b.Latest {
		return b.Earliest
	}
	return placedAt
}
