package integration

import (
	"regexp"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestNodeServesItsOwnRemoval(t *testing.T) {
	t.Parallel()
	c, value := startCluster(t, 4), strings.Repeat("v", 8000)
	requirePut(t, c.getURL(0), c.token, "key", value)
	c.startCommandAt(c.getAdminURL(3), c.token, "node remove 3").requireExit(t, 0, "Removed nodes 3")
	if roster := getAdminDocument[adminapi.Roster](c, c.token, adminapi.RosterPath); len(roster.Nodes) != 3 {
		t.Errorf("the roster has %d nodes, expected 3", len(roster.Nodes))
	}
	log := c.startCommandAt(c.getAdminURL(0), c.token, "audit").requireExit(t, 0, "")
	if !regexp.MustCompile(adminapi.RemoveNodes.Name + ".*" + adminapi.AuditSucceeded).MatchString(log) {
		t.Errorf("the audit log lacks the outcome of the removal:\n%s", log)
	}
	requireValue(t, c.getURL(0), "key", value)
}
