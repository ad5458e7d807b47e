package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	// followerSweepInterval is the granularity with which followers notice a silent node.
	followerSweepInterval = 100 * time.Millisecond
	// These are the times of the Go client. A follower reconnects up to MaxReconnectJitter after its stream has ended, or its
	// proof has expired. While no node admits it, the interval between its attempts grows by attemptIntervalFactor.
	MaxReconnectJitter                     = time.Second
	minAttemptInterval, maxAttemptInterval = 500 * time.Millisecond, 5 * time.Second
	attemptIntervalFactor                  = 1.2
)

// FollowerSet runs the apps that follow keys, and checks what they get. It fails the cluster for a violation of W1 or W2.
type FollowerSet struct {
	// Delays has the time from the acknowledgement of each change to each of its followers. See CountUndelivered.
	Delays DelayHistogram
	// These count the streams that nodes have admitted, refused, and ended as unavailable, and that followers have left for their silence.
	OpenedCount, RefusedCount, UnavailableCount, SilentCount int
	// RequestCounts has the watches that each node has received.
	RequestCounts map[wire.NodeID]int
	// Intercept, unless nil, wraps each new stream, so that a test can plant a fault.
	Intercept func(api.Follower) api.Follower

	cluster   *Cluster
	random    *rand.Rand
	followers []*Follower
	timelines map[history.KeyIndex]*keyTimeline
}

// Follower is one app. It moves to a random node whenever its stream ends or is silent. Events have no delay, and a machine
// with a LossRate of 1 loses them all.
type Follower struct {
	// RecordsHistory adds each event to the history as a read, which also checks absent keys and the values.
	RecordsHistory bool
	// IsPinned makes the follower stay disconnected once its stream has ended. OmitsResume makes it send only its versions.
	IsPinned, OmitsResume bool
	// Client and ConnectionSize are those of api.WatchRequest.
	Client         uint64
	ConnectionSize int
	// ChangeCount and ProofCount count its events. EndError is the last refusal or end of a stream.
	ChangeCount, ProofCount int
	EndError                error

	set    *FollowerSet
	keys   []followedKey
	resume []byte
	// stream is nil while the follower waits to reconnect.
	stream          *followerStream
	attemptInterval time.Duration
	// currentAsOf is the time that its last proof names.
	currentAsOf time.Duration
}

// followerStream implements api.Follower.
type followerStream struct {
	follower *Follower
	via      wire.NodeID
	// startIndex identifies the process. stop is nil until that has admitted the stream.
	startIndex int
	stop       func()
	// startedAt is when the process got the request, and negative once an event was lost. The follower leaves at deadline.
	startedAt, deadline time.Duration
}

// StartFollowers returns the cluster's only FollowerSet. It sees the writes that are acknowledged from now on.
func (c *Cluster) StartFollowers() *FollowerSet {
	c.followers = &FollowerSet{RequestCounts: map[wire.NodeID]int{}, cluster: c, random: simenv.NewRandom(c.Config.Seed, followerRandomStream), timelines: map[history.KeyIndex]*keyTimeline{}}
	c.followers.sweepFollowers()
	return c.followers
}

// AddFollower returns a disconnected follower of distinct keys, with an address of its own.
func (s *FollowerSet) AddFollower(keys ...history.KeyIndex) *Follower {
	f := &Follower{set: s, Client: uint64(len(s.followers)), attemptInterval: minAttemptInterval, keys: make([]followedKey, len(keys))}
	for index, key := range keys {
		f.keys[index].timeline = s.getTimeline(key)
	}
	s.followers = append(s.followers, f)
	return f
}

// CountCurrent returns the number of followers for which IsCurrent is true.
func (s *FollowerSet) CountCurrent() (count int) {
	for _, f := range s.followers {
		if f.IsCurrent() {
			count++
		}
	}
	return count
}

func (s *FollowerSet) drawJitter() time.Duration {
	return simenv.DrawDuration(s.random, 0, MaxReconnectJitter)
}

func (s *FollowerSet) sweepFollowers() {
	c := s.cluster
	for _, f := range s.followers {
		switch stream := f.stream; {
		case stream == nil:
		case !stream.hasProcess() && stream.isReachable():
			f.handleFailure(ErrConnectionLost)
		case c.Now() >= stream.deadline && !f.IsPinned:
			s.SilentCount++
			f.EndError = ErrNoAnswer
			f.Reconnect()
		}
	}
	c.Schedule(followerSweepInterval, s.sweepFollowers)
}

// IsCurrent reports whether the follower has a stream, and a proof that is at most maxProofAge old.
func (f *Follower) IsCurrent() bool {
	return f.stream != nil && f.ProofCount > 0 && f.set.cluster.Now()-f.currentAsOf <= maxProofAge
}

