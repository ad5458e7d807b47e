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
	// PredecessorWriteTime is the latest time of a write ID that a predecessor may have saved. It is UnboundedTime until
	// all of them are retired. Zero, from an earlier format, means the same.
	PredecessorWriteTime Timestamp `format:"8"`
}

// UnboundedTime follows every other time.
const UnboundedTime Timestamp = math.MaxInt64

// MayPredecessorSave reports that this cluster cannot tell whether the write with id has failed.
func (succession *Succession) MayPredecessorSave(id WriteID) bool {
	return succession.MayPredecessorRun() || len(succession.Predecessors) > 0 && id.GetTimestamp() <= succession.PredecessorWriteTime
}

// MayPredecessorRun reports that some predecessor is not known to be retired.
func (succession *Succession) MayPredecessorRun() bool {
	return len(succession.Predecessors) > 0 && (succession.PredecessorWriteTime == 0 || succession.PredecessorWriteTime == UnboundedTime)
}

// IsRetired reports that the cluster has a successor.
func (succession *Succession) IsRetired() bool { return succession.SuccessorID != "" }
