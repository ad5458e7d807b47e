package publicapi

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// SalvagePath is the route that finds a shard's lost pages, and in a restore drops them.
const SalvagePath = "/v1/shards/salvage"

// SalvageResponse is the body of a successful GET or POST /v1/shards/salvage.
type SalvageResponse struct {
	NextStart  []byte        `json:"next_start_base64"`
	IsComplete bool          `json:"is_complete"`
	Salvage    *wire.Salvage `json:"salvage"`
}
