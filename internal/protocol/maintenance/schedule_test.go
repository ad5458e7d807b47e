package maintenance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const testPeriod = 1000 * time.Second

func newNodes(nodeCount int) (nodes []wire.Node) {
	for id := range wire.NodeID(nodeCount) {
		nodes = append(nodes, wire.Node{ID: id, PublicKeys: []wire.PublicKey{{}}})
	}
	return nodes
}

// newPlanner returns a maintainer of a cluster with 10 nodes and 2 shards, which can plan but not run jobs.
func newPlanner(t *testing.T) *Maintainer {
	m := &Maintainer{store: new(tstore.Store), config: Config{PageSize: 1000}}
	genesis := &wire.Genesis{ShardCount: 2, Nodes: newNodes(10), Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: testPeriod}}
	err := simenv.NewWorld(1, nil).AddMachine(1).Start(func(environment env.Env) (_ simenv.Handler, err error) {
		m.endpoint = rpc.NewEndpoint(environment, 0)
		m.directory, err = directory.NewOrigin(genesis, directory.Sizes{}).Load(m.endpoint, genesis)
		return m.endpoint.HandleMessage, err
	})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// newState gives the pages after the first the starts "b", "c" and so on, and each one its index as its seed.
func newState(t *testing.T, pages []wire.Page, recent ...wire.Record) *index.State {
	for position := range pages {
		pages[position].Start, pages[position].Object.Seed, pages[position].RecordCount = string(rune('a'+position)), wire.Seed{byte(position)}, 1
	}
	pages[0].Start = ""
	state, err := index.LoadState(&wire.State{Shard: 1, Pages: pages, Recent: recent})
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestRepairsStartWithTheFewestCopiesAndEndWithFailedPages(t *testing.T) {
	var pages []wire.Page
	for _, copyCount := range []uint8{5, 4, 0, 1, 5, 3} {
		pages = append(pages, wire.Page{MinCopyCount: copyCount, CountedVersion: 2})
	}
	recent := wire.Record{Key: "e", Value: &wire.Reference{Holders: wire.NewHolders([]wire.NodeID{0, 1, 2})}}
	state := newState(t, append(pages, wire.Page{MinCopyCount: 1, CountedVersion: 1}), recent)
	plan := repairSchedule{failureCounts: map[wire.Seed]int{{2}: 1}}
	uncounted, underReplicated := plan.orderPages(state.GetCopyShortfall(placement.NewHolderSet(newNodes(10), []wire.NodeID{0}, 5, 2)), rand.New(rand.NewPCG(1, 2)))
	order := ""
	for _, page := range underReplicated {
		order += page.Start
	}
	if order != "defbc" || len(uncounted) != 1 || uncounted[0].Start != "g" {
		t.Fatalf("got the order %q and %d uncounted pages, expected defbc and page g", order, len(uncounted))
	}
}

func TestRepairRunsAtTheByteRateOfRelocationOrTheMinimum(t *testing.T) {
	cost := &wire.RepairReply{WrittenBytes: 1e5, RangeBytes: 1e6}
	for pageCount, expected := range map[int]time.Duration{200: testPeriod / 200 / 10, 1: 2 * time.Second} {
		if actual := newPlanner(t).getRepairDuration(cost, pageCount); actual != expected {
			t.Errorf("with %d pages, got %v, expected %v", pageCount, actual, expected)
		}
	}
}

func TestScanNeedsCreditUnlessARangeIsAboutToOutlastThePeriod(t *testing.T) {
	m := newPlanner(t)
	for _, test := range []struct {
		age         time.Duration
		credit      float64
		isRelocated bool
	}{{testPeriod / 5, 1, false}, {testPeriod / 2, 1, true}, {testPeriod / 2, 0.9, false}, {testPeriod * 9 / 10, 0, true}} {
		s := &schedule{scanCredit: test.credit}
		if actual := m.takeScanTurn(s, index.Range{OldestPlacedAt: m.endpoint.GetRecordedTime().Add(-test.age)}, true); actual != test.isRelocated || actual && s.scanCredit != 0 {
			t.Errorf("%+v: got %t with the credit %v", test, actual, s.scanCredit)
		}
	}
}

func TestJobMergesSmallPagesUpToHalfAPageOrABusyOne(t *testing.T) {
	var pages []wire.Page
	// The one record of each later page also counts with the one byte of its Start.
	for _, size := range []uint32{200, 199, 99, 1} {
		pages = append(pages, wire.Page{Object: wire.Reference{Size: size}})
	}
	state := newState(t, pages)
	for busyIndex, expectedCount := range map[byte]int{9: 3, 2: 2} {
		s := &schedule{busyUntil: map[wire.Seed]time.Duration{{busyIndex}: time.Hour}}
		if view := newPlanner(t).getJobView(s, state, state.FindPage("")); len(view.Pages) != expectedCount {
			t.Errorf("with page %d busy, the view has %d pages, expected %d", busyIndex, len(view.Pages), expectedCount)
		}
	}
}