// IsConnected reports whether the follower has a stream.
func (f *Follower) IsConnected() bool { return f.stream != nil }

// GetVersion returns the follower's version of the key at keyIndex, which is zero for an absent one.
func (f *Follower) GetVersion(keyIndex int) wire.Version { return f.keys[keyIndex].version }

// Reconnect is Connect with a random node. An app's endpoint list has no node that is removed or not added yet.
func (f *Follower) Reconnect() {
	nodes := f.set.cluster.nodes
	index := f.set.random.IntN(len(nodes))
	for skippedCount := 0; nodes[index].isDisabled && skippedCount < len(nodes); skippedCount++ {
		index = (index + 1) % len(nodes)
	}
	f.Connect(wire.NodeID(index))
}

// Connect replaces the follower's stream with one from node via.
func (f *Follower) Connect(via wire.NodeID) {
	f.Disconnect()
	target := f.set.cluster.nodes[via]
	stream := &followerStream{follower: f, via: via, startIndex: target.startIndex, deadline: f.set.cluster.Now() + f.attemptInterval}
	f.attemptInterval = min(time.Duration(float64(f.attemptInterval)*attemptIntervalFactor), maxAttemptInterval)
	if f.stream = stream; stream.isReachable() {
		target.machine.Submit(stream.startWatch)
	}
}

// Disconnect closes the follower's stream, if any.
func (f *Follower) Disconnect() {
	if stream := f.stream; stream != nil && stream.stop != nil && stream.hasProcess() {
		f.set.cluster.nodes[stream.via].machine.Submit(stream.stop)
	}
	f.stream = nil
}

func (f *Follower) handleFailure(err error) {
	f.Disconnect()
	if f.EndError = err; f.IsPinned {
		return
	}
	f.set.cluster.Schedule(f.attemptInterval-minAttemptInterval+f.set.drawJitter(), func() {
		if f.stream == nil {
			f.Reconnect()
		}
	})
}

func (s *followerStream) hasProcess() bool {
	target := s.follower.set.cluster.nodes[s.via]
	return target.protocol != nil && target.startIndex == s.startIndex
}

func (s *followerStream) isReachable() bool {
	return s.follower.set.cluster.nodes[s.via].machine.LossRate < 1
}

// isHeard reports whether an event reaches the follower. A stream that has lost one stays silent.
func (s *followerStream) isHeard() bool {
	if !s.isReachable() {
		s.startedAt = -1
	}
	return s.follower.stream == s && s.startedAt >= 0
}

func (s *followerStream) startWatch() {
	f, set := s.follower, s.follower.set
	if f.stream != s {
		return
	}
	request := api.WatchRequest{Keys: make([]api.WatchedKey, len(f.keys)), Client: f.Client, ConnectionSize: f.ConnectionSize, Follower: s}
	s.startedAt = set.cluster.Now()
	for index := range f.keys {
		key := &f.keys[index]
		request.Keys[index] = api.WatchedKey{Key: key.timeline.name, KnownVersion: key.version, HasKnownVersion: key.hasVersion}
	}
	if !f.OmitsResume {
		request.Resume = f.resume
	}
	if set.Intercept != nil {
		request.Follower = set.Intercept(s)
	}
	set.RequestCounts[s.via]++
	var err error
	if s.stop, err = set.cluster.nodes[s.via].protocol.Watch(request); err != nil {
		set.RefusedCount++
		f.handleFailure(err)
	} else {
		set.OpenedCount++
		s.deadline = s.startedAt + maxProofAge + set.drawJitter()
	}
}

// HandleChange implements api.Follower.
func (s *followerStream) HandleChange(keyIndex int, state *api.KeyState) {
	if f := s.follower; s.isHeard() {
		f.ChangeCount++
		f.checkChange(&f.keys[keyIndex], state, max(s.startedAt, f.currentAsOf))
	}
}

// HandleCurrent implements api.Follower.
func (s *followerStream) HandleCurrent(proof api.WatchProof) {
	if f := s.follower; s.isHeard() {
		f.checkProof(s.startedAt + proof.AsOf)
		f.ProofCount++
		f.resume, f.attemptInterval, f.currentAsOf = append(f.resume[:0], proof.Resume...), minAttemptInterval, s.startedAt+proof.AsOf
		s.deadline = f.currentAsOf + maxProofAge + f.set.drawJitter()
	}
}

// HandleEnd implements api.Follower.
func (s *followerStream) HandleEnd(err error, _ wire.ShardID) {
	if s.isHeard() {
		if errors.Is(err, api.ErrUnavailable) {
			s.follower.set.UnavailableCount++
		}
		s.follower.handleFailure(err)
	}
}
