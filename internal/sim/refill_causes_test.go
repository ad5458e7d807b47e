package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The first case is the only known way in which an intact disk refills. See journal/bug-intact-disks-refill.md.
func TestRefillLogsItsCause(t *testing.T) {
	for expected, causeRefill := range map[string]func(f *fixture, node wire.NodeID){
		"copies of an earlier process were committed after": func(f *fixture, node wire.NodeID) {
			_, command := f.holdWrite(f.getNonMembers()[1])
			f.Restart(node)
			f.RunFor(10 * time.Second)
			f.save(f.NewPut(1, objectSize))
			f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
		},
		"the data directory lacks committed copies": func(f *fixture, node wire.NodeID) {
			rollBackDisk := f.saveDisks(node)
			f.save(f.NewPut(1, objectSize))
			rollBackDisk()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			var trace strings.Builder
			config := newCopiesConfig(10)
			config.Trace = &trace
			f := startFixture(t, config)
			f.RunFor(verificationTimeout)
			node := f.getNonMembers()[0]
			causeRefill(f, node)
			f.RunFor(verificationTimeout)
			prefix := fmt.Sprintf(`refills the missing ones from its peers" node=%d cause="`, node)
			lineCount, matchCount := strings.Count(trace.String(), prefix), strings.Count(trace.String(), prefix+expected)
			f.require(lineCount == 1 && matchCount == 1, "%d refills were logged, %d with the expected cause", lineCount, matchCount)
		})
	}
}
