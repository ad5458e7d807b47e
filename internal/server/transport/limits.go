package transport

import "cmp"

const (
	defaultMemoryLimit = 256 << 20
	// maxScaledMemoryLimit is the memory limit above which longer queues would only add delay.
	maxScaledMemoryLimit = 1 << 30
)

// queueLimits are the limits that follow Config.MemoryLimit. Each is for all peers together. A message that
// exceeds a byte limit by itself is accepted while no other message is held.
type queueLimits struct {
	// frameCount limits the queued frames. Full frames take a sixth of the memory limit.
	frameCount int
	// outboundBytes limits the queues of the streams. A shared payload counts once for each destination.
	outboundBytes int
	// inboundBytes limits the messages that are being read from streams or delivered.
	inboundBytes int
}

func newQueueLimits(memoryLimit int64) queueLimits {
	size := int(min(cmp.Or(memoryLimit, defaultMemoryLimit), maxScaledMemoryLimit))
	return queueLimits{frameCount: size / (8 << 10), outboundBytes: size / 4, inboundBytes: size / 8}
}
