package pstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const testShard wire.ShardID = 1

var testValue = []byte("value")

// testCluster runs only the p-store of each node. Node 0 starts every operation.
type testCluster struct {
	*simenv.World
	t       *testing.T
	genesis wire.Genesis
	stores  []*Store
	// copySequences are those of the last putValue.
	copySequences []wire.CopySequence
}

// newTestCluster has one node in the zone of each letter of zones, and 3 copies.
func newTestCluster(t *testing.T, zones string) *testCluster {
	c := &testCluster{World: simenv.NewWorld(1, nil), t: t, stores: make([]*Store, len(zones))}
	c.genesis = wire.Genesis{ShardCount: 1, Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: time.Hour}}
	for id, zone := range zones {
		c.genesis.Nodes = append(c.genesis.Nodes, wire.Node{ID: wire.NodeID(id), Host: fmt.Sprint(id), Zone: string(zone), PublicKeys: []wire.PublicKey{{}}})
		c.AddMachine(1)
	}
	for _, node := range c.genesis.Nodes {
		c.restartNode(node.ID).VerifySequence(testShard, 0)
	}
	return c
}

func (c *testCluster) restartNode(id wire.NodeID) *Store {
	c.GetMachine(id).Crash()
	err := c.GetMachine(id).Start(func(environment env.Env) (simenv.Handler, error) {
		endpoint := rpc.NewEndpoint(environment, id)
		shards, err := directory.NewOrigin(&c.genesis, directory.Sizes{CopyCount: 3}).Load(endpoint, &c.genesis)
		if err != nil {
			return nil, err
		}
		c.stores[id] = New(endpoint, shards, Config{DeletionDelay: 10 * time.Millisecond})
		c.stores[id].OnUnverifiedPut = func(wire.ShardID) {}
		return endpoint.HandleMessage, c.stores[id].LoadHolderStates()
	})
	if err != nil {
		c.t.Fatal(err)
	}
	return c.stores[id]
}

