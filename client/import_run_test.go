package client

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
)

func TestImportRunWithoutShardsIsNotReportedAsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 1, func(receivedRequest) behaviour { return dropConnection })
		var run ImportRun
		if err := json.Unmarshal([]byte(`{"id":"`+NewWriteID()+`"}`), &run); err != nil {
			t.Fatal(err)
		}
		_, openError := network.client.OpenImportRun(t.Context(), &run)
		_, resumeError := network.client.ResumeImportRun(t.Context(), &run)
		for _, err := range []error{openError, resumeError, network.client.CloseImportRun(t.Context(), &run, true)} {
			if err == nil || !strings.Contains(err.Error(), "Shards") {
				t.Errorf("got error %v, expected one that names Shards", err)
			}
		}
		if _, err := network.client.Import(t.Context(), nil, ImportOptions{}); err != nil {
			t.Errorf("an import of no entries got %v", err)
		}
	})
}
