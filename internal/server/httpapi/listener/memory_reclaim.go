package listener

import (
	"runtime/debug"
	"time"
)

const (
	// maxStreamSize is the memory of an HTTP/2 request whose header declares 2,000 trailers. An ordinary one takes 15 KB.
	maxStreamSize = 220 << 10
	// The streams of one round of both their pacers may take a streamRoundDivisor-th of the memory limit.
	streamRoundDivisor = 16
	// maxBacklogDuration applies while the process exceeds its memory limit.
	maxBacklogDuration = 100 * time.Millisecond
)

// reclaimMemory returns once the process has the memory for a further round of HTTP/2 streams.
func (table *ConnectionTable) reclaimMemory() {
	table.reclaimMutex.Lock()
	defer table.reclaimMutex.Unlock()
	usage := table.guard.readMemory()
	if !usage.exceedsLimit() {
		table.unreclaimableSize = 0
		return
	}
	if usage.totalSize <= table.unreclaimableSize+usage.limit/streamRoundDivisor {
		return
	}
	for hasEvicted := true; hasEvicted; {
		// The guard takes its step at any read that follows the collection.
		connectionCount := table.GetCount()
		debug.FreeOSMemory()
		if usage = table.guard.readMemory(); !usage.exceedsLimit() {
			return
		}
		time.Sleep(maxBacklogDuration)
		now := time.Now()
		if hasEvicted = table.evictMatching(func(candidate *Connection) bool { return candidate.hasBacklog(now, maxBacklogDuration) }); !hasEvicted {
			table.evictForMemory(now)
			hasEvicted = table.GetCount() < connectionCount
		}
	}
	// The memory has other uses, which must not stop the streams.
	table.unreclaimableSize = usage.totalSize
}
