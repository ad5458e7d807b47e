package adminapi

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// ErrNodeIsolated is the answer of a node that reaches no shard and under half of the nodes. Its detail names a file to create.
var ErrNodeIsolated = &publicapi.Problem{
	Type: "urn:shiftkv:problem:node-isolated", Status: http.StatusServiceUnavailable,
	Title: "Every shard and most nodes are unavailable to this node, so the token needs proof of access to it",
}
