package integration

import (
	"regexp"
	"testing"
	"time"
)

// The proxy reports a cluster time that is 36 hours ahead.
func TestRelocationCutoffAddsTheLeadOfTheClusterTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		clusterTime := time.Now().Add(36 * time.Hour).Format(time.RFC3339)
		return status, regexp.MustCompile(`("cluster_time":")[^"]+`).ReplaceAll(body, []byte("${1}"+clusterTime))
	})
	c.startCommandAt(urls, c.token, "relocation start --cutoff 2020-01-01T00:00:00Z").requireExit(t, 0, "placed before 2020-01-02T")
}
