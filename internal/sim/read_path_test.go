package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestFewHotKeysStayWithinLoadRatio(t *testing.T) {
	t.Parallel()
	result := startReadRun(t, readProfile{nodeCount: 256, keyCount: 7, storedKeyCount: 7, seconds: loadWindowSeconds}, 1).measureReads()
	if result.errorCount > 0 || result.loadRatio > 3.2 {
		t.Errorf("%v, expected no error and a load ratio of at most 3.2", result)
	}
}

// Most nodes are in no group, and must still know that the latency is distance and not congestion.
func TestDistantClusterReadsInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	profile := readProfile{nodeCount: 48, shardCount: 1, keyCount: 2000, storedKeyCount: 2000, roundTrip: 80 * time.Millisecond, seconds: 5}
	if result := startReadRun(t, profile, 1).measureReads(); result.errorCount > 0 || result.median > profile.roundTrip*5/2 {
		t.Errorf("%v, expected no error and a median of at most 2.5 round trips", result)
	}
}

// A lagging member fetches the old value while its barrier waits. It may return that only if the key is unchanged.
func TestPrefetchedValueIsCheckedAfterTheBarrier(t *testing.T) {
	for name, test := range map[string]struct{ isPaged, isOverwritten bool }{
		"unchanged record": {},
		"unchanged page":   {isPaged: true},
		"replaced record":  {isOverwritten: true},
		"replaced page":    {isPaged: true, isOverwritten: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.Tuning.DeletionDelay, config.Tuning.CopyCount = time.Minute, 1
			f := startFixture(t, config)
			saveValue := func() *sim.Write {
				write := f.saveVia(f.getLeader(), f.NewPut(0, objectSize))
				if test.isPaged {
					f.flush()
				}
				return write
			}
			expected := saveValue()
			f.RunFor(time.Second)
			asker := excludeNodes(f.getFollowers(), f.getEntry(0).ValueHolders...)[0]
			replication := f.stopReplication(asker)
			if test.isOverwritten {
				expected = saveValue()
			}
			dropMessages[*wire.ReadRequest](f, nil)
			barrierReplies := dropMessages(f, func(sent message, _ *wire.BarrierReply) bool { return sent.to == asker })
			values := recordMessages(f, func(sent message, reply *wire.GetReply) bool {
				return sent.to == asker && len(reply.Data) == objectSize
			})
			read := f.startGet(asker, 0)
			f.waitForMessage("the prefetched value", values)
			f.RunFor(5 * time.Millisecond)
			f.require(!read.isDone, "the read completed without a barrier")

			f.removeRules(replication)
			f.releaseMessages(barrierReplies)
			result, err := read.wait(f)
			f.require(err == nil && isResultOf(result, expected), "the read returned version %d and %v, expected %d", result.Version, err, expected.Result.Version)
			f.require(test.isOverwritten || len(values.messages) == 1, "an unchanged value was fetched %d times", len(values.messages))
		})
	}
}

func TestBarriersAvoidTheMostLoadedMember(t *testing.T) {
	const extraRequestInterval = time.Millisecond
	run := startReadRun(t, readProfile{nodeCount: 32, shardCount: 1, keyCount: 1000}, 1)
	members := run.getFollowers()
	payload := wire.EncodeMessage(wire.Envelope{Class: wire.ClassMaintenance, Body: &wire.ProbeRequest{}})
	for delay := time.Duration(0); delay < 6*time.Second; delay += extraRequestInterval {
		run.Schedule(delay, func() { run.deliverPayload(members[1], members[0], payload) })
	}
	run.RunFor(3 * time.Second)
	run.Network.Filter = run.applyRules
	all := recordMessages[*wire.BarrierRequest](run.fixture, nil)
	toLoaded := recordMessages(run.fixture, func(sent message, _ *wire.BarrierRequest) bool { return sent.to == members[0] })
	run.RunFor(3 * time.Second)
	meanCount := len(all.messages) / len(members)
	run.require(len(toLoaded.messages) < meanCount/2, "the loaded member got %d barrier requests, and the mean is %d", len(toLoaded.messages), meanCount)
}
