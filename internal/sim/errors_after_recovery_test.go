package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestConcurrentReadsSucceedJustAfterAnOutageOfTheirShard(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Settings.EpochDuration = 24, time.Hour
	f := startFixture(t, config)
	f.save(f.NewPut(0, inlineSize))
	members, reader := f.getMembers(), f.getNonMembers()[0]
	for _, member := range members {
		f.Isolate(member)
	}
	for range 40 {
		f.StartGet(reader, 0, api.ReadRequest{}, func(api.ReadResult, error) {})
		f.RunFor(50 * time.Millisecond)
	}
	f.RunFor(api.ReadTimeout)
	f.Heal()
	var violation error
	for range 2 {
		f.StartGet(reader, 0, api.ReadRequest{}, func(_ api.ReadResult, err error) {
			if err != nil {
				violation = fmt.Errorf("a read after the outage returned %w", err)
			}
		})
	}
	f.RunFor(2 * time.Second)
	knownbug.ExpectFailure(t, "bug-reads-fail-just-after-shard-restore", violation)
}
