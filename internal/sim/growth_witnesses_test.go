package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The founders lose power after a growth from 2 to 12 nodes, before any added node has joined.
func TestFoundersRecoverWithoutOneAddedNode(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 12, 12
	f := newFixture(t, config)
	nodes, roster := f.ListNodes(), f.Genesis.Nodes
	for _, node := range nodes {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:2]
	f.Restart(nodes[:2]...)
	f.RunFor(recoveryTimeout)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	for index := range roster[2:] {
		roster[2+index].IsDraining, roster[2+index].PendingSteps = true, wire.StepJoin
	}
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(api.CatalogUpdate{PutNodes: roster[2:]})
	f.RunFor(time.Second)
	f.Crash(nodes[:2]...)
	f.Restart(nodes[:11]...)
	f.RunFor(recoveryTimeout)
	f.requireValue(0, 0, write)
}
