package integration

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/release"
)

// writeCertificate writes a self-signed certificate and its key to one file.
func writeCertificate(t *testing.T, path string, expiry time.Time) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: expiry}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	requireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

// restartWithSettings stops every node, appends settings to its configuration, and starts it.
func (c *testCluster) restartWithSettings(nodeCount int, settings string) {
	for slot := range nodeCount {
		requireNoError(c.t, c.nodes[slot].command.Process.Kill())
		<-c.nodes[slot].exited
	}
	for slot := range nodeCount {
		path := c.getNodePath(slot, "config.yaml")
		requireNoError(c.t, os.WriteFile(path, []byte(c.readFile(path)+settings), 0o600))
		c.startNode(slot)
	}
}

func TestNodeWithTLSAdvertisesHTTPSAndReportsItsCertificate(t *testing.T) {
	t.Parallel()
	c, expiry := startCluster(t, 1), time.Unix(1_000_000_000, 0).UTC()
	certificatePath := c.getNodePath(0, "tls.pem")
	writeCertificate(t, certificatePath, expiry)
	c.restartWithSettings(1, "public_tls: {certificate_file: tls.pem, key_file: tls.pem}\n")
	waitUntil(t, "the public URL has https", func() bool { return strings.Contains(c.runCommand("node list"), "https://") })

	requireContains(t, c.runCommand("node list"), release.GetVersion(), expiry.Format(time.RFC3339))
	c.startCommand(c.token, "status --check").requireExit(t, 2, "expired TLS certificate")
	_, metrics := sendRequest(http.MethodGet, c.getAdminURL(0)+"/metrics", c.token, "")
	requireContains(t, metrics, "shiftkv_certificate_expiry_timestamp_seconds 1e+09", fmt.Sprintf("shiftkv_build_info{version=%q} 1", release.GetVersion()))

	writeCertificate(t, certificatePath, time.Now().Add(time.Hour))
	waitUntil(t, "status shows the renewal", func() bool { return !strings.Contains(c.runCommand("status"), "expired") })
}

func TestNodeIsNotReadyWhileAnotherClusterServesItsPublicURL(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 1), startCluster(t, 1)
	requireContains(t, c.runCommand("node list --json"), `"is_ready":true`)

	entry := strings.Replace(c.readFile(c.getNodePath(0, "roster-entry.yaml")), c.getURL(0), other.getURL(0), 1)
	c.runCommand("node add", c.writeFile("entry.yaml", entry), "--output", c.getPath("cluster.yaml"))
	requireContains(t, c.runCommand("node list --json"), other.getURL(0), `"is_ready":false`)
}
