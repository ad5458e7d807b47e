package directory

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetSuccessorOrder returns the order of a group that is drawn now for epoch.
func (d *Directory) GetSuccessorOrder(predecessor *wire.Descriptor, epoch wire.Epoch) wire.DrawOrder {
	order := predecessor.Order.AddRequests(d.requests.due, epoch)
	// The probes carry the active format, so no older program answers them.
	if active := d.endpoint.GetActiveFormat(); active > predecessor.GetFormat() {
		order.Format = active
	}
	return order
}

// rotationRequests delays each request to rotate until its cutoff has passed. This node learns of a request after its
// commit, so wire.CutoffMargin of monotonic time from then on suffices, whatever any wall clock shows.
type rotationRequests struct {
	clock env.Clock
	// due is the newest state of the settings whose delay has ended.
	due wire.Settings
	// newestVersion is the greatest RotationVersion whose delay has started.
	newestVersion wire.Version
}

// observeSettings starts the delay of a new request. It does not extend that of an earlier one, so frequent
// requests cannot starve a rotation.
func (r *rotationRequests) observeSettings(settings wire.Settings) {
	if settings.RotationVersion <= r.newestVersion {
		return
	}
	r.newestVersion = settings.RotationVersion
	r.clock.RunAfter(wire.CutoffMargin, func() {
		if settings.RotationVersion > r.due.RotationVersion {
			r.due = settings
		}
	})
}
