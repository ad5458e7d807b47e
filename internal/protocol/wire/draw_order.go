package wire

//msgp:vartuple DrawOrder

// DrawOrder orders the draw of a group, and the objects of its shard, against the requests in Settings without a clock.
// An object whose Reference has the epoch of a group, or a later one, was placed after that group was drawn.
type DrawOrder struct {
	// RotationVersion is the newest Settings.RotationVersion that is known to precede the draw.
	RotationVersion Version
	// RelayoutEpoch and ClockStepEpoch are the first epochs that were drawn after the last relayout request
	// and the last clock step up to RotationVersion.
	RelayoutEpoch  Epoch
	ClockStepEpoch Epoch
}

// AddRequests returns the order of a successor in epoch, which is drawn after the requests of settings.
func (order DrawOrder) AddRequests(settings Settings, epoch Epoch) DrawOrder {
	if order.RotationVersion < settings.RelayoutVersion {
		order.RelayoutEpoch = epoch
	}
	if order.RotationVersion < settings.ClockStepVersion {
		order.ClockStepEpoch = epoch
	}
	order.RotationVersion = max(order.RotationVersion, settings.RotationVersion)
	return order
}
