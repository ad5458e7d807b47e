package integration

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func requireStatus(t *testing.T, expected int, method, url, token string) {
	t.Helper()
	if status, body := sendRequest(method, url, token, ""); status != expected {
		t.Fatalf("%s %s returned %d, expected %d: %s", method, url, status, expected, body)
	}
}

func TestTokensMaintenanceAndAuditLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	path := c.writeFile("newsrooms.csv", "holder,prefix\nfirst.example,first/\nsecond.example,second/\n")
	line, _, _ := strings.Cut(c.runCommand("token create --role write --expires 90d --file", path), "\n")
	var created struct{ Token, ID string }
	requireNoError(t, json.Unmarshal([]byte(line), &created))
	requirePut(t, c.getURL(1), created.Token, "first/key", strings.Repeat("v", 1000))
	requireStatus(t, http.StatusForbidden, http.MethodPut, c.getURL(1)+"/v1/kv/second/key", created.Token)
	requireContains(t, c.runCommand("explain first/key"), "1000 bytes, on nodes")

	scoped := c.runCommand("token create --role admin --prefix first/ --holder editor")
	c.startCommand(scoped, "token create --role write --prefix first/").requireExit(t, 1, "lacks the roles")
	c.startCommand(scoped, "relocation pause").requireExit(t, 1, "without a prefix")
	c.startCommand(c.token, "token revoke --holder cluster-init").requireExit(t, 1, "your own token")
	c.runCommand("token revoke", created.ID)
	for slot := range 3 {
		requireStatus(t, http.StatusUnauthorized, http.MethodPut, c.getURL(slot)+"/v1/kv/first/key", created.Token)
	}
	if list := c.runCommand("token list"); strings.Contains(list, "first.example") || !strings.Contains(list, "second.example") {
		t.Fatalf("unexpected tokens:\n%s", list)
	}

	c.runCommand("relocation pause")
	waitUntil(t, "the metrics show the pause", func() bool {
		_, metrics := sendRequest(http.MethodGet, c.getAdminURL(0)+"/metrics", c.token, "")
		return strings.Contains(metrics, "shiftkv_relocation_paused 1\n") && strings.Contains(metrics, "shiftkv_unavailable_shards 0\n") &&
			strings.Contains(metrics, "\nshiftkv_exposure_age_seconds ") && strings.Contains(metrics, "\nshiftkv_oldest_group_age_seconds ")
	})
	cutoff := c.recordCutoff()
	c.runCommand("rotate")
	requireContains(t, c.startCommand(c.token, "exposure --cutoff", cutoff).requireExit(t, 2, ""), "2 of 3 shards are hidden", "paused")
	c.runCommand("relocation resume")
	c.runCommand("exposure --wait --cutoff", cutoff)

	c.startCommand(scoped, "cluster set-faults --blocked-percent 15").requireExit(t, 1, "without a prefix")
	c.startCommand(c.token, "cluster set-faults --blocked-percent 0").requireExit(t, 1, "from 10% to 20%")
	c.startCommand(c.token, "cluster set-faults --zone-loss").requireExit(t, 1, "needs more zones")
	c.runCommand("cluster set-faults --blocked-percent 15")
	requireContains(t, c.runCommand("status"), "15% blocked and 2% crashed")

	log := c.runCommand("audit --json")
	requireContains(t, log, `"action":"token.revoke"`, `"holder":"editor"`, `"outcome":"refused"`, "pause=true", "blocked_percent=15", created.ID)
	if strings.Contains(log, "skv_") {
		t.Fatalf("the audit log has a secret:\n%s", log)
	}
}

