package integration

import (
	"net/http"
	"strings"
	"testing"
)

func (c *testCluster) createToken(issuer, holder string) string {
	return strings.TrimSpace(c.startCommand(issuer, "token create --role admin,write,metrics,backup --holder", holder).requireExit(c.t, 0, ""))
}

func (c *testCluster) replaceToken(token string, flags ...string) string {
	path := c.getPath(getTokenID(token) + ".replacement")
	c.startCommand(token, "token revoke --new-token-file "+path, flags...).requireExit(c.t, 0, "")
	return strings.TrimSpace(c.readFile(path))
}

// requireListed checks whether a dry run of "offboard" asks for a decision on the token or the node that text names.
func (c *testCluster) requireListed(expected bool, text string, flags ...string) {
	c.t.Helper()
	offboard := c.startCommand(c.token, "offboard --no-tokens --dry-run", flags...)
	if offboard.requireExit(c.t, 0, ""); strings.Contains(offboard.stderr.String(), text) != expected {
		c.t.Fatalf("with the flags %v, the presence of %s is not %t in:\n%s", flags, text, expected, &offboard.stderr)
	}
}

func TestRevocationByIDReachesReplacementsAndDescendants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	stolen, sibling := c.createToken(c.token, "bob"), c.createToken(c.token, "bob")
	child, siblingChild := c.createToken(stolen, "carol"), c.createToken(sibling, "carol")
	replacement := c.replaceToken(stolen)
	lateChild := c.createToken(replacement, "dave")
	c.runCommand("token revoke", getTokenID(stolen))
	c.requireValidity(false, child, replacement, lateChild)
	c.runCommand("token revoke --keep-created", getTokenID(sibling))
	c.requireValidity(true, siblingChild)
	c.requireListed(true, getTokenID(siblingChild))
}

func TestChildrenOfTheRevokedFirstTokenNeedADecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	firstID, child := getTokenID(c.token), c.createToken(c.token, "deploy-bot")
	c.token = c.createToken(c.token, "alice")
	c.startCommand(c.token, "token revoke", firstID).requireExit(t, 1, "such as "+getTokenID(child))
	c.runCommand("token revoke --keep-created", firstID)
	c.requireListed(true, getTokenID(child))
	c.requireListed(false, getTokenID(child), "--keep-token", firstID)
}

func TestChildrenOfATwiceReplacedTokenNeedNoDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.token = c.replaceToken(c.replaceToken(c.token, "--holder", "cluster-init", "--new-holder", "alice"))
	childID := getTokenID(c.createToken(c.token, "newsroom"))
	c.requireListed(false, childID)
	c.requireListed(true, childID, "--new-token-file", c.getPath("unused.token"))
	creatorID := getTokenID(c.token)
	c.token = c.replaceToken(c.token)
	c.requireListed(true, childID)
	c.requireListed(true, childID, "--keep-token", getTokenID(c.token))
	c.requireListed(false, childID, "--keep-token", creatorID)
}

func TestZoneEditNeedsADecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, roster := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/nodes", c.token, "")
	_, keys, _ := strings.Cut(roster, `"public_keys":["`)
	key, _, _ := strings.Cut(keys, `"`)
	body := `{"nodes":[{"zone":"edited","address":"` + getLoopbackAddress(c.basePort+1) + `","public_url":"` + c.getURL(0) + `","public_keys":["` + key + `"]}]}`
	_, response := c.sendTicketedAction("/v1/nodes/add", c.createToken(c.token, "contractor"), body)
	requireContains(t, response, `"ids":[0]`)
	c.runCommand("token revoke --holder contractor")
	c.requireListed(true, c.getURL(0))
	requireContains(t, c.runCommand("audit"), "zone=edited")
}

func TestPrefixOfNewTokenDoesNotCoverALongerName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	token := c.runCommand("token create --role write --prefix example.org")
	requirePut(t, c.getURL(0), token, "example.org/key", "value")
	if status, _ := sendRequest(http.MethodPut, c.getURL(0)+"/v1/kv/example.org.uk/key", token, "value"); status != http.StatusForbidden {
		t.Errorf("the write of example.org.uk/key returned %d, expected 403", status)
	}
	requirePut(t, c.getURL(0), c.runCommand("token create --role write --prefix example.org --literal-prefix"), "example.org.uk/key", "value")
}
