package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	// One of seedsPerFollowedSeed seeds has seedFollowerCount followers, of up to maxSeedFollowedKeys keys each.
	seedsPerFollowedSeed, seedFollowerCount, maxSeedFollowedKeys = 2, 6, 4
	// meanMoveInterval separates the moves of a follower to another node without a cause.
	meanMoveInterval = 700 * time.Millisecond
)

// startSeedFollowers adds followers that record the history. Past the bound, a version may go back.
func (r *seedRun) startSeedFollowers() {
	if seed := r.Config.Seed; seed%seedsPerFollowedSeed != 0 || seed >= firstPastBoundSeed && seed < firstOperatorSeed {
		return
	}
	set := r.StartFollowers()
	for range seedFollowerCount {
		var keys []history.KeyIndex
		for range 1 + set.random.IntN(maxSeedFollowedKeys) {
			keys = append(keys, r.workload.drawKeyFrom(set.random))
		}
		slices.Sort(keys)
		added := set.AddFollower(slices.Compact(keys)...)
		added.RecordsHistory = true
		r.Schedule(simenv.DrawDuration(set.random, 0, 3*time.Second), added.Reconnect)
	}
	var moveFollower func()
	moveFollower = func() {
		drawElement(set.random, set.followers...).Reconnect()
		r.workload.schedule(drawInterval(set.random, meanMoveInterval), moveFollower)
	}
	r.workload.schedule(meanMoveInterval, moveFollower)
}

// requireCurrentFollowers requires a proof from after the faults for every follower.
func (r *seedRun) requireCurrentFollowers() {
	if r.followers == nil {
		return
	}
	now := r.Now()
	isBehind := func(f *Follower) bool { return f.currentAsOf < now }
	if !r.RunUntil(func() bool { return !slices.ContainsFunc(r.followers.followers, isBehind) }, progressTimeout) && r.GetFailure() == nil {
		behind := r.followers.followers[slices.IndexFunc(r.followers.followers, isBehind)]
		r.Fail(fmt.Errorf("a follower got no proof within %v without faults: %w", progressTimeout, behind.EndError))
	}
}
