package publicapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// SalvagePath is the route that finds a shard's lost pages, and in a restore drops them.
const SalvagePath = "/v1/shards/salvage"

// KeyRange has the keys from Start up to End. An empty End means no upper bound.
type KeyRange struct {
	Start []byte `json:"start_base64"`
	End   []byte `json:"end_base64"`
}

// DescribeKeyRanges converts ranges to their documents.
func DescribeKeyRanges(ranges []wire.KeyRange) (documents []KeyRange) {
	for _, keys := range ranges {
		documents = append(documents, KeyRange{Start: []byte(keys.Start), End: []byte(keys.End)})
	}
	return documents
}

func (keys KeyRange) String() string {
	switch {
	case string(keys.End) == string(keys.Start)+"\x00":
		return fmt.Sprintf("the key %q", keys.Start)
	case len(keys.End) == 0:
		return fmt.Sprintf("the keys from %q to the end", keys.Start)
	default:
		return fmt.Sprintf("the keys from %q up to %q", keys.Start, keys.End)
	}
}

// Salvage describes what a restoring shard has kept and lost.
type Salvage struct {
	// KeepsRecords means that imports store only the absent keys of LostRanges.
	KeepsRecords bool `json:"keeps_records"`
	// UndecidedCount counts the log entries that a reset discarded.
	UndecidedCount uint64     `json:"undecided_count"`
	LostRanges     []KeyRange `json:"lost_ranges,omitempty"`
	// UndecidedRanges covers the keys that the discarded entries would have changed.
	UndecidedRanges []KeyRange `json:"undecided_ranges,omitempty"`
	// SourceVersion is the version of the state that a reset has kept, or zero. Earlier releases omit it.
	SourceVersion *uint64 `json:"source_version,string,omitempty"`
}

// SalvageResponse is the body of a successful GET or POST /v1/shards/salvage.
type SalvageResponse struct {
	NextStart  []byte   `json:"next_start_base64"`
	IsComplete bool     `json:"is_complete"`
	Salvage    *Salvage `json:"salvage"`
}
