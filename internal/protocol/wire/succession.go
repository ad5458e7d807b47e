package wire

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
}

// IsRetired reports that the cluster has a successor.
func (succession *Succession) IsRetired() bool { return succession.SuccessorID != "" }
