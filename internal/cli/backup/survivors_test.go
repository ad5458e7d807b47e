package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newEntries(value string, keys ...string) (entries []entrycodec.Entry) {
	for _, key := range keys {
		entries = append(entries, entrycodec.Entry{Key: key, Value: []byte(value)})
	}
	return entries
}

func writeBackupFile(t *testing.T, summary Summary, entries []entrycodec.Entry) (path string) {
	var file bytes.Buffer
	output, err := newWriter(&file)
	path, output.summary = filepath.Join(t.TempDir(), "backup"), summary
	if err := errors.Join(err, output.addEntries(entries), output.finish(), os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFallbackSuppliesOnlyUnreadableKeys(t *testing.T) {
	entries := entrycodec.Append(nil, newEntries("new", "a", "c")...)
	lostRanges := publicapi.DescribeKeyRanges([]wire.KeyRange{wire.NewSingleKeyRange("g"), {Start: "c", End: "f"}})
	for cause, test := range map[string]struct {
		page     adminapi.SurvivorPage
		expected map[string]string
	}{
		causeNoCopy: {
			adminapi.SurvivorPage{Version: 1, Entries: entries, LostRanges: lostRanges, KnownKeys: [][]byte{[]byte("c"), []byte("d")}},
			map[string]string{"a": "new", "c": "new", "e": "old", "g": "old"},
		},
		causeUndecided: {adminapi.SurvivorPage{Version: 1, Entries: entries, UndecidedRanges: lostRanges}, map[string]string{"a": "new", "c": "new"}},
		causeDiverged:  {adminapi.SurvivorPage{Version: 1, Entries: entries, IsDiverged: true}, map[string]string{"a": "new", "c": "new"}},
		causeNoState: {
			adminapi.SurvivorPage{LostRanges: []publicapi.KeyRange{{}}},
			map[string]string{"b": "old", "c": "old", "d": "old", "e": "old", "f": "old", "g": "old"},
		},
		causeRestoring: {
			adminapi.SurvivorPage{Version: 1, Entries: entries, LacksRestoredKeys: true},
			map[string]string{"a": "new", "b": "old", "c": "old", "d": "old", "e": "old", "f": "old", "g": "old"},
		},
	} {
		t.Run(cause, func(t *testing.T) {
			path, survivors := filepath.Join(t.TempDir(), "salvaged"), Survivors{
				Sharding: client.Sharding{ClusterID: "cluster", ShardCount: 1}, LostNodes: []wire.NodeID{1},
				FallbackPath: writeBackupFile(t, Summary{ClusterID: "cluster", StartedAt: time.Unix(1, 0).UTC()}, newEntries("old", "b", "c", "d", "e", "f", "g")),
				ScanPage:     func(context.Context, adminapi.SurvivorScan) (adminapi.SurvivorPage, error) { return test.page, nil },
			}
			created, createError := CreateFromSurvivors(t.Context(), survivors, path)
			file, readError := os.ReadFile(path)
			entries, summary, decodeError := decodeBackup(file)
			if err := errors.Join(createError, readError, decodeError); err != nil {
				t.Fatal(err)
			}
			values := map[string]string{}
			for _, entry := range entries {
				values[entry.Key] = string(entry.Value)
			}
			if !maps.Equal(values, test.expected) || summary.Salvage.Losses[0].Cause != cause || !reflect.DeepEqual(summary.Salvage.Losses, created.Salvage.Losses) {
				t.Errorf("got %v and %+v, expected %v and %+v", values, summary.Salvage, test.expected, created.Salvage)
			}
			if count := int64(len(values)); created.KeyCount != count || summary.KeyCount != count {
				t.Errorf("KeyCount is %d in the result and %d in the file, expected %d", created.KeyCount, summary.KeyCount, count)
			}
			file[len(magic)] = formatVersion
			if _, _, err := decodeBackup(file); err == nil {
				t.Error("the file was accepted with the version of a complete backup")
			}
			if _, err := CreateFromSurvivors(t.Context(), survivors, survivors.FallbackPath); fmt.Sprint(err) != fmt.Sprintf("%q exists, and a salvaged backup replaces no file", survivors.FallbackPath) {
				t.Errorf("a salvage onto the fallback returned %v", err)
			}
		})
	}
}

// slowContext delays the first entry of a fallback.
type slowContext struct {
	context.Context
	delayOnce func()
}

func (ctx slowContext) Err() error {
	ctx.delayOnce()
	return ctx.Context.Err()
}

func TestProofOfAccessOutlastsALargeFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, provenAt := time.Now(), time.Now()
		survivors := Survivors{
			Sharding:     client.Sharding{ClusterID: "cluster", ShardCount: 1},
			FallbackPath: writeBackupFile(t, Summary{ClusterID: "cluster"}, newEntries("old", "a")),
			ScanPage: func(context.Context, adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
				if idleTime := time.Since(provenAt); idleTime >= time.Minute {
					return adminapi.SurvivorPage{}, fmt.Errorf("the proof has expired after %v without a scan", idleTime)
				}
				provenAt = time.Now()
				return adminapi.SurvivorPage{Version: 1}, nil
			},
		}
		ctx := slowContext{t.Context(), sync.OnceFunc(func() { time.Sleep(time.Hour) })}
		if _, err := CreateFromSurvivors(ctx, survivors, filepath.Join(t.TempDir(), "salvaged")); err != nil || time.Since(startedAt) < time.Hour {
			t.Errorf("CreateFromSurvivors returned %v after %v", err, time.Since(startedAt))
		}
	})
}
