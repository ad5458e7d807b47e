package wire

//msgp:tuple AdmissionRequest ReleaseValueRequest SpaceRequest SpaceReply

// AdmissionRequest asks a member whether the shard would reject Write, which has no value. The reply is a Result.
type AdmissionRequest struct {
	Group GroupAddress
	Write Write
	Token TokenTag
}

// ReleaseValueRequest asks a member to delete Value, which was proposed for Key under ID, unless it is current. The reply
// is an Acknowledgement, or a Result with StatusOutdated if ID is not settled or the key's page is unreachable.
type ReleaseValueRequest struct {
	Group   GroupAddress
	ID      WriteID
	IDScope uint64
	Key     string
	Value   Reference
}

// SpaceRequest asks a node for a SpaceReply.
type SpaceRequest struct{}

// SpaceReply has the result of env.Disk.IsNearlyFull.
type SpaceReply struct {
	IsNearlyFull bool
}
