package publicapi

// SalvagePath is the route that finds a shard's lost pages, and in a restore drops them.
const SalvagePath = "/v1/shards/salvage"

// KeyRange has the keys from Start up to End. An empty End means no upper bound.
type KeyRange struct {
	Start []byte `json:"start_base64"`
	End   []byte `json:"end_base64"`
}

// Salvage describes what a restoring shard has kept and lost.
type Salvage struct {
	// KeepsRecords means that imports store only the absent keys of LostRanges.
	KeepsRecords bool `json:"keeps_records"`
	// UndecidedCount counts the log entries that a reset discarded.
	UndecidedCount uint64     `json:"undecided_count"`
	LostRanges     []KeyRange `json:"lost_ranges,omitempty"`
}

// SalvageResponse is the body of a successful GET or POST /v1/shards/salvage.
type SalvageResponse struct {
	NextStart  []byte   `json:"next_start_base64"`
	IsComplete bool     `json:"is_complete"`
	Salvage    *Salvage `json:"salvage"`
}
