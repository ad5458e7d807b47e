package integration

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestExposureCannotTellAfterAnOutageUntilTheDataHasMoved(t *testing.T) {
	t.Parallel()
	cutoff := time.Now().Add(-time.Minute).Format(time.RFC3339)
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	c.runCommand("exposure --wait --cutoff", cutoff)
	c.restartWithSettings(3, "")
	c.runCommand("rotate")
	requireContains(t, c.startCommand(c.token, "exposure --cutoff", cutoff).requireExit(t, 2, "as it was at the cutoff"), "Cannot tell for 1,")
	c.runCommand("relocation resume")
	c.runCommand("relocation start")
	c.runCommand("exposure --wait --cutoff", cutoff)
}

// Clocks that were set back during the outage would leave the same placement times, after the cutoff.
func TestRelocationWithACutoffMovesPlacementsFromBeforeAnOutage(t *testing.T) {
	t.Parallel()
	cutoff := time.Now().Add(-time.Minute).Format(time.RFC3339)
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.restartWithSettings(3, "")
	c.runCommand("rotate")
	c.startCommand(c.token, "exposure --cutoff", cutoff).requireExit(t, 2, "as it was at the cutoff")
	c.runCommand("relocation start --wait --cutoff", cutoff)
	c.runCommand("rotate")
	c.runCommand("exposure --cutoff", cutoff)
}

// Another relayout is requested before each poll, so no status shows the newest one as complete.
func TestLaterRelayoutsDoNotStarveAnOffboarding(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.target == adminapi.StatusPath {
			c.sendTicketedAction(adminapi.RequestMaintenance.Path, c.token, `{"rotate": true, "relocate": true}`)
		}
		return request.sendTo(c, 0)
	})
	requireContains(t, c.startCommandAt(urls, c.token, "offboard --no-tokens").requireExit(t, 0, ""), "Nothing is where it was")
}
