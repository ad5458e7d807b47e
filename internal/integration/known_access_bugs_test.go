package integration

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func getViolation(isViolated bool, description string) error {
	if isViolated {
		return errors.New(description)
	}
	return nil
}

func TestKeyOfAStoppedNodeIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[2].stop(t)
	waitUntil(t, "the replacement is requested", func() bool {
		status, _ := c.sendTicketedAction("/v1/nodes/rekey", c.token, `{"ids":[2]}`)
		return status == http.StatusOK
	})
	rekey := c.startCommand(c.token, "node rekey 2 --wait-timeout 5s")
	<-rekey.exited
	knownbug.ExpectFailure(t, "bug-stopped-node-keeps-key", getViolation(!rekey.command.ProcessState.Success(), "peers still accept the old key of node 2"))
}

func TestOldKeyOfAnAddedNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodeFile := c.writeFile("new.yaml", c.initializeNode(3))
	oldKey := c.getPublicKey(3)
	c.runCommand("offboard --keep-own-token --no-tokens")
	c.runCommand("node add", nodeFile, "--output", c.getPath("cluster.yaml"))
	isAccepted := slices.Contains(c.getRosterEntry(3).PublicKeys, oldKey)
	knownbug.ExpectFailure(t, "bug-added-node-has-old-key", getViolation(isAccepted, "peers accept the key of node 3 from before the offboarding"))
}
