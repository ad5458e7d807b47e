package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxCreationTimeLead is how far the cluster's creation time may be ahead of the members' clocks without a correction.
const maxCreationTimeLead = time.Minute

// correctGenesisFloor lowers the first write ID floor if it came from a fast clock. memberTime is one member's wall time.
func (g *group) correctGenesisFloor(memberTime wire.Timestamp) {
	retention := g.config.ResultRetention
	genesisFloor, minCorrectTime := g.store.createdAt.Add(-retention), g.store.createdAt.Add(-maxCreationTimeLead)
	if memberTime >= minCorrectTime || g.leader.hasProposedFloorCorrection || !g.machine.state.HasGenesisFloor(genesisFloor) {
		return
	}
	if clocks := g.listMemberClocks(); len(clocks) >= g.majority && clocks[g.majority-1] < minCorrectTime {
		g.leader.hasProposedFloorCorrection = true
		g.queueProposal(&wire.Command{Floors: &wire.Floors{WriteIDTime: clocks[g.majority-1].Add(-retention), ReplacedWriteIDTime: genesisFloor}}, nil)
	}
}
