package pstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestPutNeverEndsWithAllCopiesInOneZone(t *testing.T) {
	for _, zoneSize := range []int{3, 17, 63} {
		c := newTestCluster(t, "ab"+strings.Repeat("a", zoneSize-1))
		c.GetMachine(1).Crash()
		if reference, err := c.putValue("name"); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("a put in a zone of %d nodes returned %+v and %v", zoneSize, reference, err)
		}
		// Node 1 is still suspected.
		c.restartNode(1).VerifySequence(testShard, 0)
		for name := range 5 {
			if reference, err := c.putValue(fmt.Sprint(name)); err != nil || !slices.Contains(reference.Holders.GetNodes(), 1) {
				t.Fatalf("got %+v and %v, expected a copy outside the zone of %d nodes", reference, err, zoneSize)
			}
		}
	}
}

// In some sequences, the refusal of node 38 draws node 39 after retryOtherZones has contacted it.
func TestPutDeletesNoListedCopy(t *testing.T) {
	for index := range 100 {
		c := newTestCluster(t, strings.Repeat("a", 37)+"bbb")
		c.GetMachine(37).Crash()
		c.GetMachine(38).Disk.IsOverloaded = true
		reference, err := c.putValue(fmt.Sprint(index))
		if err != nil {
			t.Fatal(err)
		}
		listed := slices.Sorted(slices.Values(reference.Holders.GetNodes()))
		actual := slices.DeleteFunc(c.listNodesWithCopy(reference), func(node wire.NodeID) bool { return !slices.Contains(listed, node) })
		if !slices.Equal(listed, actual) {
			t.Errorf("put %d lists the holders %v, but the copies are on %v", index, listed, actual)
		}
	}
}
