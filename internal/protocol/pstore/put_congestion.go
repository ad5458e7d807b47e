package pstore

import "time"

const (
	// A batch of copies waits for a busy processor at each step: the transfer, the handler, the sync and the reply.
	queueDelaysPerBatch = 12
	// maxBatchQueueTime leaves a put three rounds within the 3 s of a maintenance step.
	maxBatchQueueTime = 1200 * time.Millisecond
)

// getBatchQueueTime returns the time that congestion adds to a round of a batched put. Such puts are outside the repeat
// budget and give no latency samples, so each of their rounds would otherwise send every copy again.
func (p *put) getBatchQueueTime() time.Duration {
	if p.request.SyncDelayMillis == 0 {
		return 0
	}
	return min(max(queueDelaysPerBatch*p.store.endpoint.GetQueueDelay(), 0), maxBatchQueueTime)
}
