package data

import (
	"fmt"
	"io"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func printMissingCopies(table io.Writer, status adminapi.ClusterStatus) {
	copies := status.SummarizeCopies()
	if copies.UnderReplicatedPageCount > 0 {
		fmt.Fprintf(table, "Missing copies:\tin %d pages; the least replicated object has %d\n", copies.UnderReplicatedPageCount, copies.MinCopyCount)
	}
	if copies.UncountedPageCount > 0 {
		fmt.Fprintf(table, "Counting copies:\t%d pages remain\n", copies.UncountedPageCount)
	}
	if len(status.AbsentNodes) > 0 {
		fmt.Fprintf(table, "Absent:\tnodes %v; their copies no longer count\n", status.AbsentNodes)
	}
	if ids := status.ListRefillingNodes(); len(ids) > 0 {
		fmt.Fprintf(table, "Refilling:\tnodes %v; stop no other node yet\n", ids)
	}
}
