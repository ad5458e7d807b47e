package rpc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Tasks fail at random, and complete at once or later in a random order.
func TestRunParallelKeepsItsContractInAnyCompletionOrder(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		count, limit := random.IntN(12), 1+random.IntN(4)
		var pending []func()
		var firstError error
		startedCount, doneCount := 0, 0
		RunParallel(count, limit, func(index int, done func(error)) {
			if index != startedCount || len(pending) >= limit || firstError != nil {
				t.Fatalf("seed %d: task %d started after %d tasks and error %v, with %d running", seed, index, startedCount, firstError, len(pending))
			}
			startedCount++
			complete := func() {
				var err error
				if random.IntN(10) == 0 {
					err = fmt.Errorf("task %d failed", index)
				}
				if firstError == nil {
					firstError = err
				}
				done(err)
			}
			if random.IntN(2) == 0 {
				complete()
			} else {
				pending = append(pending, complete)
			}
		}, func(err error) {
			if doneCount++; fmt.Sprint(err) != fmt.Sprint(firstError) || len(pending) > 0 || err == nil && startedCount != count {
				t.Fatalf("seed %d: done(%v) ran with %d running and %d of %d started, expected %v", seed, err, len(pending), startedCount, count, firstError)
			}
		})
		for len(pending) > 0 {
			index := random.IntN(len(pending))
			complete := pending[index]
			pending = slices.Delete(pending, index, index+1)
			complete()
		}
		if doneCount != 1 {
			t.Fatalf("seed %d: done ran %d times", seed, doneCount)
		}
	}
}
