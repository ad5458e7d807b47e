package wire

import "time"

//msgp:vartuple LeaseRequest LeaseReply

// LeaseRequest asks for a LeaseReply.
type LeaseRequest struct {
	// NeedsSync delays the reply until its CatalogVersion is durable.
	NeedsSync bool
}

// LeaseReply describes the responder's catalog and lease.
type LeaseReply struct {
	CatalogVersion Version
	// FenceVersion is the version of that catalog's last node removal or shard reset.
	FenceVersion Version
	// Remaining is the time until the lease expires. It applies only to a catalog that has FenceVersion.
	Remaining time.Duration
	// ProofVersion is the version of the catalog that created the lease, or zero until the process has held one.
	ProofVersion Version
	Incarnation  Incarnation
	// HasNewDisk reports a disk that replaces another, and has not been refilled.
	HasNewDisk bool
}
