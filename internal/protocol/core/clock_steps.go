package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const clockStepRetryDelay = time.Second

// commitClockStep records a backward step of the cluster time until the catalog has it. The rotation that it requests
// separates the epochs before the step from the later ones.
func (n *Node) commitClockStep() {
	lead, exists := n.store.GetUncommittedClockLead()
	if !exists {
		return
	}
	settings, version := n.directory.Catalog.Settings, n.directory.Catalog.Version
	if settings.RelocationVersion != 0 && settings.RelocationVersion == settings.ClockStepVersion {
		settings.RelocationVersion = version + 1 // The equality keeps the placements from before an outage selected.
	}
	settings.ClockLead, settings.ClockStepVersion, settings.RotationVersion = lead, version+1, version+1
	settings.RotateBefore = n.endpoint.GetTimestamp().Add(wire.MaxClockSkew)
	// A cutoff from before the step would suspend its relocation until the cluster time reaches it again.
	settings.RelocateBefore = min(settings.RelocateBefore, settings.RotateBefore)
	if version != 0 { // ExpectedVersion zero would overwrite any settings.
		n.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: version, ChecksConflicts: true, Settings: &settings}, func(wire.Version, error) {})
	}
	n.endpoint.Clock.RunAfter(clockStepRetryDelay, n.commitClockStep)
}
