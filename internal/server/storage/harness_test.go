package storage

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
)

const (
	testDirectory = "/node/data"
	testTimeout   = 30 * time.Second
)

var testOwner = Owner{ClusterID: wire.ClusterID{1}, NodeID: 7, PublicKey: wire.PublicKey{2}}

// openAt opens a store with its own event loop.
func openAt(fileSystem vfs.FS, directory string, owner Owner) (*Store, error) {
	var opened atomic.Pointer[Store]
	loop := eventloop.New(eventloop.Hooks{Flush: func() { opened.Load().Flush() }})
	store, err := Open(Options{Directory: directory, Owner: owner, Loop: loop, Logger: slog.New(slog.DiscardHandler), FileSystem: fileSystem})
	opened.Store(store)
	return store, err
}

func mustOpen(t testing.TB, fileSystem vfs.FS) *Store {
	t.Helper()
	store, err := openAt(fileSystem, testDirectory, testOwner)
	requireNoError(t, err)
	return store
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireStorageError(t *testing.T, err error, exitCode int, message string) {
	t.Helper()
	storageErr, isStorageError := errors.AsType[*Error](err)
	if !isStorageError || storageErr.ExitCode() != exitCode || !strings.Contains(err.Error(), message) {
		t.Fatalf("expected exit code %d and a message that contains %q, got: %v", exitCode, message, err)
	}
}

func receiveValue[Value any](t testing.TB, values <-chan Value) Value {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no result after %v", testTimeout)
		panic("unreachable")
	}
}

func newSet(key string, value []byte) env.Mutation {
	return env.Mutation{Kind: env.MutationSet, Key: []byte(key), Value: value}
}

// writeAndWait reports whether the write became durable before the store failed.
func writeAndWait(t testing.TB, store *Store, mutations ...env.Mutation) bool {
	t.Helper()
	durable := make(chan struct{})
	store.loop.Run(func() { store.Write(mutations, func() { close(durable) }) })
	select {
	case <-durable:
		return true
	case <-store.Failed():
		return false
	case <-time.After(testTimeout):
		t.Fatalf("the write had no result after %v", testTimeout)
		return false
	}
}

func mustWrite(t testing.TB, store *Store, mutations ...env.Mutation) {
	t.Helper()
	if !writeAndWait(t, store, mutations...) {
		t.Fatal(store.GetFailure())
	}
}

// mustWriteToLog also syncs Pebble's log, as each commit did up to format version 6. The store must be idle.
func mustWriteToLog(t testing.TB, store *Store, mutations ...env.Mutation) {
	t.Helper()
	store.doublewriter.hasOverflowed = true
	mustWrite(t, store, mutations...)
}

func readValue(t testing.TB, store *Store, key string) (value []byte, err error) {
	t.Helper()
	finished := make(chan struct{})
	store.loop.Run(func() {
		store.Read([]byte(key), func(readValue []byte, readErr error) {
			value, err = readValue, readErr
			close(finished)
		})
	})
	receiveValue(t, finished)
	return value, err
}

func scanAll(t testing.TB, store *Store) map[string]string {
	t.Helper()
	contents := map[string]string{}
	requireNoError(t, store.Scan(nil, func(key, value []byte) error {
		contents[string(key)] = string(value)
		return nil
	}))
	return contents
}
