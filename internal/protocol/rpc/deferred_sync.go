package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// deferredSyncDisk is an env.Disk whose synced writes also complete the deferred writes that precede them.
type deferredSyncDisk struct {
	env.Disk
	callbacks []func()
	// timer starts a sync at syncAt. It runs while callbacks is not empty.
	timer  env.Timer
	syncAt time.Duration
}

func (d *deferredSyncDisk) Write(mutations []env.Mutation, onDurable func()) {
	if onDurable == nil || len(d.callbacks) == 0 {
		d.Disk.Write(mutations, onDurable)
		return
	}
	callbacks := d.callbacks
	d.callbacks = nil
	d.timer.Stop()
	d.Disk.Write(mutations, func() {
		for _, callback := range callbacks {
			callback()
		}
		onDurable()
	})
}

// WriteWithDeferredSync is Disk.Write, but starts a sync only if no other write has started one within maxDelay.
func (e *Endpoint) WriteWithDeferredSync(mutations []env.Mutation, maxDelay time.Duration, onDurable func()) {
	d, syncAt := &e.deferredSync, e.Clock.Now()+maxDelay
	d.Write(mutations, nil)
	if len(d.callbacks) == 0 || syncAt < d.syncAt {
		if len(d.callbacks) > 0 {
			d.timer.Stop()
		}
		d.syncAt, d.timer = syncAt, e.Clock.RunAfter(maxDelay, func() { d.Write(nil, func() {}) })
	}
	d.callbacks = append(d.callbacks, onDurable)
}