func TestAdminListenerOverTLS(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	// The certificate of httptest is valid for 127.0.0.1.
	source := httptest.NewTLSServer(nil)
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	c.writeFile("tls.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	caPath := c.writeFile("tls.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw})))
	c.writeFile("node-0/config.yaml", c.readFile(c.getNodePath(0, "config.yaml"))+"admin_tls: {certificate_file: ../tls.crt, key_file: ../tls.key}\n")
	c.nodes[0].stop(t)
	c.startNode(0)
	c.waitUntilReady(0)
	arguments := []string{"token", "list", "--token-file", c.writeFile("token", c.token), "--admin-url", strings.Replace(c.getAdminURL(0), "http", "https", 1)}
	startProcess(t, arguments...).requireExit(t, 1, "certificate")
	requireContains(t, startProcess(t, append(arguments, "--ca-file", caPath)...).requireExit(t, 0, ""), "cluster-init")
}

func TestNoSecretWorksAfterOffboarding(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	createToken := func(issuer, flags string) string {
		return strings.TrimSpace(c.startCommand(issuer, "token create "+flags).requireExit(t, 0, ""))
	}
	contractor := createToken(c.token, "--role admin,write --holder contractor")
	deputy := createToken(contractor, "--role admin,write --holder deputy")
	oldTokens := []string{c.token, contractor, deputy, createToken(deputy, "--role write --holder newsroom")}
	var oldKeys []string
	for slot := range 3 {
		oldKeys = append(oldKeys, c.readFile(c.getNodePath(slot, "node.key")))
	}
	loader := createToken(c.token, "--role write --prefix load/ --holder loader")
	stopLoad := c.startLoad(loader)

	offboard := c.startCommand(c.token, "offboard --holder Contractor --first-prefix load/1 --new-holder operator --new-token-file", c.getPath("new.token"),
		"--keep-token", getTokenID(loader))
	requireContains(t, offboard.requireExit(t, 0, "Tokens revoked: 4."), "Nothing is where it was")
	stopLoad()
	c.token = strings.TrimSpace(c.readFile(c.getPath("new.token")))
	for slot := range 3 {
		for _, token := range oldTokens {
			requireStatus(t, http.StatusUnauthorized, http.MethodPut, c.getURL(slot)+"/v1/kv/key", token)
			requireStatus(t, http.StatusUnauthorized, http.MethodGet, c.getAdminURL(slot)+"/v1/status", token)
			requireStatus(t, http.StatusUnauthorized, http.MethodGet, c.getAdminURL(slot)+"/metrics", token)
		}
		if c.readFile(c.getNodePath(slot, "node.key")) == oldKeys[slot] {
			t.Fatalf("node %d has its old key", slot)
		}
	}

	// This process has the old key and address of node 2, and trusts the new keys of its peers.
	c.nodes[2].stop(t)
	newKey, ownFile := c.readFile(c.getNodePath(2, "node.key")), c.readFile(c.getNodePath(2, "cluster.yaml"))
	var roster struct {
		Nodes []struct {
			PublicKeys []string `json:"public_keys"`
		}
	}
	requireNoError(t, json.Unmarshal([]byte(c.runCommand("node list --json")), &roster))
	_, oldPublicKey, _ := strings.Cut(c.readFile(c.getNodePath(2, "roster-entry.yaml")), "public_key: ")
	c.writeFile("node-2/cluster.yaml", strings.Replace(c.runCommand("cluster export"), roster.Nodes[2].PublicKeys[0], strings.Fields(oldPublicKey)[0], 1))
	c.writeFile("node-2/node.key", oldKeys[2])
	requireNoError(t, os.RemoveAll(c.getNodePath(2, "data")))
	c.startNode(2)
	c.waitForStatus(c.getURL(2)+"/livez", http.StatusOK)
	requireStatus(t, http.StatusServiceUnavailable, http.MethodGet, c.getURL(2)+"/v1/kv/load/0", "")
	c.nodes[2].stop(t)

	// With its new key and the cluster file that it kept current, the node rejoins from an empty disk.
	c.writeFile("node-2/cluster.yaml", ownFile)
	c.writeFile("node-2/node.key", newKey)
	requireNoError(t, os.RemoveAll(c.getNodePath(2, "data")))
	c.startNode(2)
	c.waitUntilReady(2)
	requireStatus(t, http.StatusOK, http.MethodGet, c.getURL(2)+"/v1/kv/load/0", "")
}
