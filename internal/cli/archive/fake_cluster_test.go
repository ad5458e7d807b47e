package archive

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	thief    = "1111111111111111"
	newsroom = "2222222222222222"
	operator = "3333333333333333"
	// absent is the value of a deletion in these tests.
	absent = "(absent)"
)

var testSharding = client.Sharding{ClusterID: "test-cluster", ShardCount: 3}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("expected an error with %q, got %v", text, err)
	}
}

// fakeCluster is a Source whose cursor is an index of log. It needs a synctest bubble.
type fakeCluster struct {
	mutex   sync.Mutex
	log     []Change
	current map[string]Change
	tokens  []wire.Token
	// key signs and verifies the archive.
	key *signing.Key
	// minCursor is the least cursor that has not expired.
	minCursor int
	// beforeShardScan, unless nil, is called for each shard of a backup. feedError fails every read of the feed.
	beforeShardScan func(shard int) error
	feedError       error
}

// newToken returns a token that ancestors have created, of which the first is the cluster's first token.
func newToken(id string, roles wire.Roles, ancestors ...string) wire.Token {
	ids := wire.TokenIDList(strings.Join(ancestors, " "))
	token := wire.Token{Roles: roles, Issuer: string(ids), Ancestors: ids, AncestorLineages: ids, IsFromFirstToken: len(ancestors) > 0}
	_, _ = hex.Decode(token.Hash[:], []byte(id+"ff"))
	return token
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{key: newTestKey(1), current: map[string]Change{}, tokens: []wire.Token{newToken(thief, wire.RoleWrite), newToken(newsroom, wire.RoleWrite), newToken(operator, wire.AllRoles)}}
}

func (c *fakeCluster) applyLocked(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

// write takes a millisecond, so that every change has its own time.
func (c *fakeCluster) write(tokenID, key, value string) {
	time.Sleep(time.Millisecond / 2)
	change := Change{Key: key, Value: []byte(value), TokenID: tokenID}
	if value == absent {
		change.Value, change.IsDeleted = nil, true
	}
	c.addChange(change)
	time.Sleep(time.Millisecond / 2)
}

func (c *fakeCluster) addChange(change Change) {
	c.applyLocked(func() {
		change.Version, change.Time = uint64(len(c.log)+1), time.Now().UTC()
		c.log, c.current[change.Key] = append(c.log, change), change
	})
}

func (c *fakeCluster) expireCursors() { c.applyLocked(func() { c.minCursor = len(c.log) }) }

func (c *fakeCluster) getValues() map[string]string {
	values := map[string]string{}
	c.applyLocked(func() {
		for key, change := range c.current {
			if !change.IsDeleted {
				values[key] = string(change.Value)
			}
		}
	})
	return values
}

type fakeFeed struct {
	cluster    *fakeCluster
	index      int
	nextPollAt time.Time
}

func (c *fakeCluster) OpenFeed(cursor string) (_ Feed, err error) {
	feed := &fakeFeed{cluster: c}
	if c.applyLocked(func() { feed.index = len(c.log) }); cursor != "" {
		feed.index, err = strconv.Atoi(cursor)
	}
	return feed, err
}

func (feed *fakeFeed) Next(ctx context.Context) (batch client.ChangeBatch, err error) {
	err = sleep(ctx, time.Until(feed.nextPollAt))
	c := feed.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err != nil || ctx.Err() != nil:
		return batch, ctx.Err()
	case c.feedError != nil:
		return batch, c.feedError
	case feed.index < c.minCursor:
		return batch, client.ErrCursorExpired
	}
	end := min(len(c.log), feed.index+100)
	batch = client.ChangeBatch{Changes: slices.Clone(c.log[feed.index:end]), Cursor: strconv.Itoa(end), IsCaughtUp: end == len(c.log)}
	if feed.index = end; batch.IsCaughtUp {
		batch.CompleteUntil, feed.nextPollAt = time.Now(), time.Now().Add(250*time.Millisecond)
		batch.ShardsCompleteUntil = slices.Repeat([]time.Time{batch.CompleteUntil}, testSharding.ShardCount)
	}
	return batch, nil
}

func (*fakeFeed) Close() {}

func (c *fakeCluster) CreateBackup(_ context.Context, path string) (backup.Summary, error) {
	summary := backup.Summary{ClusterID: testSharding.ClusterID, StartedAt: time.Now(), ShardVersions: map[int]uint64{}}
	var file bytes.Buffer
	output, _ := frames.NewWriter(&file, []byte("shiftkv backup\n\x01"))
	var beforeShardScan func(int) error
	c.applyLocked(func() { beforeShardScan = c.beforeShardScan })
	for _, shard := range testSharding.ListShards() {
		if beforeShardScan != nil {
			if err := beforeShardScan(shard); err != nil {
				return summary, err
			}
		}
		values, frame := c.getValues(), []byte{'E'}
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if testSharding.GetShard(key) == shard {
				summary.KeyCount, summary.ByteCount = summary.KeyCount+1, summary.ByteCount+int64(len(key)+len(values[key]))
				frame = entrycodec.Append(frame, client.Entry{Key: key, Value: []byte(values[key])})
			}
			if len(frame) > targetFrameSize {
				_, frame = output.WriteFrame(frame), frame[:1]
			}
		}
		_ = output.WriteFrame(frame)
	}
	for _, shard := range testSharding.ListShards() {
		c.applyLocked(func() { summary.ShardVersions[shard] = uint64(max(1, len(c.log))) })
	}
	document, _ := json.Marshal(summary)
	_ = output.WriteFrame(append([]byte{'S'}, c.key.SignDocument("backup", output.GetDigest(), document)...))
	return summary, os.WriteFile(path, file.Bytes(), 0o600)
}

