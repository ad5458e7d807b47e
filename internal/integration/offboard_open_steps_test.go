package integration

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestNodeThatMovedWithPeerAddressesNeedsADecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.requireListed(false, c.getURL(0))
	address := getLoopbackAddress(findFreePorts(t, 1))
	c.restartWithSettings(1, fmt.Sprintf("peer_addresses: [{id: 0, address: %q}]\n", address))
	c.waitUntilReady(0)
	waitUntil(t, "the roster has the new address", func() bool { return c.getRosterEntry(0).Address == address })
	c.requireListed(true, address)
	c.runCommand("offboard --keep-own-token --no-tokens --keep-node 0")
	c.requireListed(false, address)
}

func TestOffboardingReportsWhatIsIncompleteBeforeItsLastStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runCommand("token create --role admin")
	offboard := c.startCommandAt(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if strings.HasPrefix(request.target, adminapi.StatusPath) {
			return http.StatusBadRequest, nil
		}
		return request.sendTo(c, 0)
	}), c.token, "offboard --keep-own-token --no-tokens")
	<-offboard.exited
	beforeLastStep, lastStep, _ := strings.Cut(offboard.stderr.String(), "Step 4 of 4")
	requireContains(t, beforeLastStep, "the offboarding is not complete")
	requireContains(t, lastStep, "repeat the offboarding", "checks no token or node key")
}
