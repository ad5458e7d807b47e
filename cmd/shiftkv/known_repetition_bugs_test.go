package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startResponseDroppingProxy forwards every request, and replaces the response to each change with status 418.
func (c *testCluster) startResponseDroppingProxy() string {
	return c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		if request.isChange() {
			return http.StatusTeapot, nil
		}
		return status, body
	})
}

func TestRepeatedTokenFileWithoutOutputCreatesEachTokenOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	command := "token create --role write --file " + c.writeFile("tokens.csv", "holder,prefix\nherald,a/\n")
	c.startCommandAt(c.startResponseDroppingProxy(), c.token, command).requireExit(t, 1, "418")
	c.runCommand(command)
	list := c.runCommand("token list")
	requireContains(t, list, "herald")
	var violation error
	if tokenCount := strings.Count(list, "herald"); tokenCount > 1 {
		violation = fmt.Errorf("herald has %d tokens, expected 1", tokenCount)
	}
	knownbug.ExpectFailure(t, "bug-token-file-without-output-duplicates", violation)
}

func TestActionWithoutTicketThatAProxyDelaysUndoesNoLaterAction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	delayedRequests := make(chan adminRequest, 1)
	proxyURL, _, _ := strings.Cut(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		delayedRequests <- request
		return http.StatusGatewayTimeout, nil
	}), ",")
	if status, _ := sendRequest(http.MethodPost, proxyURL+"/v1/maintenance", c.token, `{"pause":true}`); status != http.StatusGatewayTimeout {
		t.Fatalf("the proxy returned %d, expected 504", status)
	}
	c.runCommand("relocation resume")
	pause := <-delayedRequests
	// A node whose process has stalled refuses the request for 2 s.
	waitUntil(t, "the delayed pause gets a status other than 503", func() bool {
		status, _ := pause.sendTo(c, 0)
		return status != http.StatusServiceUnavailable
	})
	var violation error
	if _, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/settings", c.token, ""); strings.Contains(body, `"is_relocation_paused":true`) {
		violation = fmt.Errorf("the delayed pause undid the later resumption: %s", body)
	}
	knownbug.ExpectFailure(t, "bug-delayed-action-without-ticket", violation)
}
