package wire

//msgp:tuple NodeReportRequest NodeReport

// NodeReportRequest asks any node for its NodeReport.
type NodeReportRequest struct {
	// NeedsProbe makes the node test its disk, its streams and its certificates first. Otherwise it reports their last test.
	NeedsProbe bool
}

// NodeReport is the health of one node. It must reveal no placement, because a stale catalog may authorize its reader.
type NodeReport struct {
	SoftwareVersion string
	// CertificateExpiresAt is zero for a node without TLS.
	CertificateExpiresAt Timestamp
	// IsDiskStalled means that a synced write did not complete in time.
	IsDiskStalled bool
	IsDiskFull    bool

	IsReady        bool
	CatalogVersion Version
	// IsRefilling is set until the process has verified its copies, and restored those that its disk lacks.
	IsRefilling bool
	// HasNewDisk means that the process started with a replacement disk that had not been refilled.
	HasNewDisk bool
	// RefillingShards has the data shards in which the node may lack a listed copy.
	RefillingShards []ShardID
	// AreStreamsBlocked means that peers answered the node's datagrams, but that streams to or from them completed no handshake.
	AreStreamsBlocked bool
	// Incarnation identifies the process.
	Incarnation Incarnation
	// AreFullDatagramsLost means that peers answered the node's small datagrams, but none of the maximum size.
	AreFullDatagramsLost bool
	// HasUnknownCommand means that the process has stopped in a group at a committed entry that it cannot decode.
	HasUnknownCommand bool
	Formats           Formats
}
