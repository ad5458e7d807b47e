package pstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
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
