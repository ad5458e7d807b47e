package integration

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

// requireContinuedPolling runs a command through a proxy that replaces pattern in each response and keeps relocation
// paused. The command must not succeed within maxPollCount polls. The proxy then ends it with status 418.
func (c *testCluster) requireContinuedPolling(commandLine, pattern, replacement string) {
	const maxPollCount = 3
	var pollCount atomic.Int32
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.target == "/v1/status" && pollCount.Add(1) > maxPollCount {
			return http.StatusTeapot, nil
		}
		request.body = bytes.ReplaceAll(request.body, []byte(`"pause":false`), []byte(`"pause":true`))
		status, body := request.sendTo(c, 0)
		return status, regexp.MustCompile(pattern).ReplaceAll(body, []byte(replacement))
	})
	c.startCommandAt(urls, c.token, commandLine).requireExit(c.t, 1, "418")
}

func TestOffboardingDoesNotTrustPlacementTimes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.requireContinuedPolling("offboard --keep-own-token --no-tokens", `("(oldest_placement|group_drawn)_at":)"\d{4}`, `${1}"2200`)
}

func TestRelocationWaitIgnoresAMemberWithStaleSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	c.requireContinuedPolling("relocation start --wait", `("(pending_relocation_count|settings_version)":"?)\d+`, `${1}0`)
}

func TestExposureDoesNotTrustPlacementTimes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	cutoff := c.recordCutoff()
	c.runCommand("rotate")
	c.requireContinuedPolling("exposure --wait --cutoff "+cutoff, `("(oldest_placement|group_drawn)_at":)"\d{4}`, `${1}"2200`)
}

// The proxy reports that no page is pending, and that no group has rotated for the request.
func TestRelocationWaitsForTheRotationThatOrdersItsPlacements(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.requireContinuedPolling("relocation start --wait", `("(pending_relocation_count|rotation_version)":"?)\d+`, `${1}0`)
}
