package integration

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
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
	c.requireContinuedPolling("offboard --no-tokens", `("(oldest_placement|group_drawn)_at":)"\d{4}`, `${1}"2200`)
}

func TestRelocationWaitIgnoresAMemberWithStaleSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	c.requireContinuedPolling("relocation start --wait", `("(pending_relocation_count|settings_version)":"?)\d+`, `${1}0`)
}

func TestExposureAddsTheLeadOfTheClusterTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		return status, regexp.MustCompile(`\d{4}-\d\d-\d\dT[^"]+`).ReplaceAllFunc(body, func(text []byte) []byte {
			parsed, _ := time.Parse(time.RFC3339, string(text))
			return parsed.Add(time.Hour).AppendFormat(nil, time.RFC3339Nano)
		})
	})
	cutoff := time.Now().Add(time.Minute).Format(time.RFC3339)
	requireContains(t, c.startCommandAt(urls, c.token, "exposure --cutoff", cutoff).requireExit(t, 2, "as it was at the cutoff"), "ahead of this machine's")
}
