package sim_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// startCachingFixture returns a follower that has cached its answer for key 0, and the write of that answer.
func startCachingFixture(t *testing.T, isPaged bool) (f *fixture, reader wire.NodeID, write *sim.Write) {
	config := newConfig()
	config.CacheSize = 1 << 20
	f = startFixture(t, config)
	if write = f.save(f.NewPut(0, objectSize)); isPaged {
		f.flush()
	}
	f.RunFor(time.Second)
	reader = f.getFollowers()[0]
	for range 5 {
		f.requireValue(reader, 0, write)
	}
	return f, reader, write
}

func TestCachedAnswerNeedsABarrierAndFollowsEveryChange(t *testing.T) {
	for name, isPaged := range map[string]bool{"recent": false, "page": true} {
		for change, newWrite := range map[string]func(*fixture) *sim.Write{
			"put":        func(f *fixture) *sim.Write { return f.NewPut(0, objectSize) },
			"inline put": func(f *fixture) *sim.Write { return f.NewPut(0, 16) },
			"delete":     func(f *fixture) *sim.Write { return f.NewDelete(0) },
		} {
			t.Run(name+"/"+change, func(t *testing.T) {
				f, reader, _ := startCachingFixture(t, isPaged)
				replication := f.stopReplication(reader)
				expected := f.saveVia(f.getLeader(), newWrite(f))
				requests := dropMessages[*wire.ReadRequest](f, nil)
				read := f.startGet(reader, 0)
				f.RunFor(200 * time.Millisecond)
				f.require(!read.isDone, "a member that lacks the write answered with version %d", read.result.Version)
				f.removeRules(replication)
				result, err := read.wait(f)
				f.require(err == nil && isResultOf(result, expected), "the read returned version %d and %v, expected %d", result.Version, err, expected.Result.Version)
				f.removeRules(requests)
				f.flush()
				f.requireValue(reader, 0, expected)
				f.rotate(1)
				for _, member := range f.getMembers() {
					f.requireValue(member, 0, expected)
				}
			})
		}
	}
}

func TestCachedAnswerOmitsAValueThatTheReadDoesNotNeed(t *testing.T) {
	f, reader, write := startCachingFixture(t, true)
	for _, request := range []api.ReadRequest{{OmitValue: true}, {KnownVersion: write.Result.Version}, {}} {
		read := new(future[api.ReadResult])
		f.StartGet(reader, 0, request, read.complete)
		result, err := read.wait(f)
		hasValue := bytes.Equal(result.Value, write.Request.Value)
		f.require(err == nil && result.Size == objectSize && hasValue == (request == api.ReadRequest{}), "%+v returned %d bytes of %d, and %v", request, len(result.Value), result.Size, err)
	}
}

func TestLocalReadHedgesToOtherMembersOnlyOnceItIsLate(t *testing.T) {
	f, reader, write := startCachingFixture(t, false)
	requests := recordMessages[*wire.ReadRequest](f, nil)
	f.requireValue(reader, 0, write)
	f.RunFor(time.Second)
	f.require(len(requests.messages) == 0, "a timely read sent %d requests, expected none", len(requests.messages))

	dropMessages(f, func(sent message, _ *wire.BarrierReply) bool { return sent.to == reader })
	read := f.startGet(reader, 0)
	f.RunFor(50 * time.Millisecond)
	f.require(read.isDone && read.err == nil && isResultOf(read.result, write), "after one hedge delay, the read is %+v", read)
	f.RunFor(2 * time.Second)
	f.require(len(requests.messages) == 1, "a late read sent %d requests, expected 1", len(requests.messages))
}

func TestSlowLocalReadIsCountedByItsCause(t *testing.T) {
	for expectedCause, injectFault := range map[wire.WaitCause]func(*fixture, wire.NodeID){
		wire.WaitBarrier: func(f *fixture, reader wire.NodeID) { f.Isolate(excludeNodes(f.getMembers(), reader)...) },
		wire.WaitQueue: func(f *fixture, reader wire.NodeID) {
			f.Schedule(time.Microsecond, func() { f.Pause(reader) })
			f.Schedule(slowReadDelay, func() { f.Resume(reader) })
		},
	} {
		t.Run(expectedCause.String(), func(t *testing.T) {
			f, reader, _ := startCachingFixture(t, false)
			f.RunFor(100 * time.Millisecond)
			injectFault(f, reader)
			f.startGet(reader, 0)
			f.RunFor(2 * time.Second)
			var expected [wire.WaitCauseCount]uint64
			expected[expectedCause] = 1
			counts := f.GetNode(reader).GetNodeStatus().Counters.SlowReads
			f.require(counts == expected, "the counts are %v, expected one read with the cause %v", counts, expectedCause)
		})
	}
}
