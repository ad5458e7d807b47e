package rpc

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestBatcherPacesBatchesAndNeverAddsToStartedOne(t *testing.T) {
	n := newTestNetwork(t)
	var batches []string
	batcher := &Batcher[int]{Clock: n.client.Clock, Interval: 10 * time.Millisecond, MaxRunning: 2, RunBatch: func(waiters []int) {
		batches = append(batches, fmt.Sprint(n.Now(), waiters))
	}}
	for milliseconds, task := range map[int]func(){
		0:  func() { batcher.Add(1); batcher.Add(2) },
		1:  func() { batcher.Add(3) },
		9:  func() { batcher.Add(4) },
		11: func() { batcher.Add(5) },
		50: batcher.FinishBatch,
	} {
		n.client.Clock.RunAfter(time.Duration(milliseconds)*time.Millisecond, task)
	}
	n.RunFor(time.Second)
	// The first batch starts at once, the second after the interval, and the third when one has finished.
	if expected := []string{"0s [1 2]", "10ms [3 4]", "50ms [5]"}; !slices.Equal(batches, expected) {
		t.Errorf("batches = %q, expected %q", batches, expected)
	}
}

func TestBatcherDelaysOnlyTheBatchThatFollowsIdleTime(t *testing.T) {
	n := newTestNetwork(t)
	var batches []string
	batcher := &Batcher[int]{Clock: n.client.Clock, Interval: 10 * time.Millisecond, IdleDelay: 10 * time.Millisecond, MaxRunning: 1}
	batcher.RunBatch = func(waiters []int) { batches = append(batches, fmt.Sprint(n.Now(), waiters)) }
	for milliseconds, task := range map[int]func(){
		0:  func() { batcher.Add(1) },
		9:  func() { batcher.Add(2) },
		11: batcher.FinishBatch,
		15: func() { batcher.Add(3) },
		35: func() { batcher.Add(4) },
		50: batcher.FinishBatch,
	} {
		n.client.Clock.RunAfter(time.Duration(milliseconds)*time.Millisecond, task)
	}
	n.RunFor(time.Second)
	if expected := []string{"10ms [1 2]", "20ms [3]", "50ms [4]"}; !slices.Equal(batches, expected) {
		t.Errorf("batches = %q, expected %q", batches, expected)
	}
}
