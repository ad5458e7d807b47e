package wire

//msgp:tuple NodeReportRequest NodeReport

// NodeReportRequest asks any node for its NodeReport.
type NodeReportRequest struct{}

// NodeReport is the health of one node. It must reveal no placement, because a stale catalog may authorize its reader.
type NodeReport struct {
	IsReady        bool
	CatalogVersion Version
}
