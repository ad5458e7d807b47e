package manage

import (
	"context"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

// blockedStreamTimeout lets TCP resume after a loss of packets. Until then, a stream looks blocked.
const blockedStreamTimeout = 15 * time.Second

// confirmBlockedStreams repeats getHealth for up to blockedStreamTimeout while it reports blocked streams.
func confirmBlockedStreams(ctx context.Context, getHealth func() (adminapi.ClusterHealth, error)) (adminapi.ClusterHealth, error) {
	deadline := time.Now().Add(blockedStreamTimeout)
	// The last result must leave time for the caller's other checks.
	if commandDeadline, exists := ctx.Deadline(); exists {
		deadline = time.Now().Add(min(blockedStreamTimeout, time.Until(commandDeadline)/2))
	}
	for {
		health, err := getHealth()
		isBlocked := slices.ContainsFunc(health.Nodes, adminapi.NodeHealth.HasFaultyPeerPath)
		if err != nil || !isBlocked || time.Until(deadline) < time.Second {
			return health, err
		}
		if err := sleep(ctx, time.Second); err != nil {
			return health, err
		}
	}
}
