package api

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// TimeBounds is a closed range that contains the cluster time. A decision uses the bound at which an error is harmless.
type TimeBounds struct{ Lower, Upper wire.Timestamp }

// UnknownTime is the range of a node to which no majority has reported its clocks. It ends in the year 2248.
var UnknownTime = TimeBounds{Upper: 1 << 43}

// GetWidth returns the uncertainty of the time.
func (b TimeBounds) GetWidth() time.Duration { return b.Upper.ToTime().Sub(b.Lower.ToTime()) }
