package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestMissingCopiesAreRepairedWhileRelocationIsPaused(t *testing.T) {
	config := newCopiesConfig(10)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	node := f.getNonMembers()[0]
	f.Crash(node)
	writes := f.putKeys(30, objectSize)
	f.require(f.getStatus().Copies.UnderReplicatedPageCount > 0, "no page lacks a copy while node %d is down", node)
	f.Restart(node)
	f.SetLayoutFrozen(false)
	f.waitForRepairs()
	f.requireListedCopies(writes, 10)
}

func TestPauseLimitsTheRepairRateOfADrain(t *testing.T) {
	const nodeCount, valueSize, maxRepairRate, durationSeconds = 20, 20_000, 20 * 10e3, 8
	config := newCopiesConfig(nodeCount)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	f.putKeys(400, valueSize)
	f.flush()
	additions := recordMessages(f, func(_ message, request *wire.AddCopyRequest) bool { return request.Object.Size == valueSize })
	f.setDraining(true, f.getNonMembers()[0])
	f.SetLayoutFrozen(false)
	f.RunFor(durationSeconds * time.Second)
	rate := len(additions.messages) * valueSize / durationSeconds
	f.require(rate > 0 && rate <= 2*maxRepairRate, "repairs wrote %d bytes a second, expected about %g", rate, maxRepairRate)
}
