// Package eventloop runs a node's protocol code one task at a time, and implements env.Clock.
package eventloop

import (
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// maxQueuedTasks is the queue length at which Run blocks.
	maxQueuedTasks = 1024
	// maxQueuedBytes limits the memory that queued tasks hold. A task needs headroomFactor times its own size to be
	// free, so large tasks cannot exclude small ones. A batch that has run maxQueuedBytes accepts no further tasks.
	maxQueuedBytes = 8 << 20
	headroomFactor = 4
	// targetBatchSize is the task count at which a batch stops accepting tasks that arrive while it runs.
	targetBatchSize = 64
	// maxBatchesPerCaller limits the work that one call of Run does for other callers.
	maxBatchesPerCaller = 4
)

// Hooks run once after each batch. A nil hook is skipped.
type Hooks struct {
	// EndBatch runs on the loop, after the last RunAfterBatch callback.
	EndBatch func()
	// Flush runs after the loop is released, so it may run concurrently with a later batch and with itself.
	Flush func()
}

// Loop serialises tasks without a goroutine of its own, because handing a task to another goroutine costs
// a thread wake-up, which is more than most tasks cost.
//
// A caller of Run that finds the loop free becomes its owner, and runs a batch: the queued tasks, the
// timers that are due, the RunAfterBatch callbacks and the hooks. A caller that finds an owner queues its
// task and returns, so under contention many tasks share one batch and nobody sleeps on a lock.
//
// Run, RunWithSize and Close are safe on any goroutine. The methods of env.Clock and Timer.Stop may be called only on the loop.
type Loop struct {
	hooks  Hooks
	origin time.Time

	mutex sync.Mutex
	// stateChanged is signalled when the queue is emptied, and when a closed loop is released.
	stateChanged sync.Cond
	queue        []func()
	queuedBytes  int
	hasOwner     bool
	isClosed     bool

	// Only the owner accesses the remaining fields.
	spareQueue []func()
	// taskTime is the result of Now in the current task or callback, and zero before its first call.
	taskTime            time.Duration
	afterBatchCallbacks []func()
	timers              timerHeap
	timerCount          uint64
	alarm               alarm
	// armedDeadline is when alarm fires, or zero if it is stopped or has fired.
	armedDeadline time.Duration
	// hasSystemClock is false if Now may be that of testing/synctest. slew is the result of GetSlew until slewExpiresAt.
	hasSystemClock      bool
	slew, slewExpiresAt time.Duration
}

// New returns an idle loop whose timers use the Go runtime, and so follow testing/synctest.
func New(hooks Hooks) *Loop {
	// The offset keeps Now positive.
	loop := &Loop{hooks: hooks, origin: time.Now().Add(-time.Second)}
	loop.stateChanged.L = &loop.mutex
	loop.alarm = newRuntimeAlarm(loop.handleAlarm)
	return loop
}

// NewWithSystemTimer returns an idle loop with the cheapest timer of the operating system. The caller must Close it.
func NewWithSystemTimer(hooks Hooks) (loop *Loop, err error) {
	loop = New(hooks)
	loop.hasSystemClock = true
	if loop.alarm, err = newSystemAlarm(loop.handleAlarm); err != nil {
		return nil, err
	}
	return loop, nil
}

// Run runs task on the loop, after every task that was passed to an earlier call. It may return before task
// has run. It blocks while the queue is full, so code on the loop must not call it. After Close it discards task.
func (l *Loop) Run(task func()) { l.RunWithSize(0, task) }

// RunWithSize is Run for a task that holds byteCount bytes of messages or values.
func (l *Loop) RunWithSize(byteCount int, task func()) {
	l.mutex.Lock()
	for len(l.queue) >= maxQueuedTasks || (byteCount > 0 && l.queuedBytes > 0 && l.queuedBytes+headroomFactor*byteCount > maxQueuedBytes) {
		l.stateChanged.Wait()
	}
	if !l.isClosed {
		l.queue = append(l.queue, task)
		l.queuedBytes += byteCount
	}
	l.runBatchesAndUnlock()
}

// RunAfterBatch implements env.Clock.
func (l *Loop) RunAfterBatch(callback func()) {
	l.afterBatchCallbacks = append(l.afterBatchCallbacks, callback)
}

// Close discards the queued tasks and the timers, and waits for the current batch. No task or callback runs
// after it returns. Code on the loop must not call it.
func (l *Loop) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.queue, l.queuedBytes = nil, 0
	l.stateChanged.Broadcast()
	for l.hasOwner {
		l.stateChanged.Wait()
	}
	l.mutex.Unlock()
	l.alarm.close()
}

// runBatchesAndUnlock returns once the queue is empty or another goroutine is responsible for it.
func (l *Loop) runBatchesAndUnlock() {
	defer exitOnPanic()
	for range maxBatchesPerCaller {
		if l.hasOwner || len(l.queue) == 0 {
			l.mutex.Unlock()
			return
		}
		l.hasOwner = true
		l.runTasksAndUnlock()
		l.finishBatch()

		l.mutex.Lock()
		l.hasOwner = false
		hasQueuedTasks := len(l.queue) > 0
		if l.isClosed {
			l.stateChanged.Broadcast()
		}
		l.mutex.Unlock()

		if l.hooks.Flush != nil {
			l.hooks.Flush()
		}
		if !hasQueuedTasks {
			return
		}
		l.mutex.Lock()
	}
	if !l.hasOwner && len(l.queue) > 0 {
		go func() {
			l.mutex.Lock()
			l.runBatchesAndUnlock()
		}()
	}
	l.mutex.Unlock()
}

// exitOnPanic keeps a caller of Run, such as net/http, from recovering a task's panic. The loop would keep its owner, and
// the node would hang while its process runs.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

func (l *Loop) runTasksAndUnlock() {
	for taskCount, byteCount := 0, 0; len(l.queue) > 0 && taskCount < targetBatchSize && byteCount < maxQueuedBytes; {
		tasks := l.queue
		byteCount += l.queuedBytes
		l.queue, l.queuedBytes = l.spareQueue, 0
		l.stateChanged.Broadcast()
		l.mutex.Unlock()
		for _, task := range tasks {
			l.runTask(task)
		}
		taskCount += len(tasks)
		clear(tasks)
		l.spareQueue = tasks[:0]
		l.mutex.Lock()
	}
	l.mutex.Unlock()
}

func (l *Loop) runTask(task func()) {
	l.taskTime = 0
	task()
}

func (l *Loop) finishBatch() {
	l.runDueTimers()
	// A callback may append further callbacks, which a range loop would miss.
	for index := 0; index < len(l.afterBatchCallbacks); index++ {
		l.runTask(l.afterBatchCallbacks[index])
	}
	clear(l.afterBatchCallbacks)
	l.afterBatchCallbacks = l.afterBatchCallbacks[:0]
	if l.hooks.EndBatch != nil {
		l.runTask(l.hooks.EndBatch)
	}
	l.updateAlarm()
}
