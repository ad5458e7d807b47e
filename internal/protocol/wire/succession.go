package wire

import "math"

//msgp:vartuple Succession

// Succession is the catalog's record of the clusters that this one replaces, and of the one that replaces it.
// Its cluster IDs are in hexadecimal.
type Succession struct {
	// Predecessors only grows. It starts with the cluster whose backup was restored.
	Predecessors []string
	// IsFrozen refuses writes, imports and restores.
	IsFrozen bool
	// SuccessorID, unless empty, is final, implies IsFrozen, and refuses reads and changes of tokens.
	// SuccessorList is that cluster's endpoint list, as JSON.
	SuccessorID   string
	SuccessorList []byte
	// AwaitsRetirement refuses writes and imports, but not restores, because the predecessor still answers reads.
	AwaitsRetirement bool `format:"8"`
	// PredecessorWriteTime is the latest time of a write ID that the predecessor may have saved. It is UnboundedTime until
	// the predecessor is retired.
	PredecessorWriteTime Timestamp `format:"8"`
}

// UnboundedTime follows every other time.
const UnboundedTime Timestamp = math.MaxInt64

// MayPredecessorSave reports that this cluster cannot tell whether the write with id has failed.
func (succession *Succession) MayPredecessorSave(id WriteID) bool {
	return succession.PredecessorWriteTime != 0 && id.GetTimestamp() <= succession.PredecessorWriteTime
}

// IsRetired reports that the cluster has a successor.
func (succession *Succession) IsRetired() bool { return succession.SuccessorID != "" }
