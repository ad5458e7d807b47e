package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const feedShardCount = 20

// fakeFeed has changeCount changes in each shard, and returns one for each shard in a response.
type fakeFeed struct {
	mutex              sync.Mutex
	changeCount        uint64
	unavailableShard   wire.ShardID
	problem            *publicapi.Problem
	clockSteppedBackAt time.Time
}

func (f *fakeFeed) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fakeFeed) respond(body []byte) behaviour {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var request publicapi.ChangesRequest
	if err := json.Unmarshal(body, &request); err != nil || f.problem != nil {
		return sendProblem(f.problem, "")
	}
	cursor, _ := publicapi.DecodeCursor(request.Cursor)
	for shard := wire.ShardID(1); request.Cursor == "" && shard <= feedShardCount; shard++ {
		cursor.Shards = append(cursor.Shards, wire.ShardCursor{Shard: shard, IsScanning: true})
	}
	response := publicapi.ChangesResponse{IsCaughtUp: true, ClockSteppedBackAt: f.clockSteppedBackAt}
	for index := range cursor.Shards {
		switch shard := &cursor.Shards[index]; {
		case shard.Shard == f.unavailableShard:
			response.UnavailableShards, response.IsCaughtUp = []int{int(shard.Shard)}, false
		case shard.Position.Generation == 0:
			shard.Position.Generation, response.IsCaughtUp = 1, false
		case shard.Position.Sequence < f.changeCount:
			shard.IsScanning = false
			shard.Position.Sequence++
			response.Changes = append(response.Changes, publicapi.Change{JSONKey: publicapi.NewJSONKey(fmt.Sprint(shard.Shard)), Version: shard.Position.Sequence})
			response.IsCaughtUp = false
		default:
			shard.CompleteUntil = wire.NewTimestamp(time.Now())
		}
	}
	response.Cursor = publicapi.EncodeCursor(&cursor)
	return func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(response) }
}

// feedConsumer requires the versions of each key to be consecutive.
type feedConsumer struct {
	*testing.T
	feed     *Feed
	last     ChangeBatch
	versions map[string]uint64
}

// startFeedConsumer returns a consumer of a cluster of three nodes, of which the first drops every request.
func startFeedConsumer(t *testing.T, source *fakeFeed) (*feedConsumer, *fakeNetwork) {
	network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
		if received.node == 0 {
			return dropRequest
		}
		return source.respond(received.body)
	})
	consumer := &feedConsumer{T: t, versions: map[string]uint64{}}
	consumer.openFeed(network.client)
	return consumer, network
}

func (c *feedConsumer) openFeed(client *Client) {
	feed, err := client.OpenFeed(FeedOptions{Cursor: c.last.Cursor, Timeout: 10 * time.Second})
	if c.feed = feed; err != nil {
		c.Fatal(err)
	}
	c.Cleanup(feed.Close)
}

func (c *feedConsumer) readBatch() error {
	batch, err := c.feed.Next(c.Context())
	if err == nil {
		c.last = batch
	}
	for _, change := range batch.Changes {
		if c.versions[change.Key]++; change.Version != c.versions[change.Key] {
			c.Fatalf("got version %d of key %s, expected %d", change.Version, change.Key, c.versions[change.Key])
		}
	}
	return err
}

func (c *feedConsumer) readUntilCaughtUp() (err error) {
	for err = c.readBatch(); err == nil && !c.last.IsCaughtUp; {
		err = c.readBatch()
	}
	return err
}

func (c *feedConsumer) requireVersions(shardCount int, expected uint64) {
	c.Helper()
	for key, version := range c.versions {
		if version != expected || len(c.versions) != shardCount {
			c.Fatalf("key %s has version %d among %d keys, expected %d among %d", key, version, len(c.versions), expected, shardCount)
		}
	}
}

func TestFeedContinuesFromTheCursorOfAnyBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consumer, network := startFeedConsumer(t, &fakeFeed{changeCount: 30})
		for round := range 10 {
			for range round {
				if err := consumer.readBatch(); err != nil {
					t.Fatal(err)
				}
			}
			consumer.feed.Close()
			consumer.openFeed(network.client)
		}
		if err := consumer.readUntilCaughtUp(); err != nil || !consumer.last.HasAllCurrentKeys || consumer.last.CompleteUntil.IsZero() {
			t.Fatalf("the last batch is %+v, with error %v", consumer.last, err)
		}
		consumer.requireVersions(feedShardCount, 30)
	})
}

func TestBatchReportsABackwardStepOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := time.Now()
		consumer, _ := startFeedConsumer(t, &fakeFeed{changeCount: 1, clockSteppedBackAt: expected})
		if err := consumer.readUntilCaughtUp(); err != nil || !consumer.last.ClockSteppedBackAt.Equal(expected) {
			t.Errorf("got %v and error %v, expected %v", consumer.last.ClockSteppedBackAt, err, expected)
		}
	})
}

func TestUnavailableShardDelaysNoOtherAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeFeed{changeCount: 5, unavailableShard: 7}
		consumer, _ := startFeedConsumer(t, source)
		// The fake answers like a node of format 7, whose first cursor lacks the position of that shard.
		if err := consumer.readBatch(); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("a new cursor got %v, expected ErrUnavailable", err)
		}
		source.update(func() { source.unavailableShard = 0 })
		if err := consumer.readBatch(); err != nil {
			t.Fatal(err)
		}
		source.update(func() { source.unavailableShard = 7 })
		if err := consumer.readUntilCaughtUp(); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("got %v, expected ErrUnavailable", err)
		}
		consumer.requireVersions(feedShardCount-1, 5)
		if last := consumer.last; last.HasAllCurrentKeys || last.IsCaughtUp || !last.CompleteUntil.IsZero() || slices.IndexFunc(last.ShardsCompleteUntil, time.Time.IsZero) != 6 {
			t.Errorf("the last batch is %+v, expected that only shard 7 is incomplete", last)
		}
		source.update(func() { source.unavailableShard = 0 })
		if err := consumer.readUntilCaughtUp(); err != nil {
			t.Fatal(err)
		}
		consumer.requireVersions(feedShardCount, 5)
	})
}

func TestFeedThatIsNotReadSendsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consumer, network := startFeedConsumer(t, &fakeFeed{changeCount: 1000})
		if err := errors.Join(consumer.readBatch(), consumer.readBatch()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		requestCount := len(network.getRequests())
		time.Sleep(time.Minute)
		if added := len(network.getRequests()) - requestCount; added > 0 {
			t.Errorf("the feed sent %d requests ahead of its consumer", added)
		}
	})
}

func TestRefusalEndsTheFeed(t *testing.T) {
	for _, problem := range []*publicapi.Problem{publicapi.ErrCursorExpired, publicapi.ErrUnauthenticated} {
		synctest.Test(t, func(t *testing.T) {
			source := &fakeFeed{changeCount: 1000}
			consumer, _ := startFeedConsumer(t, source)
			if err := consumer.readBatch(); err != nil {
				t.Fatal(err)
			}
			source.update(func() { source.problem = problem })
			first := consumer.readUntilCaughtUp()
			source.update(func() { source.problem = nil })
			if second := consumer.readBatch(); !errors.Is(first, problem) || !errors.Is(second, problem) {
				t.Errorf("got %v and then %v, expected %v twice", first, second, problem)
			}
		})
	}
}
