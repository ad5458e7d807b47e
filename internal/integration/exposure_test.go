package integration

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

// recordCutoff starts a relocation of all data, and returns the cutoff that the command prints.
func (c *testCluster) recordCutoff() string {
	c.t.Helper()
	command := c.startCommand(c.token, "relocation start")
	command.requireExit(c.t, 0, "shiftkv exposure --cutoff ")
	return regexp.MustCompile(`--cutoff (\S+)`).FindStringSubmatch(command.stderr.String())[1]
}

func TestExposureNeverCertifiesATypedTime(t *testing.T) {
	t.Parallel()
	beforeCreation := time.Now().Add(-time.Minute).Format(time.RFC3339)
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	requireAdvice := func(cutoff, order, message string) {
		t.Helper()
		requireContains(t, c.startCommand(c.token, "exposure --wait --cutoff", cutoff).requireExit(t, 2, message), "Advisory", order+" the cutoff")
		requireContains(t, c.startCommand(c.token, "exposure --json --cutoff", cutoff).requireExit(t, 2, message),
			`"is_recorded":false,"is_exposed":true`, `"hidden_shard_count":0`)
	}
	// The zero time equals the cutoff of settings that have none.
	for _, cutoff := range []string{beforeCreation, "0001-01-01T00:00:00Z", "1970-01-01T00:00:00Z"} {
		requireAdvice(cutoff, "after", `"shiftkv relocation start" records one`)
	}
	recorded := c.recordCutoff()
	c.runCommand("exposure --wait --cutoff", recorded)
	requireAdvice(beforeCreation, "after", "The last recorded cutoff is "+recorded)
	requireAdvice(time.Now().Add(time.Hour).Format(time.RFC3339), "before", "has not recorded")
}

func TestRecordedCutoffSurvivesAnOutageAndLaterCutoffs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	cutoff := c.recordCutoff()
	c.restartWithSettings(3, "")
	c.recordCutoff()
	c.runCommand("rotate")
	requireContains(t, c.startCommand(c.token, "exposure --cutoff", cutoff).requireExit(t, 2, "as it was at the cutoff"), "paused")
	c.runCommand("relocation resume")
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
	command := c.startCommand(c.token, "relocation start --wait --cutoff", cutoff)
	command.requireExit(t, 0, "")
	c.runCommand("exposure --cutoff", regexp.MustCompile(`--cutoff (\S+)`).FindStringSubmatch(command.stderr.String())[1])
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
	requireContains(t, c.startCommandAt(urls, c.token, "offboard --keep-own-token --no-tokens").requireExit(t, 0, ""), "Nothing is where it was")
}
