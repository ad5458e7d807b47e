package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// DiagnosisRequest asks why Shard does not serve.
type DiagnosisRequest struct {
	Shard wire.ShardID
	// WaivedNodes makes the members that are waiting for these nodes recover without them, which may lose
	// acknowledged writes. TokenHash must then name a token with the admin role.
	WaivedNodes []wire.NodeID
	TokenHash   wire.Digest
}
