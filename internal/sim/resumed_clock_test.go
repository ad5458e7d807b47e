package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// runWithResumedNodes pauses the leader, a follower, or a node outside the group for 18 minutes in which its clocks stop,
// and token expires. test starts when it resumes.
func runWithResumedNodes(t *testing.T, test func(f *fixture, resumed, other wire.NodeID, token wire.Digest)) {
	const pauseDuration = 18 * time.Minute
	for _, role := range []string{"leader", "follower", "outsider"} {
		t.Run(role, func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.GroupSize = 12, 3
			f := startFixture(t, config)
			token := wire.Token{Hash: wire.Digest{7}, Roles: wire.RoleWrite, ExpiresAt: wire.NewTimestamp(f.GetWallTime().Add(time.Minute))}
			f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}})
			f.RunFor(5 * time.Second)
			members := f.getMembers()
			outsiders := slices.DeleteFunc(f.ListNodes(), func(node wire.NodeID) bool { return slices.Contains(members, node) })
			resumed := map[string]wire.NodeID{"leader": f.getLeader(), "follower": f.getFollowers()[0], "outsider": outsiders[0]}[role]
			f.Pause(resumed)
			f.RunFor(pauseDuration)
			f.GetMachine(resumed).RewindClocks(pauseDuration)
			f.Resume(resumed)
			test(f, resumed, outsiders[1], token.Hash)
		})
	}
}

func TestResumedNodeAppliesNoWriteWithoutAnIDTwice(t *testing.T) {
	runWithResumedNodes(t, func(f *fixture, resumed, other wire.NodeID, _ wire.Digest) {
		f.pollUntil("a saved write", func() bool {
			result, _ := f.sendWithoutID(resumed)
			return result.Outcome == api.OutcomeSaved
		})
		script := resetScript{fixture: f, via: other}
		script.saveValue("key", []byte("later"))
		f.RunFor(5 * time.Minute)
		result, err := f.sendWithoutID(other)
		f.require(errors.Is(err, api.ErrWriteIDRequired), "the copy returned %+v and %v", result, err)
		script.requireValue("key", []byte("later"))
	})
}

func TestResumedNodeSavesNoWriteOfAnExpiredToken(t *testing.T) {
	runWithResumedNodes(t, func(f *fixture, resumed, _ wire.NodeID, token wire.Digest) {
		// The late ID is current by the stopped clock, so only the token can stop the write.
		write := f.NewPut(0, inlineSize)
		write.Request.TokenHash, write.Request.ID = token, write.Request.ID.WithTimestamp(wire.NewTimestamp(f.GetWallTime().Add(-17*time.Minute)))
		result, err := f.Attempt(resumed, write)
		f.require(err != nil, "got %+v, expected an error", result)
	})
}

func TestResumedNodeSoonRefusesAnExpiredToken(t *testing.T) {
	runWithResumedNodes(t, func(f *fixture, resumed, _ wire.NodeID, token wire.Digest) {
		var err error
		for range 4 {
			f.RunFor(time.Second)
			_, err = runCall(f, resumed, func(operations api.Operations, done func(wire.Token, error)) {
				operations.Authorize(token, wire.RoleWrite, done)
			})
		}
		f.require(errors.Is(err, api.ErrUnauthenticated), "Authorize returned %v after 4 s", err)
	})
}

func TestResumedNodeAcceptsACurrentWriteID(t *testing.T) {
	runWithResumedNodes(t, func(f *fixture, resumed, _ wire.NodeID, _ wire.Digest) {
		_, err := f.Attempt(resumed, f.NewPut(0, inlineSize))
		f.require(!errors.Is(err, api.ErrWriteIDInFuture), "the write returned %v", err)
	})
}

func TestResumedNodeAdmitsNoExpiredTokenAtOnce(t *testing.T) {
	runWithResumedNodes(t, func(f *fixture, resumed, _ wire.NodeID, token wire.Digest) {
		_, err := runCall(f, resumed, func(operations api.Operations, done func(wire.Token, error)) {
			operations.Authorize(token, wire.RoleWrite, done)
		})
		var violation error
		if err == nil {
			violation = errors.New("the node admitted the expired token")
		}
		knownbug.ExpectFailure(f.t, "bug-resumed-node-keeps-old-time", violation)
	})
}
