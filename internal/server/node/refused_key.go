package node

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// refusedKeyCheckInterval exceeds the time in which peers learn the key of a replacement.
const refusedKeyCheckInterval = 10 * time.Second

// reportRefusedKey explains why a node with outdated key files stays unready. It only logs, because a hello may be spoofed.
func (n *Node) reportRefusedKey(ctx context.Context, getStatus func(context.Context) (api.NodeStatus, error)) {
	var previousCount uint64
	var loggedAt time.Time
	for sleepUntilDone(ctx, refusedKeyCheckInterval) {
		counters := n.transport.GetCounters()
		status, err := getStatus(ctx)
		if err == nil && !status.IsReady && counters.HellosForOtherKeys > previousCount && time.Since(loggedAt) >= errorLogInterval {
			loggedAt = time.Now()
			n.logger.Error(`peers expect a key that this node lacks, so its key files may be from before its join or a key replacement: ` +
				`restore the newest key_file and its .retired file, or run "shiftkv node init" in a new directory and "shiftkv node replace"`)
		}
		previousCount = counters.HellosForOtherKeys
	}
}
