package pstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// countLookupsUntilFetch returns the lookups of distinct keys after which a page is cached, and the datagrams of that page.
func countLookupsUntilFetch(t *testing.T, queueDelay time.Duration) (lookupCount, datagramCount int) {
	c, row := newTestCluster(t, "aaa"), &wire.Page{RecordCount: 1}
	store := c.stores[0]
	store.cache = newCache(1 << 20)
	c.runOperation(0, func(s *Store, operation Operation) {
		data := page.Encode([]wire.Record{{Key: "key", Version: 1, Inline: make([]byte, 20*env.FragmentSize)}})
		s.Put(operation, "", data, func(reference *wire.Reference, _ []wire.CopySequence, _ error) { row.Object = *reference })
	})
	for ; lookupCount < 100 && store.NeedsFetch(&row.Object); lookupCount++ {
		c.runOperation(0, func(s *Store, operation Operation) {
			for _, sample := range []time.Duration{0, queueDelay} {
				for range 32 {
					s.endpoint.RoundTrip.Excess.Observe(sample)
				}
			}
			operation.Class = wire.ClassRead
			s.FindRecord(operation, row, fmt.Sprint(lookupCount), func(wire.Record, error) {})
		})
	}
	return lookupCount, env.GetFragmentCount(int(row.Object.Size))
}

func TestPageFetchYieldsToQueuesUntilItsLookupsHaveCostAsMuch(t *testing.T) {
	if lookupCount, _ := countLookupsUntilFetch(t, 0); lookupCount != pageFetchThreshold {
		t.Errorf("without queues, the page was fetched after %d lookups, expected %d", lookupCount, pageFetchThreshold)
	}
	if lookupCount, datagramCount := countLookupsUntilFetch(t, 50*time.Millisecond); lookupCount < datagramCount || lookupCount >= datagramCount+pageFetchThreshold {
		t.Errorf("with queues, a page of %d datagrams was fetched after %d lookups, expected about as many", datagramCount, lookupCount)
	}
}
