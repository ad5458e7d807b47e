package eventloop

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// startBlockedBatch makes another goroutine own loop until the returned function is called.
func startBlockedBatch(loop *Loop) (release func()) {
	released := make(chan struct{})
	go loop.Run(func() { <-released })
	synctest.Wait()
	return func() {
		close(released)
		synctest.Wait()
	}
}

func TestUncontendedRunIsInlineAndOrdered(t *testing.T) {
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	loop := New(Hooks{EndBatch: record("end"), Flush: record("flush")})
	loop.Run(func() {
		loop.RunAfterBatch(func() {
			record("first")()
			loop.RunAfterBatch(record("nested"))
		})
		loop.RunAfterBatch(record("second"))
		record("task")()
	})
	if expected := []string{"task", "first", "second", "nested", "end", "flush"}; !slices.Equal(events, expected) {
		t.Fatalf("events = %v, expected %v", events, expected)
	}
}

func TestContendedTasksShareOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taskCount, flushCount := 0, 0
		loop := New(Hooks{Flush: func() { flushCount++ }})
		release := startBlockedBatch(loop)
		for range 20 {
			loop.Run(func() { taskCount++ })
		}
		release()
		if taskCount != 20 || flushCount != 1 {
			t.Fatalf("taskCount = %d and flushCount = %d, expected 20 and 1", taskCount, flushCount)
		}
	})
}

func TestRunBlocksWhileTheQueueIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		release := startBlockedBatch(loop)
		var acceptedCount, taskCount atomic.Int64
		go func() {
			for range 2 * maxQueuedTasks {
				loop.Run(func() { taskCount.Add(1) })
				acceptedCount.Add(1)
			}
		}()
		synctest.Wait()
		if acceptedCount.Load() != maxQueuedTasks {
			t.Errorf("acceptedCount = %d, expected %d", acceptedCount.Load(), maxQueuedTasks)
		}
		release()
		if taskCount.Load() != 2*maxQueuedTasks {
			t.Errorf("taskCount = %d, expected %d", taskCount.Load(), 2*maxQueuedTasks)
		}
	})
}

func TestLargeTasksBlockBeforeSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeSize, largeCount = 1 << 20, 100
		var acceptedCount atomic.Int64
		var taskCount, batchBytes, maxBatchBytes int
		loop := New(Hooks{EndBatch: func() { batchBytes, maxBatchBytes = 0, max(maxBatchBytes, batchBytes) }})
		release := startBlockedBatch(loop)
		for range largeCount {
			go func() {
				loop.RunWithSize(largeSize, func() { taskCount, batchBytes = taskCount+1, batchBytes+largeSize })
				acceptedCount.Add(1)
			}()
		}
		synctest.Wait()
		if acceptedCount.Load() != 5 {
			t.Errorf("acceptedCount = %d, expected 5", acceptedCount.Load())
		}
		// A deadlock fails the test if either of these calls blocks.
		loop.RunWithSize(64<<10, func() {})
		release()
		loop.RunWithSize(2*maxQueuedBytes, func() {})
		if taskCount != largeCount || maxBatchBytes > 2*maxQueuedBytes {
			t.Errorf("taskCount = %d, maxBatchBytes = %d", taskCount, maxBatchBytes)
		}
	})
}

func TestCallerReturnsWhileTasksKeepArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		callerReturned := make(chan struct{})
		const callerLimit = maxBatchesPerCaller * targetBatchSize
		taskCount := 0
		var task func()
		task = func() {
			// This deadlocks if the first caller runs more than callerLimit tasks.
			if taskCount++; taskCount > callerLimit {
				<-callerReturned
			}
			if taskCount < 10*callerLimit {
				loop.Run(task)
			}
		}
		loop.Run(task)
		close(callerReturned)
		synctest.Wait()
		if taskCount != 10*callerLimit {
			t.Fatalf("taskCount = %d, expected %d", taskCount, 10*callerLimit)
		}
	})
}

func TestTasksAreExclusiveAndOrderedForEachCaller(t *testing.T) {
	const callerCount, tasksPerCaller = 8, 20_000
	loop := New(Hooks{})
	var activeCount atomic.Int32
	var nextIndexes [callerCount]int
	var remaining sync.WaitGroup
	remaining.Add(callerCount * tasksPerCaller)
	for caller := range callerCount {
		go func() {
			for index := range tasksPerCaller {
				loop.Run(func() {
					if activeCount.Add(1) != 1 || nextIndexes[caller] != index {
						t.Errorf("task %d of caller %d ran concurrently or out of order", index, caller)
					}
					nextIndexes[caller]++
					activeCount.Add(-1)
					remaining.Done()
				})
			}
		}()
	}
	remaining.Wait()
}

func TestTimersRunAtTheirDeadlinesUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		random := rand.New(rand.NewPCG(1, 2))
		var timers []env.Timer
		var isPending []bool
		for index := range 2000 {
			loop.Run(func() {
				delay := time.Duration(random.IntN(50)) * time.Millisecond
				deadline := loop.Now() + delay
				isPending = append(isPending, true)
				timers = append(timers, loop.RunAfter(delay, func() {
					if !isPending[index] || loop.Now() != deadline {
						t.Errorf("timer %d ran at %v, with deadline %v and isPending %v", index, loop.Now(), deadline, isPending[index])
					}
					isPending[index] = false
					timers[index].Stop()
				}))
				stoppedIndex := max(0, index-random.IntN(40))
				timers[stoppedIndex].Stop()
				isPending[stoppedIndex] = false
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		loop.Close()
		if index := slices.Index(isPending, true); index >= 0 {
			t.Fatalf("timer %d never ran", index)
		}
	})
}

func TestTimerCanStopAnotherThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		hasFirstRun := false
		loop.Run(func() {
			var second env.Timer
			loop.RunAfter(time.Second, func() {
				hasFirstRun = true
				second.Stop()
			})
			second = loop.RunAfter(time.Second, func() { t.Error("the stopped timer ran") })
			loop.RunAfter(math.MaxInt64, func() { t.Error("the deadline overflowed") })
		})
		time.Sleep(time.Minute)
		loop.Close()
		if !hasFirstRun {
			t.Error("the first timer did not run")
		}
	})
}

func TestStoppedTimerStartsNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchCount atomic.Int32
		loop := New(Hooks{EndBatch: func() { batchCount.Add(1) }})
		var stopped env.Timer
		loop.Run(func() {
			stopped = loop.RunAfter(time.Second, func() {})
			loop.RunAfter(time.Hour, func() {})
		})
		loop.Run(stopped.Stop)
		time.Sleep(2 * time.Hour)
		if batchCount.Load() != 3 {
			t.Fatalf("batchCount = %d, expected 2 for the tasks and 1 for the remaining timer", batchCount.Load())
		}
	})
}

func TestTimerWithoutDelayYieldsToTheNextBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchCount := 0
		loop := New(Hooks{EndBatch: func() { batchCount++ }})
		var batchIndexes []int
		var restart func()
		restart = func() {
			if batchIndexes = append(batchIndexes, batchCount); len(batchIndexes) < 4 {
				loop.RunAfter(0, restart)
			}
		}
		loop.Run(func() { loop.RunAfter(0, restart) })
		time.Sleep(time.Second)
		loop.Close()
		if expected := []int{0, 1, 2, 3}; !slices.Equal(batchIndexes, expected) {
			t.Fatalf("the timer ran in batches %v, expected %v", batchIndexes, expected)
		}
	})
}

func TestCloseWaitsForTheBatchAndDiscardsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		reportRun := func() { t.Error("a callback ran after Close") }
		loop.Run(func() { loop.RunAfter(time.Second, reportRun) })
		release := startBlockedBatch(loop)
		loop.Run(reportRun)
		var hasReturned atomic.Bool
		go func() {
			loop.Close()
			hasReturned.Store(true)
		}()
		synctest.Wait()
		if hasReturned.Load() {
			t.Error("Close returned during a batch")
		}
		release()
		loop.Run(reportRun)
		time.Sleep(time.Minute)
		if !hasReturned.Load() {
			t.Error("Close did not return")
		}
	})
}

func BenchmarkRun(b *testing.B) {
	loop := New(Hooks{})
	for b.Loop() {
		loop.Run(func() {})
	}
}

// BenchmarkRunWithTimer is the worst case: each batch changes the earliest deadline.
func BenchmarkRunWithTimer(b *testing.B) {
	loop := New(Hooks{})
	defer loop.Close()
	var timeout env.Timer
	start := func() { timeout = loop.RunAfter(time.Second, func() {}) }
	stop := func() { timeout.Stop() }
	for b.Loop() {
		loop.Run(start)
		loop.Run(stop)
	}
}

func TestTimeAdvancesOnlyBetweenTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Hooks{})
		loop.Run(func() {
			startedAt, wallTime := loop.Now(), loop.GetWallTime()
			expectElapsed := func(expected time.Duration) {
				if elapsed, wallElapsed := loop.Now()-startedAt, loop.GetWallTime().Sub(wallTime); elapsed != expected || wallElapsed != expected {
					t.Errorf("Now advanced by %v and GetWallTime by %v, expected %v", elapsed, wallElapsed, expected)
				}
				time.Sleep(time.Second)
			}
			expectElapsed(0)
			expectElapsed(0)
			loop.RunAfter(0, func() { expectElapsed(2 * time.Second) })
			loop.RunAfterBatch(func() { expectElapsed(3 * time.Second) })
		})
	})
}
