package directory

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// discardingDisk is empty, and stays so.
type discardingDisk struct{ env.Disk }

func (discardingDisk) Write([]env.Mutation, func())                     {}
func (discardingDisk) Scan([]byte, func(key, value []byte) error) error { return nil }

// keyNetwork records the keys that a transport would accept.
type keyNetwork struct {
	env.Network
	keys map[wire.NodeID][]wire.PublicKey
}

func (n *keyNetwork) SetRoster(nodes []wire.Node) {
	n.keys = map[wire.NodeID][]wire.PublicKey{}
	for _, node := range nodes {
		n.keys[node.ID] = node.PublicKeys
	}
}

func (n *keyNetwork) UpdateKeys(nodes []wire.Node, changedIndexes []int) {
	for _, index := range changedIndexes {
		n.keys[nodes[index].ID] = nodes[index].PublicKeys
	}
}

type stoppedClock struct{ env.Clock }

func (stoppedClock) Now() time.Duration { return 0 }

func newTestNode(id int) wire.Node {
	return wire.Node{ID: wire.NodeID(id), Host: fmt.Sprint("host-", id/2), Zone: fmt.Sprint(id % 3), PublicKeys: []wire.PublicKey{{1}}}
}

func loadCatalog(t testing.TB, nodeCount int) (*Catalog, *keyNetwork) {
	genesis := &wire.Genesis{ShardCount: 1, Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: time.Hour}}
	for id := range nodeCount {
		genesis.Nodes = append(genesis.Nodes, newTestNode(id))
	}
	network := new(keyNetwork)
	endpoint := rpc.NewEndpoint(env.Env{Clock: stoppedClock{}, Network: network, Disk: discardingDisk{}, Random: rand.New(rand.NewPCG(1, 1))}, 0)
	loaded, err := NewOrigin(genesis, Sizes{}).Load(endpoint, genesis)
	if err != nil {
		t.Fatal(err)
	}
	return loaded.Catalog, network
}

func mergeUpdate(catalog *Catalog, update api.CatalogUpdate) {
	view := &wire.View{Version: catalog.Version + 1, Records: EncodeUpdate(update)}
	for index := range view.Records {
		view.Records[index].Version = view.Version
	}
	catalog.Merge(view)
}

// drawUpdate changes distinct nodes, of which some are not in the roster.
func drawUpdate(random *rand.Rand, roster *Roster, idCount int) (update api.CatalogUpdate) {
	for _, id := range random.Perm(idCount)[:1+random.IntN(4)] {
		node := newTestNode(id)
		if current := roster.FindNode(node.ID); current != nil {
			node = *current
		}
		switch random.IntN(16) {
		case 0:
			update.DeleteNodes = append(update.DeleteNodes, node.ID)
			continue
		case 1:
			node.IsDraining = random.IntN(4) == 0
		case 2:
			node.Zone = fmt.Sprint(random.IntN(4))
		case 3:
			node.Host = fmt.Sprint(random.IntN(4))
		case 4, 5, 6:
			update.StartAbsences = append(update.StartAbsences, node.ID)
			continue
		case 7, 8, 9:
			update.EndAbsences = append(update.EndAbsences, node.ID)
			continue
		default:
			node.PublicKeys, node.PendingSteps = []wire.PublicKey{{byte(random.Uint32())}}, wire.NodeSteps(random.UintN(uint(wire.AllSteps)+1))
		}
		update.PutNodes = append(update.PutNodes, node)
	}
	return update
}

func TestMergeEqualsARebuild(t *testing.T) {
	const nodeCount = 24
	random := rand.New(rand.NewPCG(1, 2))
	catalog, network := loadCatalog(t, nodeCount)
	for step := range 5000 {
		mergeUpdate(catalog, drawUpdate(random, catalog.Roster, nodeCount+2))
		rebuilt, expectedNetwork := *catalog, new(keyNetwork)
		rebuilt.rebuildRoster()
		expectedNetwork.SetRoster(rebuilt.Roster.Nodes)
		actual := *catalog.Roster
		if len(actual.AbsentNodes) == 0 {
			actual.AbsentNodes = nil
		}
		if !reflect.DeepEqual(&actual, rebuilt.Roster) || catalog.RosterVersion != rebuilt.RosterVersion || !reflect.DeepEqual(network.keys, expectedNetwork.keys) {
			t.Fatalf("step %d gave the roster %+v and the keys %v, expected %+v", step, actual, network.keys, rebuilt.Roster)
		}
	}
}

func TestChangeLogEqualsAScan(t *testing.T) {
	const nodeCount = 24
	random := rand.New(rand.NewPCG(1, 3))
	catalog, _ := loadCatalog(t, nodeCount)
	for range maxLoggedKeyCount {
		mergeUpdate(catalog, drawUpdate(random, catalog.Roster, nodeCount))
		// A token's key changes only once, so the log must not forget it.
		mergeUpdate(catalog, api.CatalogUpdate{DeleteTokens: []wire.Digest{{byte(catalog.Version), byte(catalog.Version >> 8)}}})
		if random.IntN(50) > 0 {
			continue
		}
		scanned := *catalog
		scanned.changes = changeLog{startVersion: catalog.Version + 1}
		for _, version := range []wire.Version{catalog.changes.startVersion - 1, catalog.changes.startVersion, catalog.Version - 2} {
			if actual, expected := catalog.getChanges(version), scanned.getChanges(version); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("got %d records from version %d to %d, expected %d", len(actual.Records), version, catalog.Version, len(expected.Records))
			}
		}
	}
}

func BenchmarkMerge(b *testing.B) {
	moved := newTestNode(1)
	moved.IsDraining = true
	for name, update := range map[string]api.CatalogUpdate{
		"key": {PutNodes: []wire.Node{newTestNode(1)}}, "absence": {StartAbsences: []wire.NodeID{1}}, "token": {PutTokens: []wire.Token{{}}}, "drain": {PutNodes: []wire.Node{moved}},
	} {
		for _, nodeCount := range []int{4096, 16384} {
			b.Run(fmt.Sprint(name, "/", nodeCount), func(b *testing.B) {
				catalog, _ := loadCatalog(b, nodeCount)
				for b.Loop() {
					mergeUpdate(catalog, update)
					catalog.getChanges(catalog.Version - 1)
				}
			})
		}
	}
}
