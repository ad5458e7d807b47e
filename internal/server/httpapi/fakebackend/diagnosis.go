package fakebackend

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DiagnoseShard implements api.Operations. Node 0 has the newest entry of every shard, and no member has a lease.
func (backend *Backend) DiagnoseShard(_ api.DiagnosisRequest, done func(wire.Diagnosis, error)) {
	done(wire.Diagnosis{
		AwaitedNodes: slices.Clone(backend.AwaitedNodes), SilentNodes: backend.AwaitedNodes, NewestNodes: []wire.NodeID{0}, CommandError: backend.CommandError,
		HasState: backend.HasState,
	}, nil)
}

// AcknowledgeDivergence implements api.Operations.
func (backend *Backend) AcknowledgeDivergence(_ wire.ShardID, _ wire.Epoch, done func(error)) {
	done(nil)
}
