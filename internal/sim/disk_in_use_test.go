package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The lease of node 0 outlasts the majority, and the empty nodes copy it.
func TestEmptyMajorityRetiresNoEarlierDisk(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.ExceedFaultBound()
	f.Crash(1, 2)
	f.restartWithEmptyDisks(1, 2)
	f.RunFor(recoveryTimeout)
	f.require(!f.IsDiskInUse(1) && !f.IsDiskInUse(2), "a disk is in use although no group has recovered")

	f.sendRequest(1, &wire.LeaseRequest{NeedsSync: true})
	f.require(f.IsDiskInUse(1), "the disk of node 1 has confirmed a reset, but is not in use")
	f.waiveNodes(0, f.Genesis.Tokens[0].Hash, 1, 2)
	f.require(f.IsDiskInUse(2), "the disk of node 2 has recovered, but is not in use")
}

func TestEmptyDiskOutsideAllGroupsIsInUseAfterItsRefill(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	s.Crash(others[0])
	s.restartWithEmptyDisks(others[0])
	s.require(!s.IsDiskInUse(others[0]), "the disk is in use at its start")
	s.RunFor(recoveryTimeout)
	s.require(s.IsDiskInUse(others[0]), "the disk is not in use after its refill")
}
