package data

import (
	"fmt"
	"strings"
	"testing"
)

func TestEndpointsFileAndTokenNameTheCluster(t *testing.T) {
	_, node := startCluster(t)
	ownID, otherID := strings.Repeat("0", 32), strings.Repeat("f", 32)
	expectRun(t, 0, `{"format":1,"cluster_id":"`+ownID, "endpoints", "export")
	for clusterID, expectedCode := range map[string]int{ownID: exitNotFound, otherID: 1} {
		t.Setenv("SHIFTKV_TOKEN", "")
		list := writeFile(t, fmt.Sprintf(`{"format":1,"cluster_id":%q,"urls":[%q]}`, clusterID, node.URL))
		expectRun(t, expectedCode, "", "get", "a", "--timeout=1s", "--endpoints-file", list)
		t.Setenv("SHIFTKV_TOKEN", "skv_"+clusterID+"_SECRET")
		expectRun(t, expectedCode, "", "get", "a", "--timeout=1s", "--endpoints", node.URL)
	}
}
