package wire

import "time"

//msgp:ignore PlacementBounds
//msgp:tuple PlacementLimit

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

// PlacementLimit selects the objects of the epochs before Epoch, and those that were placed before Time.
type PlacementLimit struct {
	Epoch Epoch
	Time  Timestamp
}

// IsZero reports whether the limit selects no object.
func (limit PlacementLimit) IsZero() bool { return limit == PlacementLimit{} }

// Selects reports whether an object with the given epoch and placement time is below the limit.
func (limit PlacementLimit) Selects(epoch Epoch, placedAt Timestamp) bool {
	return epoch < limit.Epoch || placedAt < limit.Time
}

// Merge returns the limit that selects the objects of both.
func (limit PlacementLimit) Merge(other PlacementLimit) PlacementLimit {
	return PlacementLimit{Epoch: max(limit.Epoch, other.Epoch), Time: max(limit.Time, other.Time)}
}
