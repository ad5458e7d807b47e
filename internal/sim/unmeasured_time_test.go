package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// restartWithoutClusterTime restarts all 3 nodes, and node 0 with the clock offset. Node 2 exchanges no clock readings.
func restartWithoutClusterTime(f *fixture, offset time.Duration) {
	dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.to == 2 || sent.from == 2 })
	f.Crash(0, 1, 2)
	f.StepClock(0, offset)
	f.Restart(0, 1, 2)
	f.RunFor(20 * time.Second)
	_, err := runCall(f, 0, api.Operations.MeasureClusterTime)
	f.require(errors.Is(err, api.ErrNoClusterTime), "MeasureClusterTime returned %v, expected ErrNoClusterTime", err)
}

func startThreeNodeFixture(t *testing.T) *fixture {
	config := newFeedConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 3, 3, 3
	config.PerformsNodeSteps = true
	return startFixture(t, config)
}

func TestTokenExpiryFollowsTheBoundsOfTheClusterTime(t *testing.T) {
	f := startThreeNodeFixture(t)
	now := wire.NewTimestamp(f.GetWallTime())
	tokens := []wire.Token{
		{Hash: wire.Digest{1}, Roles: wire.RoleWrite, ExpiresAt: now.Add(5 * time.Second)},
		{Hash: wire.Digest{2}, Roles: wire.RoleWrite, ExpiresAt: now.Add(time.Hour)},
		{Hash: wire.Digest{3}, Roles: wire.RoleWrite, ExpiresAt: now.Add(3 * time.Hour)},
	}
	f.updateCatalog(api.CatalogUpdate{PutTokens: tokens})
	restartWithoutClusterTime(f, 2*time.Hour)
	for index, expected := range []error{api.ErrUnauthenticated, api.ErrNoClusterTime, nil} {
		_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Token, error)) {
			operations.Authorize(tokens[index].Hash, wire.RoleWrite, done)
		})
		f.require(errors.Is(err, expected), "token %d got %v, expected %v", index, err, expected)
	}
}

func TestChangeIsNotDatedByAnUnverifiedClock(t *testing.T) {
	f := startThreeNodeFixture(t)
	consumer := f.startConsumer()
	restartWithoutClusterTime(f, time.Hour)
	writtenAt := f.GetWallTime()
	f.saveVia(0, f.NewPut(0, inlineSize))
	err := consumer.CompareWithCluster(1)
	f.require(err == nil, "the mirror differs: %v", err)
	timeError := consumer.ListChanges(0)[0].Time.ToTime().Sub(writtenAt)
	f.require(timeError.Abs() < time.Second, "the time of the change is wrong by %v", timeError)
}

func TestSlowUnverifiedClockShortensNoResult(t *testing.T) {
	const lag = 18 * time.Minute
	f := startThreeNodeFixture(t)
	restartWithoutClusterTime(f, -lag)
	write := f.NewPut(0, inlineSize)
	write.Request.ID = write.Request.ID.WithTimestamp(wire.NewTimestamp(f.GetWallTime().Add(-lag)))
	f.saveVia(0, write)
	f.RunFor(3 * time.Minute)
	result, err := runCall(f, 1, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Resolve(api.ResolveRequest{ID: write.Request.ID, Key: write.Request.Key, TokenHash: write.Request.TokenHash}, done)
	})
	f.require(err == nil && result.Outcome == api.OutcomeSaved, "got %+v and %v, expected the saved result", result, err)
}

func TestNodeJoinsWhileTheRemainingClocksDiffer(t *testing.T) {
	f := startThreeNodeFixture(t)
	restartWithoutClusterTime(f, 2*time.Second)
	entry := f.readCurrentCatalog().Nodes[1]
	entry.PendingSteps = wire.StepJoin
	f.updateCatalog(api.CatalogUpdate{PutNodes: []wire.Node{entry}})
	f.pollUntil("the join", func() bool { return f.readCurrentCatalog().Nodes[1].PendingSteps == 0 })
}

// The first floor is 41 minutes ahead, and the IDs are resolved while the leader corrects it.
func TestIDBelowACorrectableFloorIsNotReportedAsExpired(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 3, 0, 0
	config.GetInitialRecords = func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
		genesis.CreatedAt = genesis.CreatedAt.Add(time.Hour)
		return nil
	}
	f := newFixture(t, config)
	var results []*future[api.WriteResult]
	for index := range 300 {
		request, result := f.NewPut(0, inlineSize).Request, new(future[api.WriteResult])
		sim.StartCall(f.Cluster, wire.NodeID(index%3), func(operations api.Operations, done func(api.WriteResult, error)) {
			operations.Resolve(api.ResolveRequest{ID: request.ID, Key: request.Key, TokenHash: request.TokenHash}, done)
		}, result.complete)
		results = append(results, result)
		f.RunFor(10 * time.Millisecond)
	}
	for index, call := range results {
		result, err := call.wait(f)
		f.require(result.Outcome != api.OutcomeExpired, "ID %d got %+v and %v", index, result, err)
	}
	f.saveVia(0, f.NewPut(1, inlineSize))
}
