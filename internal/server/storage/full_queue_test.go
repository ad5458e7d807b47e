package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestStoreSurvivesAFullQueueDuringASlowSync(t *testing.T) {
	store := newStore(Options{FileSystem: vfs.NewMem(), MaxQueuedWriteBytes: 1 << 20})
	store.commitStartTime.Store(new(time.Now().Add(-fullQueueTimeout)))
	store.Write([]env.Mutation{newSet("key", make([]byte, 1<<20))}, nil)
	requireNoError(t, store.GetFailure())
}
