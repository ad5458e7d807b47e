package packetdelay

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// maxCatchUp limits the packets that a link sends at once after its goroutine has been late.
const maxCatchUp = 20 * time.Millisecond

// LinkConfig describes a Link.
type LinkConfig struct {
	// PacketRate is in packets a second, while the link is not paused.
	PacketRate float64
	// The kernel drops a packet that finds QueueLength others in the queue.
	QueueLength int
	// Pauses stops the link as a host stops the thread of a virtual machine's tunnel. Its SyncDelay has no effect.
	Pauses slowdown.Slowdown
}

// LinkPoll describes the time between two polls of a Link.
type LinkPoll struct {
	ReleasedCount int
	// WaitTime is summed over the packets in the queue.
	WaitTime time.Duration
}

// Link releases the packets of one netfilter queue in order, at a limited rate.
type Link struct {
	config LinkConfig
	queue  *kernelQueue
	// releasedID is the ID of the last released packet.
	releasedID uint32
	// credit is the number of packets that the link may release now.
	credit float64
}

// OpenLink binds the netfilter queue with the given number. Call it before a rule refers to the queue.
func OpenLink(number uint16, config LinkConfig) (*Link, error) {
	queue, err := openKernelQueue(number, uint32(config.QueueLength))
	return &Link{config: config, queue: queue}, err
}

// Run releases packets until ctx ends or the queue fails. It calls observe after each poll.
func (l *Link) Run(ctx context.Context, random *rand.Rand, observe func(LinkPoll)) error {
	var pauseStart, pauseEnd time.Time
	for polledAt := time.Now(); timing.SleepUntil(ctx, polledAt.Add(pollInterval)); {
		now := time.Now()
		if pauses := l.config.Pauses; pauses.PausedShare > 0 && now.After(pauseEnd) {
			runTime, pauseTime := pauses.DrawPause(random)
			pauseStart, pauseEnd = now.Add(runTime), now.Add(runTime+pauseTime)
		}
		poll := LinkPoll{WaitTime: now.Sub(polledAt) * time.Duration(l.queue.lastID-l.releasedID)}
		_, _, err := l.queue.readArrivals()
		if isPaused := now.After(pauseStart) && now.Before(pauseEnd); !isPaused && err == nil {
			poll.ReleasedCount, err = l.releasePackets(min(now.Sub(polledAt), maxCatchUp))
		}
		if observe(poll); err != nil {
			return err
		}
		polledAt = now
	}
	return nil
}

// releasePackets saves less than one packet of the credit that an idle link does not use.
func (l *Link) releasePackets(elapsed time.Duration) (count int, err error) {
	l.credit += l.config.PacketRate * elapsed.Seconds()
	count = min(int(l.credit), int(l.queue.lastID-l.releasedID))
	if l.credit -= float64(int(l.credit)); count == 0 {
		return 0, nil
	}
	l.releasedID += uint32(count)
	return count, l.queue.releasePackets(l.releasedID)
}

// CountDrops returns the packets that have found the queue full.
func (l *Link) CountDrops() (uint, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	queues, err := fileSystem.NFNetLinkQueue()
	for _, queue := range queues {
		if queue.QueueID == uint(l.queue.number) {
			return queue.QueueDropped, nil
		}
	}
	return 0, errors.Join(errors.New("the kernel does not list the netfilter queue"), err)
}

// Close drops the packets that are still queued. Run must have returned.
func (l *Link) Close() error { return l.queue.connection.Close() }
