package integration

import (
	"net/http"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
)

func TestRestoreIsAudited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	flags := []string{c.getPath("old.backup"), "--endpoints", c.getURL(0), "--token-file", c.writeFile("token", c.createToken(c.token, "contractor"))}
	startProcess(t, append([]string{"backup", "create"}, flags...)...).requireExit(t, 0, "")
	startProcess(t, append([]string{"backup", "restore", "--delete-extra-keys"}, flags...)...).requireExit(t, 0, "")
	requireContains(t, c.runCommand("audit --holder contractor"), "backup.restore")
}

// floodAuditLog sends enough actions with token to fill the replicated log, and returns that log.
func (c *testCluster) floodAuditLog(token string) string {
	const workerCount = 8
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range catalogtable.AuditCapacity/2/workerCount + 16 {
				sendRequest(http.MethodPost, c.getAdminURL(0)+"/v1/maintenance", token, "{}")
			}
		})
	}
	workers.Wait()
	_, log := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/audit/cluster", c.token, "")
	requireContains(c.t, log, "maintenance.request")
	return log
}

func TestTokenWithPrefixEvictsNoAuditEntryOfAnAdministrator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requireContains(t, c.floodAuditLog(c.runCommand("token create --role admin --prefix example.org/")), "token.create")
}

func TestAdministratorEvictsNoAuditEntryOfAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requireContains(t, c.floodAuditLog(c.createToken(c.token, "contractor")), "token.create")
}
