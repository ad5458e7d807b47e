package integration

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestOffboardingEndsAccessThroughAColleaguesToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createToken(c.token, "contractor")
	colleague := c.createToken(c.token, "colleague")
	copiedTokens := []string{c.token, colleague, c.createToken(colleague, "deploy-bot")}
	newsroom := strings.TrimSpace(c.startCommand(colleague, "token create --role write --holder newsroom").requireExit(t, 0, ""))
	requireUncertified := func(reason, commandLine string, arguments ...string) {
		t.Helper()
		if output := c.startCommand(c.token, commandLine, arguments...).requireExit(t, 2, reason); strings.Contains(output, "Nothing is where it was") {
			t.Fatalf("%s certified its cutoff", commandLine)
		}
	}
	requireUncertified("your own token and those that it created need a decision", "offboard --holder contractor")

	requireUncertified("1 tokens and 0 nodes", "offboard --holder contractor --revoke-listed admin,metrics,backup --new-token-file", c.getPath("new.token"))
	c.token = strings.TrimSpace(c.readFile(c.getPath("new.token")))
	c.requireValidity(false, copiedTokens...)
	requirePut(t, c.getURL(0), newsroom, "key", "until the replacement has arrived")

	before := getAdminDocument[adminapi.Settings](c, c.token, adminapi.SettingsPath)
	replacement := strings.TrimSpace(c.runCommand("token create --role write --holder newsroom"))
	requireContains(t, c.runCommand("offboard --holder contractor --keep-own-token --revoke-listed write"), "Nothing is where it was")
	c.requireWriteStatus(newsroom, http.StatusUnauthorized)
	requirePut(t, c.getURL(0), replacement, "key", "with the replacement")
	if after := getAdminDocument[adminapi.Settings](c, c.token, adminapi.SettingsPath); after.RelayoutVersion != before.RelayoutVersion {
		t.Errorf("the revocation of a write token replaced the relayout %d with %d", before.RelayoutVersion, after.RelayoutVersion)
	}
}

func TestDryRunListsWhatAnUndecidedFirstTokenCreated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	firstToken, colleague := c.token, c.createToken(c.token, "colleague")
	c.token = c.createToken(c.token, "operator")
	c.requireListed(true, getTokenID(colleague), "--revoke-listed", "admin")
	c.requireListed(false, getTokenID(colleague), "--keep-token", getTokenID(firstToken))
	c.startCommand(c.token, "offboard --no-tokens --revoke-listed admins").requireExit(t, 1, `invalid role "admins"`)
	c.requireValidity(true, firstToken, colleague)
}
