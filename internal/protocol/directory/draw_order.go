package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetOrderedBounds is GetPlacementBounds for the objects of a shard whose group has order.
func (d *Directory) GetOrderedBounds(order wire.DrawOrder) wire.PlacementBounds {
	bounds := d.GetPlacementBounds()
	bounds.RelayoutEpoch, bounds.ClockStepEpoch, bounds.ClockLead = order.RelayoutEpoch, order.ClockStepEpoch, d.Catalog.Settings.ClockLead
	return bounds
}

// GetSuccessorOrder returns the order of a group that is drawn now for epoch. A request counts once its cutoff has
// passed, or at once if that cutoff is too far ahead to be from a correct clock.
func (d *Directory) GetSuccessorOrder(predecessor *wire.Descriptor, epoch wire.Epoch) wire.DrawOrder {
	settings := d.Catalog.Settings
	isCutoffWrong := d.endpoint.HasClusterTime() && settings.RotateBefore > d.endpoint.GetTimestamp().Add(3*wire.MaxClockSkew)
	if !isCutoffWrong && !d.endpoint.HasPassed(settings.RotateBefore) {
		return predecessor.Order
	}
	return predecessor.Order.AddRequests(settings, epoch)
}
