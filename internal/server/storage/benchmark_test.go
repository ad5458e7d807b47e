package storage

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func getBenchmarkKey(index int) string {
	return fmt.Sprintf("c%016x", uint64(index)*0x9e3779b97f4a7c15)
}

func openForBenchmark(b *testing.B) *Store {
	store, err := openAt(nil, b.TempDir(), testOwner)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	return store
}

// runClosedLoop runs b.N operations, concurrency at a time. Each calls done on the event loop.
func runClosedLoop(b *testing.B, store *Store, concurrency int, start func(index int, done func())) {
	finished := make(chan struct{})
	startedCount, finishedCount := 0, 0
	var startNext func()
	done := func() {
		if finishedCount++; finishedCount == b.N {
			close(finished)
		}
		startNext()
	}
	startNext = func() {
		if startedCount < b.N {
			startedCount++
			start(startedCount, done)
		}
	}
	b.ResetTimer()
	store.loop.Run(func() {
		for range concurrency {
			startNext()
		}
	})
	<-finished
	b.StopTimer()
}

func BenchmarkSyncedWrite(b *testing.B) {
	for _, concurrency := range []int{1, 64} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			store, generator := openForBenchmark(b), newWorkload(1)
			runClosedLoop(b, store, concurrency, func(index int, done func()) {
				store.Write([]env.Mutation{newSet(getBenchmarkKey(index), generator.newValue(1000))}, done)
			})
		})
	}
}

func BenchmarkRead(b *testing.B) {
	const keyCount = 50_000
	store, generator := openForBenchmark(b), newWorkload(1)
	for start := 0; start < keyCount; start += 100 {
		var mutations []env.Mutation
		for index := range 100 {
			mutations = append(mutations, newSet(getBenchmarkKey(start+index), generator.newValue(1000)))
		}
		mustWrite(b, store, mutations...)
	}
	for _, concurrency := range []int{1, 64} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			runClosedLoop(b, store, concurrency, func(_ int, done func()) {
				store.Read([]byte(getBenchmarkKey(generator.random.IntN(keyCount))), func(value []byte, err error) {
					if err != nil || len(value) != 1000 {
						b.Errorf("the read returned %d bytes and %v", len(value), err)
					}
					done()
				})
			})
		})
	}
}
