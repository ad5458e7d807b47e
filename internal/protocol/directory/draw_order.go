package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetOrderedBounds is GetPlacementBounds for the objects of a shard whose group has order.
func (d *Directory) GetOrderedBounds(order wire.DrawOrder) wire.PlacementBounds {
	bounds := d.GetPlacementBounds()
	bounds.RelayoutEpoch, bounds.ClockStepEpoch, bounds.ClockLead = order.RelayoutEpoch, order.ClockStepEpoch, d.Catalog.Settings.ClockLead
	return bounds
}

// GetPendingStepEpoch returns the first epoch after the shard's last outage while descriptor has yet to rotate for a
// clock step, and otherwise zero. It is at most the epoch of descriptor, so earlier objects can move before that rotation.
func (d *Directory) GetPendingStepEpoch(descriptor *wire.Descriptor) wire.Epoch {
	recovery, _ := descriptor.FindRecoveryBefore(descriptor.Group.Epoch)
	if recovery.Epoch == 0 || descriptor.Order.RotationVersion >= d.Catalog.Settings.ClockStepVersion {
		return 0
	}
	return recovery.Epoch + 1
}

// HasMissedClockStep reports whether the catalog has a step that may follow this node's last measurement.
func (d *Directory) HasMissedClockStep() bool {
	return d.Catalog.Settings.ClockStepVersion != d.MeasuredStepVersion
}

// GetPlacementTime returns the time to record for an object or the successor of descriptor. No step that its Order covers is
// subtracted from that time, so a node that may not have measured since such a step cannot exceed DrawnAt.
func (d *Directory) GetPlacementTime(descriptor *wire.Descriptor) wire.Timestamp {
	placedAt := d.endpoint.GetPlacementTime(descriptor.DrawnAt)
	if order := descriptor.Order; order.ClockStepEpoch != 0 && (d.HasMissedClockStep() || d.Catalog.Version < order.RotationVersion) {
		return min(placedAt, descriptor.DrawnAt)
	}
	return placedAt
}

// GetSuccessorOrder returns the order of a group that is drawn now for epoch. No request counts while HasMissedClockStep.
func (d *Directory) GetSuccessorOrder(predecessor *wire.Descriptor, epoch wire.Epoch) wire.DrawOrder {
	if d.HasMissedClockStep() {
		return predecessor.Order
	}
	d.updateDueRequests()
	return predecessor.Order.AddRequests(d.requests.due, epoch)
}

// rotationRequests holds two earlier states of the settings. Each request raises RotateBefore, so with frequent
// ones, the current cutoff never passes.
type rotationRequests struct {
	// due is the newest state whose cutoff was seen to pass, and pending is the next one that is awaited.
	due, pending wire.Settings
}

func (d *Directory) updateDueRequests() {
	if settings := d.Catalog.Settings; d.isRequestDue(settings) {
		d.requests = rotationRequests{due: settings, pending: settings}
	} else if d.isRequestDue(d.requests.pending) {
		d.requests = rotationRequests{due: d.requests.pending, pending: settings}
	}
}

// isRequestDue reports that the cutoff of settings has passed, or is too far ahead to be from a correct clock.
func (d *Directory) isRequestDue(settings wire.Settings) bool {
	return d.endpoint.HasPassed(settings.RotateBefore) || d.endpoint.HasClusterTime() && settings.RotateBefore > d.endpoint.GetTimestamp().Add(3*wire.MaxClockSkew)
}
