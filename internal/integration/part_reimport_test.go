package integration

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// rejectDigestRequest returns the URL of a proxy that fails the request that opens a run with its input digest.
func (job dividedImport) rejectDigestRequest() string {
	return job.interceptRunAction("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if strings.Trim(request.URL.Query().Get("input"), "0") != "" {
			rejectRunRequest(writer, request, node)
		} else {
			node.ServeHTTP(writer, request)
		}
	})
}

func TestReimportWhoseDigestRequestFailsKeepsItsStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requirePart(0, "", "2/2")
	job.requirePart(0, "", "1/2", "--endpoints", job.interceptRunAction(publicapi.RunComplete, rejectRunRequest))
	reimportFlag := job.getReimportFlag()
	job.requirePart(1, "nothing was imported", "1/2", reimportFlag, "--endpoints", job.rejectDigestRequest())
	job.putLaterValues()
	for _, part := range []string{"1/2", "2/2"} {
		job.requirePart(0, "", part, reimportFlag, "--earlier-input=same")
	}
	job.requireContent(job.getValues("later"))
}

func TestFailedRepetitionLeavesNoRecordForAReimport(t *testing.T) {
	t.Parallel()
	for name, hasCheckpoint := range map[string]bool{"checkpoint": true, "no checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "{oops\n")
			rejectedFlag := "--rejected=" + job.getPath("rejected")
			for _, part := range []string{"1/2", "2/2"} {
				job.requirePart(1, "1 rejected lines", part, rejectedFlag)
			}
			if endpointsFlag := "--endpoints=" + job.rejectDigestRequest(); hasCheckpoint {
				job.requirePart(1, "nothing was imported", "2/2", rejectedFlag, endpointsFlag, "--checkpoint", job.getPath("checkpoint"))
				job.requirePart(1, "--reimport", "2/2", rejectedFlag, "--checkpoint", job.getPath("checkpoint"))
			} else {
				job.requirePart(1, "nothing was imported", "2/2", rejectedFlag, endpointsFlag)
			}
			job.putLaterValues()
			reimportFlag := job.getReimportFlag(rejectedFlag)
			for _, part := range []string{"1/2", "2/2"} {
				job.requirePart(1, "1 rejected lines", part, rejectedFlag, reimportFlag, "--earlier-input=other")
			}
			job.requireContent(job.getValues("imported"))
		})
	}
}

func TestPartWithAShortIncompleteInputKeepsItsStart(t *testing.T) {
	t.Parallel()
	for name, input := range map[string]string{"failed export": "shiftkv: the export is incomplete\n", "brace in a value": `{"key":"a","value":"{}`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			job.requireRun(1, "nothing was imported", "import", job.writeFile("incomplete", input), "--part", "1/2")
			job.putLaterValues()
			for _, part := range []string{"1/2", "2/2"} {
				job.requirePart(0, "", part, "--earlier-input=same")
			}
			job.requireContent(job.getValues("later"))
		})
	}
}

func TestPartThatReadsAnUnfinishedExportKeepsItsStart(t *testing.T) {
	t.Parallel()
	for name, hasCheckpoint := range map[string]bool{"checkpoint": true, "no checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
			lines := formatLines(t, paddingValues) + formatLines(t, job.getValues("imported"))
			job.input = job.writeFile("input", "!"+lines[1:])
			checkpointFlag := "--checkpoint="
			if hasCheckpoint {
				checkpointFlag += job.getPath("checkpoint")
			}
			job.requirePart(1, "an export that failed", "1/2", checkpointFlag)
			job.putLaterValues()
			job.writeFile("input", lines)
			job.requirePart(0, "", "1/2", checkpointFlag, "--earlier-input=same")
			job.requirePart(0, "", "2/2", "--earlier-input=same")
			for key, expected := range job.getValues("later") {
				requireValue(t, job.Nodes[0].URL, key, expected)
			}
		})
	}
}
