package wire

//msgp:tuple LocateRequest LocateReply Locations RangeRequest RangeUpdate

// LocateRequest asks a member, behind one barrier, where the current records of some keys are. The member fetches no object.
type LocateRequest struct {
	Group GroupAddress
	// Keys are sorted.
	Keys   []string
	Ranges []RangeRequest
	// Weight is the number of client reads that wait for the reply.
	Weight uint32
	// SlotWidth is the number of members among which the sender chose.
	SlotWidth      uint8
	NeedsSplitKeys bool
}

// LocateReply answers the Keys and the Ranges of a LocateRequest from one state.
type LocateReply struct {
	Keys Locations
	// Ranges has the indexes of the request's. An element is nil if the member has declined to send that range.
	Ranges []*RangeUpdate
	// IsHot and SplitKeys are those of a ReadReply.
	IsHot     bool
	SplitKeys []string
}

// Locations is a part of a shard's page table and of its recent records, each in key order.
type Locations struct {
	Pages   []Page
	Records []Record
}

// RangeRequest asks for the Locations of Keys that the sender lacks.
type RangeRequest struct {
	Keys KeyRange
	// CachedVersion, unless zero, is the RangeUpdate.Version at which the sender has the locations up to CachedEnd.
	CachedVersion Version
	CachedEnd     string
}

// RangeUpdate answers a RangeRequest up to End, which is before the requested end if the reply is full.
type RangeUpdate struct {
	End string
	// Version is the shard's version counter.
	Version Version
	// Added omits the cached pages, and the cached records up to RangeRequest.CachedVersion.
	Added Locations
	// Digest covers all locations up to End, so it shows whether the omitted ones are still current.
	Digest uint64
}
