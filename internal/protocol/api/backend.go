package api

import "context"

// Backend gives goroutines access to a node's Operations.
type Backend interface {
	// Submit runs task on the node's event loop, possibly before it returns. task must not block.
	Submit(task func(Operations))
}

// Call starts one operation on backend and waits for its result. If ctx ends first, Call returns the zero
// result with the context's error, and the operation continues: for a write that is an unknown outcome.
func Call[Result any](ctx context.Context, backend Backend, start func(Operations, func(Result, error))) (Result, error) {
	type completion struct {
		result Result
		err    error
	}
	completions := make(chan completion, 1)
	backend.Submit(func(operations Operations) {
		start(operations, func(result Result, err error) { completions <- completion{result, err} })
	})
	select {
	case completed := <-completions:
		return completed.result, completed.err
	case <-ctx.Done():
		var zero Result
		return zero, ctx.Err()
	}
}
