package sim_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var relayKinds = []wire.RelayKind{wire.RelayForKey, wire.RelayForShard, wire.RelayForSelf}

// relayScript sends reads to one relay, as coordinators would. The roster is so small that the shard has one range.
type relayScript struct {
	*fixture
	relay wire.NodeID
	kind  wire.RelayKind
	// weight is 1 or relayWeight. Only with the latter does a relay of the shard cache the range.
	weight uint32
}

// relayWeight makes one read enough for a hot shard and for the fetch of a range.
const relayWeight = 200

func startRelayScript(t *testing.T, kind wire.RelayKind, weight uint32) relayScript {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.ReadWeight = 12, 3, weight
	f := startFixture(t, config)
	return relayScript{fixture: f, relay: f.getNonMembers()[0], kind: kind, weight: weight}
}

func (s relayScript) startRead(key history.KeyIndex) *rule {
	return s.startRequest(s.relay, &wire.ReadRequest{
		Group: wire.GroupAddress{Shard: dataShard}, Key: sim.GetKeyName(key), Relay: s.kind, Weight: s.weight,
	})
}

func (s relayScript) requireVersion(replies *rule, expected wire.Version) {
	s.t.Helper()
	reply, _ := s.waitForReply(replies).(*wire.ReadReply)
	s.require(reply != nil && reply.Version == expected, "the relay returned %+v, expected version %d", reply, expected)
}

// warmUp gives the relay the split keys, and then its range.
func (s relayScript) warmUp(key history.KeyIndex, expected wire.Version) {
	s.t.Helper()
	for range 3 {
		s.requireVersion(s.startRead(key), expected)
	}
	s.require((s.GetCounters().RangeReads > 0) == (s.weight > 1), "%d reads used a range", s.GetCounters().RangeReads)
}

// A relay has sent one request for two merged reads, and its reply is delayed past a write. A read that
// arrives after the write must not receive that reply.
func TestRelayedReadNeverJoinsSentRequest(t *testing.T) {
	for name, route := range map[string]struct {
		kind   wire.RelayKind
		weight uint32
	}{"hot key": {wire.RelayForKey, 1}, "own": {wire.RelayForSelf, 1}, "named keys": {wire.RelayForShard, 1}, "range": {wire.RelayForShard, relayWeight}} {
		t.Run(name, func(t *testing.T) {
			s := startRelayScript(t, route.kind, route.weight)
			old := s.putKeys(1, inlineSize)[0].Result.Version
			s.warmUp(0, old)
			replies := dropMessages(s.fixture, func(sent message, _ wire.Value) bool {
				return sent.to == s.relay && sent.IsReply && sent.Class == wire.ClassRead
			})
			oldReads := []*rule{s.startRead(0), s.startRead(0)}
			oldReply := s.waitForMessage("the member's reply", replies)
			current := s.save(s.NewPut(0, inlineSize)).Result.Version
			newRead := s.startRead(0)
			s.RunFor(time.Millisecond)

			s.removeRules(replies)
			s.deliver(oldReply)
			s.requireVersion(oldReads[0], old)
			s.requireVersion(oldReads[1], old)
			s.requireVersion(newRead, current)
		})
	}
}

// The relay has key 0 in its range, and key 1 as absent. Each change returns their new versions.
func TestCachedRangeFollowsEveryChange(t *testing.T) {
	put := func(s relayScript, key history.KeyIndex) wire.Version {
		return s.save(s.NewPut(key, objectSize)).Result.Version
	}
	for name, change := range map[string]func(s relayScript, old wire.Version) [2]wire.Version{
		"puts": func(s relayScript, _ wire.Version) [2]wire.Version { return [2]wire.Version{put(s, 0), put(s, 1)} },
		"delete": func(s relayScript, _ wire.Version) [2]wire.Version {
			s.save(s.NewDelete(0))
			return [2]wire.Version{}
		},
		"puts and a flush": func(s relayScript, _ wire.Version) [2]wire.Version {
			defer s.flush()
			return [2]wire.Version{put(s, 0), put(s, 1)}
		},
		"delete and a flush": func(s relayScript, _ wire.Version) [2]wire.Version {
			s.save(s.NewDelete(0))
			s.flush()
			return [2]wire.Version{}
		},
		"relocation": func(s relayScript, old wire.Version) [2]wire.Version {
			s.requireRewriteResult(s.startRewrite(s.getLeader(), relocateAll), true)
			return [2]wire.Version{old}
		},
		"import": func(s relayScript, old wire.Version) [2]wire.Version {
			_, err := s.Import(s.getLeader(), []history.KeyIndex{1}, objectSize)
			s.require(err == nil, "Import: %v", err)
			imported, _ := s.sendRequest(s.getLeader(), &wire.ReadRequest{Group: s.getDescriptor().Group, Key: sim.GetKeyName(1)}).(*wire.ReadReply)
			s.require(imported != nil && imported.Version != 0, "the imported key is %+v", imported)
			return [2]wire.Version{old, imported.Version}
		},
		"rotation": func(s relayScript, old wire.Version) [2]wire.Version {
			// As a member of the new group, the relay would send its query to itself.
			dropMessages(s.fixture, func(sent message, _ *wire.ProbeRequest) bool { return sent.to == s.relay })
			s.rotate(1)
			return [2]wire.Version{old, put(s, 1)}
		},
	} {
		for _, isPaged := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s isPaged=%t", name, isPaged), func(t *testing.T) {
				s := startRelayScript(t, wire.RelayForShard, relayWeight)
				old := put(s, 0)
				if isPaged {
					s.flush()
				}
				s.warmUp(0, old)
				s.requireVersion(s.startRead(1), 0)
				expected := change(s, old)
				s.requireCachedQuery(func() {
					for key, replies := range []*rule{s.startRead(0), s.startRead(1)} {
						s.requireVersion(replies, expected[key])
					}
				})
			})
		}
	}
}