func (c *testCluster) runOperation(id wire.NodeID, start func(*Store, Operation)) {
	c.GetMachine(id).Submit(func() {
		start(c.stores[id], Operation{Shard: testShard, Class: wire.ClassWrite, Deadline: c.stores[id].endpoint.Clock.Now() + 3*time.Second})
	})
	c.RunFor(4 * time.Second)
	if err := c.GetFailure(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) putValue(name string) (reference *wire.Reference, err error) {
	c.runOperation(0, func(s *Store, operation Operation) {
		s.Put(operation, name, testValue, func(stored *wire.Reference, copySequences []wire.CopySequence, putErr error) {
			reference, c.copySequences, err = stored, copySequences, putErr
		})
	})
	return reference, err
}

func (c *testCluster) listNodesWithCopy(reference *wire.Reference) (ids []wire.NodeID) {
	for _, node := range c.genesis.Nodes {
		if stored, _ := c.GetMachine(node.ID).Disk.SaveImage().Get(string(getDiskKey(getObjectID(testShard, reference)))); bytes.Equal(stored, testValue) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func TestPutListsExactlyTheSyncedCopiesAndNeedsAMajority(t *testing.T) {
	c := newTestCluster(t, "aaaaa")
	c.GetMachine(3).Crash()
	c.GetMachine(4).Crash()
	reference, err := c.putValue("name")
	expected := []wire.NodeID{0, 1, 2}
	if err != nil || !slices.Equal(slices.Sorted(slices.Values(reference.Holders.GetNodes())), expected) || !slices.Equal(c.listNodesWithCopy(reference), expected) {
		t.Fatalf("got %+v and %v, expected copies on %v", reference, err, expected)
	}
	c.GetMachine(2).Crash()
	if _, err := c.putValue("name"); !errors.Is(err, api.ErrUnavailable) {
		t.Fatalf("a put on 2 of 5 nodes returned %v", err)
	}
}

func TestPutReachesTheOnlyRunningNodeOfAnotherZone(t *testing.T) {
	c := newTestCluster(t, "aaaaaaaaaaaaaaaaaabb")
	c.GetMachine(18).Crash()
	for name := range 20 {
		if reference, err := c.putValue(fmt.Sprint(name)); err != nil || !slices.Contains(reference.Holders.GetNodes(), 19) {
			t.Fatalf("got %+v and %v, expected a copy on node 19", reference, err)
		}
	}
}

func TestGetReturnsOnlyAnIntactCopy(t *testing.T) {
	for damagedCount, expected := range map[wire.NodeID][]byte{2: testValue, 3: nil} {
		c := newTestCluster(t, "aaa")
		reference, _ := c.putValue("name")
		for id := range damagedCount {
			c.GetMachine(id).Disk.FlipBit(string(getDiskKey(getObjectID(testShard, reference))))
		}
		actual := []byte("no result")
		c.runOperation(0, func(s *Store, operation Operation) {
			s.Get(operation, reference, func(data []byte, _ error) { actual = data })
		})
		if !bytes.Equal(actual, expected) || slices.Contains(c.listNodesWithCopy(reference), 0) != (expected != nil) {
			t.Errorf("with %d damaged copies, got %q and copies on %v", damagedCount, actual, c.listNodesWithCopy(reference))
		}
	}
}

func TestRepeatedLookupsUseTheCacheAndFetchNoPage(t *testing.T) {
	c := newTestCluster(t, "aaa")
	c.stores[0].cache = newCache(1 << 20)
	for version := wire.Version(1); version <= 2; version++ {
		row := &wire.Page{RecordCount: 1}
		stored := wire.Record{Key: "key", Version: version, Value: &wire.Reference{Holders: wire.NewHolders([]wire.NodeID{1})}}
		c.runOperation(0, func(s *Store, operation Operation) {
			s.Put(operation, "", page.Encode([]wire.Record{stored}), func(reference *wire.Reference, _ []wire.CopySequence, _ error) { row.Object = *reference })
		})
		findRecord := func(key string) (found wire.Record) {
			err := api.ErrUnavailable
			c.runOperation(0, func(s *Store, operation Operation) {
				operation.Class = wire.ClassRead
				s.FindRecord(operation, row, key, func(record wire.Record, findErr error) { found, err = record, findErr })
			})
			if err != nil {
				t.Fatal(err)
			}
			return found
		}
		for substitute := wire.NodeID(2); substitute < 2+2*pageFetchThreshold; substitute++ {
			row.Substitutes = wire.Substitutes(wire.NewHolders([]wire.NodeID{1, substitute}))
			if record := findRecord("key"); record.Version != version || record.Value.Holders != wire.NewHolders([]wire.NodeID{substitute}) {
				t.Fatalf("record = %+v, expected version %d on node %d", record, version, substitute)
			}
			if record := findRecord("absent"); record.Version != 0 {
				t.Fatalf("record of an absent key = %+v, expected version 0", record)
			}
		}
		if !c.stores[0].NeedsFetch(&row.Object) {
			t.Fatal("lookups of 2 keys fetched the whole row")
		}
	}
}

func TestCopySequenceRevealsAnImageThatLacksOneCopy(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		c := newTestCluster(t, "aaa")
		image := c.GetMachine(1).Disk.SaveImage()
		_, firstErr := c.putValue("first")
		copySequences := CompactCopySequences(c.copySequences)
		if c.GetMachine(1).Crash(); isOld {
			c.GetMachine(1).Disk.RestoreImage(image)
		}
		c.restartNode(1)
		second, secondErr := c.putValue("second")
		if err := errors.Join(firstErr, secondErr); err != nil || slices.Contains(second.Holders.GetNodes(), 1) {
			t.Fatalf("got %+v and %v, expected no copy on the unverified node", second, err)
		}
		c.runOperation(1, func(s *Store, _ Operation) { s.VerifySequence(testShard, copySequences[1].Sequence) })
		if needsRefill := c.restartNode(1).NeedsRefill(testShard); needsRefill != isOld {
			t.Errorf("NeedsRefill = %t after a further restart, expected %t", needsRefill, isOld)
		}
	}
}

func TestCompactionKeepsTheNewestCopySequenceOfEachProcessInOrder(t *testing.T) {
	newSequence := func(node wire.NodeID, number, processTag uint64) wire.CopySequence {
		return wire.CopySequence{Node: node, Sequence: number*wire.CopySequenceStep + processTag}
	}
	actual := CompactCopySequences([]wire.CopySequence{
		newSequence(2, 5, 9), newSequence(2, 8, 1), newSequence(1, 7, 9), newSequence(2, 6, 9), newSequence(2, 4, 9), newSequence(2, 7, 1),
	})
	if expected := []wire.CopySequence{newSequence(1, 7, 9), newSequence(2, 6, 9), newSequence(2, 8, 1)}; !slices.Equal(actual, expected) {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func TestAddCopiesSkipsHoldersAndNodesThatAreDown(t *testing.T) {
	c := newTestCluster(t, "aaaaaa")
	reference, _ := c.putValue("name")
	holders := reference.Holders.GetNodes()
	others := slices.DeleteFunc([]wire.NodeID{5, 4, 3, 2, 1, 0}, func(id wire.NodeID) bool { return slices.Contains(holders, id) })
	reference.Holders = wire.NewHolders(holders[:2])
	c.GetMachine(others[0]).Crash()
	var added, failed []wire.NodeID
	c.runOperation(0, func(s *Store, operation Operation) {
		s.AddCopies(operation, reference, slices.Concat(holders[:2], others), func(synced []wire.CopySequence, unsynced []wire.NodeID) {
			for _, copySequence := range synced {
				added = append(added, copySequence.Node)
			}
			failed = unsynced
		})
	})
	if !slices.Equal(added, others[1:2]) || !slices.Equal(failed, others[:1]) || !slices.Contains(c.listNodesWithCopy(reference), others[1]) {
		t.Fatalf("added %v, expected a copy on node %d", added, others[1])
	}
}

func TestLargePutSurvivesTheLossOfItsSources(t *testing.T) {
	c, data := newTestCluster(t, "aaaaaaaaaaaa"), bytes.Repeat(testValue, maxPushedSize)
	var crashed []wire.NodeID
	c.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		envelope, _ := wire.DecodeMessage(sent.Payload)
		if request, isFetch := envelope.Body.(*wire.FetchCopyRequest); isFetch {
			crashed = append(crashed, request.Source)
			c.GetMachine(request.Source).Crash()
		}
		return simenv.Deliver
	}
	var reference *wire.Reference
	for name := 0; len(crashed) == 0 && name < 10; name++ {
		c.runOperation(0, func(s *Store, operation Operation) {
			s.Put(operation, fmt.Sprint(name), data, func(stored *wire.Reference, _ []wire.CopySequence, _ error) { reference = stored })
		})
	}
	if reference == nil || len(crashed) == 0 || c.stores[0].outbound.byteCount != 0 {
		t.Fatalf("got %+v with crashed sources %v and %d pending bytes", reference, crashed, c.stores[0].outbound.byteCount)
	}
	for _, holder := range reference.Holders.GetNodes() {
		if stored, _ := c.GetMachine(holder).Disk.SaveImage().Get(string(getDiskKey(getObjectID(testShard, reference)))); !bytes.Equal(stored, data) {
			t.Errorf("holder %d has no copy", holder)
		}
	}
}

func TestGetsThatShareAFetchKeepTheirOwnDeadlines(t *testing.T) {
	c := newTestCluster(t, "aaa")
	reference := &wire.Reference{Holders: wire.NewHolders([]wire.NodeID{1})}
	c.GetMachine(1).Crash()
	var failedAt []time.Duration
	c.runOperation(0, func(s *Store, operation Operation) {
		for _, timeout := range []time.Duration{2 * time.Second, 3 * time.Second, time.Second} {
			operation.Deadline = s.endpoint.Clock.Now() + timeout
			s.Get(operation, reference, func([]byte, error) { failedAt = append(failedAt, c.Now().Round(100*time.Millisecond)) })
		}
	})
	if expected := []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}; !slices.Equal(failedAt, expected) {
		t.Errorf("the gets failed at %v, expected %v", failedAt, expected)
	}
}
