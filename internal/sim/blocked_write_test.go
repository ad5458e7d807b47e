package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestWriteThatWaitsForCopiesDoesNotRefuseOtherWrites(t *testing.T) {
	for name, newBlockedWrite := range map[string]func(*fixture) *sim.Write{
		"lookup": func(f *fixture) *sim.Write {
			dropMessages[*wire.ReadRequest](f, nil)
			write := f.NewPut(0, inlineSize)
			write.Request.Condition.IfMatch.IsPresent = true
			return write
		},
		"put": func(f *fixture) *sim.Write {
			dropMessages[*wire.PutRequest](f, nil)
			return f.NewPut(0, objectSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.NodeCount = 40
			f := startFixture(t, config)
			via := f.getNonMembers()[0]
			countFailures := func(writes ...*sim.Write) (failureCount int) {
				pendingCount := len(writes)
				for _, write := range writes {
					f.StartAttempt(via, write, func(_ api.WriteResult, err error) {
						if pendingCount--; err != nil {
							failureCount++
						}
					})
				}
				f.waitUntil("the end of the writes", func() bool { return pendingCount == 0 })
				return failureCount
			}
			f.require(countFailures(newBlockedWrite(f)) == 1, "the blocked write succeeded")
			failureCount := countFailures(f.NewPut(1, inlineSize), f.NewPut(2, inlineSize), f.NewPut(3, inlineSize))
			f.require(failureCount == 0, "%d of 3 writes of other keys failed", failureCount)
		})
	}
}