func (s relayScript) requireCachedQuery(runReads func()) {
	s.t.Helper()
	queries := recordMessages(s.fixture, func(sent message, request *wire.LocateRequest) bool {
		return sent.from == s.relay && len(request.Ranges) > 0 && request.Ranges[0].CachedVersion != 0
	})
	runReads()
	s.require(len(queries.messages) > 0, "the cached range had expired")
}

func (s relayScript) requireRelayedValue(expected []byte) {
	s.t.Helper()
	reply, _ := s.waitForReply(s.startRead(0)).(*wire.ReadReply)
	s.require(reply != nil && bytes.Equal(reply.Value, expected), "the relay returned %+v, expected the value %x", reply, expected)
}

func TestCachedRangeFollowsARestore(t *testing.T) {
	for _, isPaged := range []bool{false, true} {
		s := startRelayScript(t, wire.RelayForShard, relayWeight)
		restore, old := resetScript{fixture: s.fixture, via: s.getLeader()}, s.save(s.NewPut(0, objectSize))
		if isPaged {
			s.flush()
		}
		s.warmUp(0, old.Result.Version)
		restore.raiseFloors(&wire.RestoreStart{Version: 7 << wire.VersionGenerationShift, RestoringGeneration: 7})
		s.requireCachedQuery(func() {
			_, isRefusal := s.waitForReply(s.startRead(0)).(*wire.Refusal)
			s.require(isRefusal, "the relay answered during the restore")
		})
		request := api.ImportRequest{
			ID: restore.newWrite("").ID, Entries: []api.ImportEntry{{Key: sim.GetKeyName(0), Value: []byte("restored")}}, RestoreGeneration: 7, TokenHash: s.Genesis.Tokens[0].Hash,
		}
		_, err := callNode(s.fixture, restore.via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
		s.require(err == nil, "Import: %v", err)
		restore.finishRestore(7)
		s.RunFor(2 * time.Second)
		s.requireCachedQuery(func() { s.requireRelayedValue([]byte("restored")) })
	}
}

// Every member loses a write, and gives its version to the next one.
func TestCachedRangeHasNoValueOfALostWrite(t *testing.T) {
	s := startRelayScript(t, wire.RelayForShard, relayWeight)
	s.ExceedFaultBound()
	rollBackDisks, lost := s.saveDisks(s.getMembers()...), s.save(s.NewPut(0, inlineSize))
	s.warmUp(0, lost.Result.Version)
	s.DiscardHistory()
	rollBackDisks()
	current := s.save(s.NewPut(0, inlineSize))
	s.require(current.Result.Version == lost.Result.Version, "the write has version %d, expected %d again", current.Result.Version, lost.Result.Version)
	s.requireCachedQuery(func() { s.requireRelayedValue(current.Request.Value) })
}

// Slow replies have raised the coordinator's estimate of the latency to its maximum.
func TestTwoSilentRelaysTakeAThirdOfTheReadTimeout(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.ReadWeight = 72, 5, relayWeight
	f := startFixture(t, config)
	write, via := f.save(f.NewPut(0, inlineSize)), f.getNonMembers()[0]
	f.requireValue(via, 0, write)
	for range 8 {
		replies := dropMessages(f, func(sent message, _ *wire.ReadReply) bool { return sent.to == via })
		read := f.startGet(via, 0)
		f.RunFor(700 * time.Millisecond)
		f.releaseMessages(replies)
		_, err := read.wait(f)
		f.require(err == nil, "a slow read returned %v", err)
	}
	silentCount := 0
	dropMessages(f, func(sent message, request *wire.ReadRequest) bool {
		if sent.from == via && request.Relay == wire.RelayForKey {
			silentCount++
			return silentCount <= 2
		}
		return false
	})
	startedAt := f.Now()
	f.requireValue(via, 0, write)
	f.require(silentCount == 3 && f.Now()-startedAt < api.ReadTimeout/3, "the read asked %d relays and took %v", silentCount, f.Now()-startedAt)
}

func TestShardRelayLeavesLargerValuesToTheCoordinator(t *testing.T) {
	for size, expectsValue := range map[int]bool{2 << 10: true, 8 << 10: false} {
		s := startRelayScript(t, wire.RelayForShard, 1)
		s.save(s.NewPut(0, size))
		reply, _ := s.waitForReply(s.startRead(0)).(*wire.ReadReply)
		s.require(reply != nil && (len(reply.Value) == size) == expectsValue && (reply.Reference == nil) == expectsValue, "for %d bytes the reply is %+v", size, reply)
	}
}

// All relays of an attacked page start without it, and its few roots cannot answer a lookup for each of their reads.
func TestBatchOfOnePageWaitsForThatPage(t *testing.T) {
	const keyCount, maxLookupCount = 40, 3
	config := newConfig()
	config.NodeCount, config.CacheSize = 12, 1<<20
	s := relayScript{fixture: startFixture(t, config), kind: wire.RelayForShard, weight: 1}
	s.putKeys(1, inlineSize)
	s.flush()
	s.relay = excludeNodes(s.getNonMembers(), s.getEntry(0).PageHolders...)[0]
	lookups := recordMessages(s.fixture, func(sent message, _ *wire.LookupRequest) bool { return sent.from == s.relay })
	var reads []*rule
	for key := range history.KeyIndex(keyCount) {
		reads = append(reads, s.startRead(key+1))
	}
	for _, replies := range reads {
		s.requireVersion(replies, 0)
	}
	s.require(len(lookups.messages) <= maxLookupCount, "%d reads caused %d lookups, expected at most %d", keyCount, len(lookups.messages), maxLookupCount)
}
