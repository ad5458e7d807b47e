package directory

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// IsStopReserved reports whether id has a reservation that has not expired. The node may have restarted since.
func (c *Catalog) IsStopReserved(id wire.NodeID) bool {
	return slices.ContainsFunc(c.stops.Reservations, func(stop wire.StopReservation) bool {
		return stop.Node == id && !c.endpoint.HasPassed(stop.ExpiresAt)
	})
}
