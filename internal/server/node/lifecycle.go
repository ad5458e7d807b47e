package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// DrainTimeout is how long a node that is stopping waits for the requests in progress.
const DrainTimeout = 10 * time.Second

// servedOperations adds the lifecycle of the process to the readiness of the protocol code.
type servedOperations struct {
	*core.Node
	store      *storage.Store
	isStopping atomic.Bool
}

// GetNodeStatus implements api.Operations.
func (s *servedOperations) GetNodeStatus() api.NodeStatus {
	status := s.Node.GetNodeStatus()
	self, isInRoster := admin.FindNode(status.Nodes, status.ID)
	needsKeyToJoin := self.PendingSteps.HasJoin() && self.PendingSteps&wire.KeyReplacementSteps != 0
	status.IsReady = status.IsReady && isInRoster && !needsKeyToJoin && !s.isStopping.Load() && !s.store.IsStalled() && !s.store.IsQueueFull()
	return status
}

func (s *servedOperations) reportReadiness(report *wire.NodeReport) {
	report.IsReady = s.GetNodeStatus().IsReady
}

// startHandover moves the node's work to its peers. The wait has its own timeout, because the event loop may be blocked.
func (n *Node) startHandover() (waitForHandover func()) {
	ctx, cancel := context.WithTimeout(context.Background(), core.MaxStopDuration)
	go n.loop.Run(func() { n.core.PrepareStop(cancel) })
	return func() { <-ctx.Done() }
}

// ConfigurationError is an error in a node's configuration, key file or cluster file.
type ConfigurationError struct {
	Cause error
}

func (e *ConfigurationError) Error() string { return e.Cause.Error() }

func (e *ConfigurationError) Unwrap() error { return e.Cause }

// ExitCode tells a supervisor that a restart cannot help.
func (e *ConfigurationError) ExitCode() int { return storage.ExitCodePermanent }
