// Package packetdelay delays the packets that firewall rules send to netfilter queues, for kernels without netem. A Delayer
// adds a constant delay, and a Link limits the rate.
//
// The packets of a queue stay in order, so one system call releases all that are due, and no payload leaves
// the kernel. See journal/zones-in-the-harness.md.
package packetdelay

import (
	"context"
	"errors"
	"math"
	"time"
)

// pollInterval is the resolution of a delay. Polling saves the sender a wake-up for each packet.
const pollInterval = time.Millisecond

// Statistics describes the packets of a Delayer.
type Statistics struct {
	// DroppedCount counts the packets that were lost because the Delayer fell behind.
	ReleasedCount, DroppedCount int
	// A packet's lateness is the time by which its delay exceeded the configured one, to within a poll.
	TotalLateness, MaxLateness time.Duration
}

// Add accumulates other.
func (s *Statistics) Add(other Statistics) {
	s.ReleasedCount += other.ReleasedCount
	s.DroppedCount += other.DroppedCount
	s.TotalLateness += other.TotalLateness
	s.MaxLateness = max(s.MaxLateness, other.MaxLateness)
}

// batch is the packets that one poll found.
type batch struct {
	lastID      uint32
	packetCount int
	dueAt       time.Time
}

type delayedQueue struct {
	*kernelQueue
	delay time.Duration
	// batches is in the order of dueAt.
	batches []batch
}

// Delayer serves several queues on one goroutine. It is not safe for concurrent use.
type Delayer struct {
	queues     []*delayedQueue
	statistics Statistics
}

// AddQueue binds the netfilter queue with the given number. Call it before Run, and before a rule refers to the queue.
func (d *Delayer) AddQueue(number uint16, delay time.Duration) error {
	queue, err := openKernelQueue(number, math.MaxInt32)
	if err == nil {
		d.queues = append(d.queues, &delayedQueue{kernelQueue: queue, delay: delay})
	}
	return err
}

// Run releases the packets after their delays until ctx ends or a queue fails.
func (d *Delayer) Run(ctx context.Context) (Statistics, error) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for polledAt := time.Now(); ctx.Err() == nil; <-ticker.C {
		now := time.Now()
		// The packets arrived since the previous poll, on average in the middle.
		arrivedAt := polledAt.Add(now.Sub(polledAt) / 2)
		for _, queue := range d.queues {
			if err := errors.Join(d.collectArrivals(queue, arrivedAt), d.releaseDuePackets(queue, time.Now())); err != nil {
				return d.statistics, err
			}
		}
		polledAt = now
	}
	return d.statistics, nil
}

func (d *Delayer) collectArrivals(queue *delayedQueue, arrivedAt time.Time) error {
	arrivedCount, droppedCount, err := queue.readArrivals()
	if d.statistics.DroppedCount += droppedCount; arrivedCount > 0 {
		queue.batches = append(queue.batches, batch{lastID: queue.lastID, packetCount: arrivedCount, dueAt: arrivedAt.Add(queue.delay)})
	}
	return err
}

// releaseDuePackets releases each batch at the poll that is nearest to its dueAt.
func (d *Delayer) releaseDuePackets(queue *delayedQueue, now time.Time) error {
	dueCount := 0
	for ; dueCount < len(queue.batches) && queue.batches[dueCount].dueAt.Sub(now) <= pollInterval/2; dueCount++ {
		due := queue.batches[dueCount]
		lateness := now.Sub(due.dueAt)
		d.statistics.Add(Statistics{ReleasedCount: due.packetCount, TotalLateness: lateness * time.Duration(due.packetCount), MaxLateness: lateness})
	}
	if dueCount == 0 {
		return nil
	}
	lastID := queue.batches[dueCount-1].lastID
	queue.batches = queue.batches[dueCount:]
	return queue.releasePackets(lastID)
}

// Close drops the packets that are still queued. Run must have returned.
func (d *Delayer) Close() (err error) {
	for _, queue := range d.queues {
		err = errors.Join(err, queue.connection.Close())
	}
	return err
}
