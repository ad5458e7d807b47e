package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// The clock of the bubble advances by adminClockStep, which covers every random delay of admin.Service, so such a
// delay cannot change a run. Submitted tasks start after at most adminPollInterval.
const (
	adminClockStep    = 50 * time.Millisecond
	adminPollInterval = adminClockStep / 5
)

// queuedBackend is an api.Backend that collects its tasks.
type queuedBackend struct {
	mutex sync.Mutex
	tasks []func(api.Operations)
}

// Submit implements api.Backend.
func (b *queuedBackend) Submit(task func(api.Operations)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tasks = append(b.tasks, task)
}

// startTasks passes the collected tasks to the process of target, in a deterministic order.
func (b *queuedBackend) startTasks(target *node) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tasks := b.tasks
	if b.tasks = nil; len(tasks) == 0 {
		return
	}
	target.machine.Submit(func() {
		operations := &orderedOperations{Operations: target.protocol}
		for _, task := range tasks {
			task(operations)
		}
		slices.SortFunc(operations.calls, func(first, second shardCall) int { return cmp.Compare(first.shard, second.shard) })
		for _, deferred := range operations.calls {
			deferred.start()
		}
	})
}

type shardCall struct {
	shard wire.ShardID
	start func()
}

// orderedOperations defers the calls that admin.Service makes from one goroutine for each shard.
type orderedOperations struct {
	api.Operations
	calls []shardCall
}

func (o *orderedOperations) GetShardStatus(shard wire.ShardID, done func(api.ShardStatus, error)) {
	o.calls = append(o.calls, shardCall{shard, func() { o.Operations.GetShardStatus(shard, done) }})
}

func (o *orderedOperations) DiagnoseShard(request api.DiagnosisRequest, done func(wire.Diagnosis, error)) {
	o.calls = append(o.calls, shardCall{request.Shard, func() { o.Operations.DiagnoseShard(request, done) }})
}

func (o *orderedOperations) UpdateMetadata(shard wire.ShardID, update wire.MetadataUpdate, done func(error)) {
	o.calls = append(o.calls, shardCall{shard, func() { o.Operations.UpdateMetadata(shard, update, done) }})
}

func (o *orderedOperations) ConfirmZones(shard wire.ShardID, done func(error)) {
	o.calls = append(o.calls, shardCall{shard, func() { o.Operations.ConfirmZones(shard, done) }})
}

// adminAction is a method of admin.Service.
type adminAction[Request, Result any] func(*admin.Service, context.Context, wire.Token, Request) (Result, error)

// callAdmin runs the cluster until node via has performed action. It must be called in a synctest bubble, because
// admin.Service uses goroutines and timers. Virtual time advances only after all of those goroutines have blocked.
func callAdmin[Request, Result any](c *Cluster, via wire.NodeID, action adminAction[Request, Result], request Request) (Result, error) {
	var result, zero Result
	target, backend, completion := c.nodes[via], new(queuedBackend), make(chan error, 1)
	process, service := target.protocol, &admin.Service{Backend: backend, Genesis: c.Genesis}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		var err error
		result, err = action(service, ctx, c.Genesis.Tokens[0], request)
		completion <- err
	}()
	for elapsed := time.Duration(0); process != nil && target.protocol == process && c.GetFailure() == nil; elapsed += adminPollInterval {
		if elapsed%adminClockStep == 0 {
			time.Sleep(adminClockStep)
		}
		if synctest.Wait(); len(completion) > 0 {
			err := <-completion
			return result, err
		}
		backend.startTasks(target)
		c.RunFor(adminPollInterval)
	}
	cancel()
	return zero, errors.Join(ErrConnectionLost, <-completion)
}

// callOperation runs the cluster until node via has answered the call that start makes.
func callOperation[Result any](c *Cluster, via wire.NodeID, start func(api.Operations, func(Result, error))) (Result, error) {
	return await(c, func(done func(Result, error)) { StartCall(c, via, start, done) })
}
