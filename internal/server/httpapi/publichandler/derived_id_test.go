package publichandler

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestCollidingDerivedIDIsReplaced(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		var first *api.WriteRequest
		f.ConfigureBackend(func() {
			f.Backend.OnWrite = func(request api.WriteRequest, done func(api.WriteResult, error)) {
				if first == nil {
					first = &request
				}
				if request.IDSalt == first.IDSalt || request.ID == first.ID {
					done(api.WriteResult{Outcome: api.OutcomeNotAttempted}, api.ErrWriteIDReused)
				} else {
					done(f.Backend.WriteNow(request))
				}
			}
		})
		f.Send(http.MethodPut, "/v1/kv/key", "value", "Authorization: Bearer "+fakebackend.AdminSecret).ExpectStatus(http.StatusOK)
	})
}

// Among 20,000 random nonces of 24 bits, 12 pairs are equal on average.
func TestIdenticalRequestsGetDistinctDerivedIDs(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	const requestCount = 20_000
	ids := map[wire.WriteID]bool{}
	f.ConfigureBackend(func() {
		f.Backend.OnWrite = func(request api.WriteRequest, done func(api.WriteResult, error)) {
			ids[request.ID] = true
			done(api.WriteResult{Outcome: api.OutcomeSaved, Version: 1}, nil)
		}
	})
	for range requestCount {
		f.Send(http.MethodPut, "/v1/kv/key", "value", "Authorization: Bearer "+fakebackend.AdminSecret).ExpectStatus(http.StatusOK)
	}
	f.ConfigureBackend(func() {
		if len(ids) != requestCount {
			t.Errorf("%d identical requests got %d distinct IDs", requestCount, len(ids))
		}
	})
}

// nonceTestTime is 50 ms before the end of an interval.
var nonceTestTime = time.Date(2027, 1, 1, 0, 0, 59, 950e6, time.UTC)

func newNonceStatus(id, maxID wire.NodeID) api.NodeStatus {
	return api.NodeStatus{ID: id, Nodes: []wire.Node{{ID: 0}, {ID: maxID}}}
}

func allocateDerivedID(t *testing.T, allocator *nonceAllocator, status api.NodeStatus, now time.Time) (wire.WriteID, time.Duration) {
	t.Helper()
	source, delay, err := allocator.allocateNonce(status, now, 0)
	if err != nil {
		t.Fatalf("allocateNonce of node %d at %v returned %v", status.ID, now, err)
	}
	id := wire.DeriveWriteID(source, "key", 1)
	if lead := id.GetTimestamp().ToTime().Sub(now.Add(delay)); lead <= -maxSlotAge-time.Millisecond || lead >= wire.DerivedIDInterval {
		t.Fatalf("the ID is %v ahead of its use, expected the end of the current interval", lead)
	}
	return id, delay
}

func TestDerivedIDsAreDistinctAcrossNodesAndRestarts(t *testing.T) {
	for _, maxID := range []wire.NodeID{2, 4, 255, 4095} {
		ids := map[wire.WriteID]bool{}
		for _, node := range []wire.NodeID{0, 1, maxID} {
			status, now := newNonceStatus(node, maxID), nonceTestTime
			for range 3 {
				allocator := &nonceAllocator{}
				var maxDelay time.Duration
				for index := range 20 {
					// Each second request has an earlier time, as after a new measurement.
					id, delay := allocateDerivedID(t, allocator, status, now.Add(-time.Duration(index%2)*time.Millisecond))
					if ids[id] || id[len(id)-1]%2 != 0 {
						t.Fatalf("node %d of %d got the used or odd ID %x", node, maxID, id)
					}
					ids[id], maxDelay = true, max(maxDelay, delay)
				}
				now = now.Add(maxDelay + 40*time.Millisecond)
			}
		}
	}
}

func TestDerivedIDsAreDistinctAcrossRosterChanges(t *testing.T) {
	allocator, ids := &nonceAllocator{}, map[wire.WriteID]bool{}
	for index := range 1000 {
		id, _ := allocateDerivedID(t, allocator, newNonceStatus(1, []wire.NodeID{2, 64, 5}[index%3]), nonceTestTime)
		if ids[id] {
			t.Fatalf("request %d got the used ID %x", index, id)
		}
		ids[id] = true
	}
}

func TestIdenticalRequestsBeyondMaxNonceDelayAreRefused(t *testing.T) {
	for _, maxID := range []wire.NodeID{4095, 65535} {
		allocator, status := &nonceAllocator{}, newNonceStatus(1, maxID)
		var err error
		for range 100 {
			_, _, err = allocator.allocateNonce(status, nonceTestTime, 0)
		}
		if !errors.Is(err, api.ErrOverloaded) {
			t.Errorf("request 100 with %d nodes returned %v, expected ErrOverloaded", maxID, err)
		}
		if _, delay, err := allocator.allocateNonce(status, nonceTestTime, 1); delay != 0 || err != nil {
			t.Errorf("a different request returned the delay %v and %v, expected neither", delay, err)
		}
		allocateDerivedID(t, allocator, status, nonceTestTime.Add(maxNonceDelay))
	}
}

func TestDerivedIDAfterABackwardClockStepRepeatsNoTick(t *testing.T) {
	allocator, status := &nonceAllocator{}, newNonceStatus(1, 2)
	first, _ := allocateDerivedID(t, allocator, status, nonceTestTime)
	allocateDerivedID(t, allocator, status, nonceTestTime.Add(time.Hour))
	if id, delay := allocateDerivedID(t, allocator, status, nonceTestTime); id == first || delay != 0 {
		t.Errorf("got the ID %x and the delay %v, expected another ID than %x and no delay", id, delay, first)
	}
}

func TestDerivedIDIsDistinctAfterARestartWithAnEarlierTime(t *testing.T) {
	status := newNonceStatus(1, 2)
	first, _ := allocateDerivedID(t, &nonceAllocator{}, status, nonceTestTime)
	var violation error
	if second, _ := allocateDerivedID(t, &nonceAllocator{}, status, nonceTestTime); second == first {
		violation = fmt.Errorf("two requests got the ID %x", first)
	}
	knownbug.ExpectFailure(t, "bug-derived-id-collision", violation)
}
