package fakebackend

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DiagnoseShard implements api.Operations. The backend has no group that could wait or diverge.
func (backend *Backend) DiagnoseShard(_ api.DiagnosisRequest, done func(wire.Diagnosis, error)) {
	done(wire.Diagnosis{AwaitedNodes: slices.Clone(backend.AwaitedNodes)}, nil)
}

// AcknowledgeDivergence implements api.Operations.
func (backend *Backend) AcknowledgeDivergence(_ wire.ShardID, _ wire.Epoch, done func(error)) {
	done(nil)
}
