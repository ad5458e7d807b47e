package integration

import (
	"errors"
	"net/http"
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
