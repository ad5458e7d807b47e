package rpc

// RunParallel runs task for each index from 0 to count, at most limit at a time, and then calls done with
// the first error. It starts no task after an error. A task may complete before it returns.
func RunParallel(count, limit int, task func(index int, done func(error)), done func(error)) {
	var firstError error
	var startTasks func()
	nextIndex, runningCount, isStarting := 0, 0, false
	completeTask := func(err error) {
		runningCount--
		if firstError == nil {
			firstError = err
		}
		if !isStarting {
			startTasks()
		}
	}
	startTasks = func() {
		isStarting = true
		for firstError == nil && nextIndex < count && runningCount < limit {
			nextIndex++
			runningCount++
			task(nextIndex-1, completeTask)
		}
		isStarting = false
		if runningCount == 0 {
			done(firstError)
		}
	}
	startTasks()
}
