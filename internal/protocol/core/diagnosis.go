package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DiagnoseShard implements api.Operations.
func (n *Node) DiagnoseShard(request api.DiagnosisRequest, done func(wire.Diagnosis, error)) {
	if !n.directory.HasShard(request.Shard) {
		done(wire.Diagnosis{}, api.ErrUnknownShard)
		return
	}
	n.store.DiagnoseShard(request.Shard, request.WaivedNodes, request.TokenHash, func(diagnosis wire.Diagnosis) { done(diagnosis, nil) })
}

// AcknowledgeDivergence implements api.Operations.
func (n *Node) AcknowledgeDivergence(shard wire.ShardID, epoch wire.Epoch, done func(error)) {
	if !n.directory.HasShard(shard) {
		done(api.ErrUnknownShard)
		return
	}
	n.store.AcknowledgeDivergence(shard, epoch, done)
}