func (c *fakeCluster) GetNewestWriteTime(context.Context, int) (newest time.Time, _ error) {
	c.applyLocked(func() { newest = c.log[len(c.log)-1].Time })
	return newest, nil
}

func (c *fakeCluster) ListTokens(context.Context) (snapshot client.TokenSnapshot, _ error) {
	c.applyLocked(func() {
		for _, token := range c.tokens {
			snapshot.CatalogVersion, snapshot.Tokens = snapshot.CatalogVersion+1, append(snapshot.Tokens, publicapi.NewTokenRecord(token))
		}
	})
	return snapshot, nil
}

func (c *fakeCluster) NewTokenRefresher(string) func(context.Context) (client.TokenSnapshot, error) {
	return c.ListTokens
}

// fakeWriter is an UndoWriter with the conditions of ClusterWriter.
type fakeWriter struct {
	cluster      *fakeCluster
	startVersion uint64
	writes       []func(ReportFunc) error
}

func (w *fakeWriter) AddWrite(entry client.Entry, outcome UndoOutcome, condition WriteCondition) error {
	w.writes = append(w.writes, func(report ReportFunc) error {
		var current Change
		w.cluster.applyLocked(func() { current = w.cluster.current[entry.Key] })
		if outcome == OutcomeRecreated && (!current.IsDeleted || current.Version > w.startVersion) || outcome != OutcomeRecreated && current.Version != condition.Version {
			return report(entry.Key, OutcomeConflict)
		}
		w.cluster.addChange(Change{Key: entry.Key, Value: entry.Value, IsDeleted: outcome == OutcomeDeleted, TokenID: operator})
		return report(entry.Key, outcome)
	})
	return nil
}

func (w *fakeWriter) Finish(_ context.Context, report ReportFunc) error {
	for _, write := range w.writes {
		if err := write(report); err != nil {
			return err
		}
	}
	return nil
}

// testArchive is a directory that follows a fakeCluster.
type testArchive struct {
	*fakeCluster
	t         testing.TB
	directory string
	options   FollowOptions
	// stopFollower is nil unless a follower runs.
	stopFollower func()
	events       []string
}

func newTestArchive(t *testing.T) *testArchive {
	a := &testArchive{fakeCluster: newFakeCluster(), t: t, directory: t.TempDir()}
	a.options = FollowOptions{Key: a.key, Retention: time.Hour, BaseInterval: time.Hour, ReportStatus: func(Status) {}, ReportEvent: func(message string) {
		a.applyLocked(func() { a.events = append(a.events, message) })
	}}
	t.Cleanup(a.stopFollowing)
	return a
}

func (a *testArchive) startFollowing() {
	ctx, cancel := context.WithCancel(context.Background())
	result, options := make(chan error), a.options
	go func() { result <- Follow(ctx, a.fakeCluster, testSharding, a.directory, options) }()
	a.stopFollower = func() {
		cancel()
		requireNoError(a.t, <-result)
	}
	a.waitForFollower()
}

// waitForFollower takes no real time.
func (a *testArchive) waitForFollower() { time.Sleep(2*pollInterval + time.Millisecond/4) }

func (a *testArchive) stopFollowing() {
	if a.stopFollower != nil {
		a.stopFollower()
		a.stopFollower = nil
	}
}

// causeGap makes writes that the archive never sees.
func (a *testArchive) causeGap(write func()) {
	a.waitForFollower()
	a.stopFollowing()
	write()
	a.write(newsroom, "written-in-gap", "value")
	a.expireCursors()
}

func (a *testArchive) readArchive(read func(*Archive) error) error {
	opened, err := OpenSigned(a.directory, "", a.key)
	if err != nil {
		return err
	}
	defer opened.Close()
	return read(opened)
}

func (a *testArchive) verifyArchive() (result Verification, err error) {
	err = a.readArchive(func(opened *Archive) (err error) {
		result, err = opened.Verify(context.Background(), func(int) {})
		return err
	})
	return result, err
}

type valueMap map[string]string

func (values valueMap) AddEntry(entry client.Entry) error {
	values[entry.Key] = string(entry.Value)
	return nil
}

func (values valueMap) DeleteKey(key string) error {
	delete(values, key)
	return nil
}

func (a *testArchive) readState(instant time.Time, prefix string) (valueMap, error) {
	values := valueMap{}
	return values, a.readArchive(func(opened *Archive) error {
		_, err := opened.ReadState(context.Background(), instant, prefix, values)
		return err
	})
}

func (a *testArchive) requireState(instant time.Time, prefix string, expected map[string]string) {
	a.t.Helper()
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	if actual, err := a.readState(instant, prefix); err != nil || !maps.Equal(actual, expected) {
		a.t.Fatalf("at %v with prefix %q: expected %.40q, got %.40q and error %v", instant, prefix, expected, actual, err)
	}
}

func (a *testArchive) runUndo(options UndoOptions, isDryRun bool) (result UndoResult, outcomes map[string]UndoOutcome, err error) {
	outcomes, options.OwnTokenID = map[string]UndoOutcome{}, operator
	if options.TokenIDs == nil {
		options.TokenIDs = []string{thief}
	}
	options.ReportKey = func(key string, outcome UndoOutcome, _ string) error {
		outcomes[key] = outcome
		return nil
	}
	var writer UndoWriter
	if !isDryRun {
		a.applyLocked(func() { writer = &fakeWriter{cluster: a.fakeCluster, startVersion: uint64(len(a.log))} })
	}
	err = a.readArchive(func(opened *Archive) (err error) {
		result, err = opened.Undo(context.Background(), a.fakeCluster, testSharding.ClusterID, writer, options)
		return err
	})
	return result, outcomes, err
}
