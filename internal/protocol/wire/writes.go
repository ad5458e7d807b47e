package wire

//msgp:vartuple MergedWrite MergedResult ValueOffload
//msgp:tuple RelayWriteRequest Bundle SupersededNotice

// MergedWrite is a write of the same key as the Write of its Command. Its record has no key and no inline value, so it can only be
// overwritten by that Write, fail, or repeat a recorded result. Otherwise its status is StatusOutdated.
type MergedWrite struct {
	Write Write
	Token TokenTag
}

// MergedResult is the result of a MergedWrite.
type MergedResult struct {
	Status  Status
	Version Version
}

// RelayWriteRequest asks a node to propose Write, merged with concurrent writes of its key. The reply is a Result.
type RelayWriteRequest struct {
	Write         Write
	Token         TokenTag
	CopySequences []CopySequence
	// Nonce is the Command.Nonce of a command that has only this write.
	Nonce uint64
	// IsHedge rules out RefusalInlineBudget, because the first relay has probably proposed the value already.
	IsHedge bool
}

// ValueOffload replaces fresh values in recent with references. It is applied at most once under ID.
type ValueOffload struct {
	ID WriteID
	// Records replace the fresh records that have the same key and version.
	Records []Record
	// CatalogVersion is that of the roster that placed the values. Below the floor, no record is stored.
	CatalogVersion Version
	// CorrectionEpoch must equal that of ShardMetadata, because a corrected write ID floor no longer expires ID.
	CorrectionEpoch Epoch `format:"8"`
}

// Bundle carries encoded messages for one node, so that they share datagrams. None of them is a Bundle.
type Bundle struct {
	Payloads [][]byte
}

// SupersededNotice asks a node to delete objects that a committed swap has superseded.
type SupersededNotice struct {
	Shard   ShardID
	Objects []*Reference
}
