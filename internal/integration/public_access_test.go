package integration

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// testIssuer is a certificate with its key.
type testIssuer struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// issueCertificate returns a certificate for the key of subject, or for a new one. Without ip, it is that of an authority.
func (issuer testIssuer) issueCertificate(t *testing.T, name string, subject testIssuer, expiry time.Time, ip ...net.IP) testIssuer {
	var err error
	if subject.key == nil {
		subject.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		requireNoError(t, err)
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: expiry, IPAddresses: ip, IsCA: len(ip) == 0, BasicConstraintsValid: true}
	if issuer.key == nil {
		issuer = testIssuer{template, subject.key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, &subject.key.PublicKey, issuer.key)
	requireNoError(t, err)
	subject.certificate, err = x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return subject
}

// encodeChain returns the certificates of chain, and the key of the first.
func encodeChain(t *testing.T, chain ...testIssuer) (content string) {
	for _, issued := range chain {
		content += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issued.certificate.Raw}))
	}
	key, err := x509.MarshalPKCS8PrivateKey(chain[0].key)
	requireNoError(t, err)
	return content + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

func (c *testCluster) waitForCheckResult(exitCode int, text string, flags ...string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("status --check %v exits with %d and shows %q", flags, exitCode, text), func() bool {
		check := c.startCommand(c.token, "status --check", flags...)
		<-check.exited
		return check.command.ProcessState.ExitCode() == exitCode && strings.Contains(c.runCommand("status", flags...), text)
	})
}

func (c *testCluster) waitForPublicURLMetric(slot, peer, value int) {
	c.t.Helper()
	line := fmt.Sprintf(`shiftkv_peer_public_url_up{peer="%d"} %d`, peer, value)
	waitUntil(c.t, line, func() bool {
		_, metrics := sendRequest(http.MethodGet, c.getAdminURL(slot)+"/metrics", c.token, "")
		return strings.Contains(metrics, line)
	})
}

func TestCheckJudgesACertificateChainAsAClientDoes(t *testing.T) {
	t.Parallel()
	c, future, past, loopback := startCluster(t, 1), time.Now().Add(time.Hour), time.Now().Add(-time.Hour), net.IPv4(127, 0, 0, 1)
	var none testIssuer
	root, oldRoot := none.issueCertificate(t, "root", none, future), none.issueCertificate(t, "old root", none, future)
	intermediate := root.issueCertificate(t, "intermediate", none, future)
	leaf := intermediate.issueCertificate(t, "leaf", none, future, loopback)
	caFlag := "--ca-file=" + c.writeFile("root.pem", encodeChain(t, root))
	path := c.writeFile("tls.pem", encodeChain(t, leaf, intermediate))
	c.restartWithSettings(1, fmt.Sprintf("public_tls: {certificate_file: %s, key_file: %[1]s}\n", path))
	c.waitForCheckResult(0, "unknown certificate authority")
	c.waitForCheckResult(0, "1 of 1 probed answer", caFlag)
	c.waitForPublicURLMetric(0, 0, 1)

	for _, test := range []struct {
		chain    []testIssuer
		exitCode int
		text     string
	}{
		{[]testIssuer{leaf, intermediate, oldRoot.issueCertificate(t, "root", root, past)}, 1, "1 of 1 probed answer"},
		{[]testIssuer{leaf, root.issueCertificate(t, "intermediate", intermediate, past)}, 2, "expired TLS certificate in the chain"},
		{[]testIssuer{leaf}, 2, "its chain is incomplete"},
		{[]testIssuer{root.issueCertificate(t, "leaf", leaf, future, net.IPv4(127, 0, 0, 9))}, 2, "not 127.0.0.1"},
	} {
		c.writeFile("tls.pem", encodeChain(t, test.chain...))
		c.waitForCheckResult(test.exitCode, test.text, caFlag)
	}
}

// blockPublicURL gives the node of slot a public URL at which nothing listens.
func (c *testCluster) blockPublicURL(slot int) {
	c.t.Helper()
	entry := strings.Replace(c.readFile(c.getNodePath(slot, "roster-entry.yaml")), c.getURL(slot), c.getURL(slot+3), 1)
	c.runCommand("node add", c.writeFile("entry.yaml", entry), "--output", c.getPath("cluster.yaml"))
}

// Nothing listens at the public URLs of the roster. The listeners themselves stand for a load balancer.
func TestCheckFailsWhileNoPublicURLAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForCheckResult(0, "3 of 3 probed answer")
	c.blockPublicURL(1)
	c.waitForCheckResult(1, "nodes [1] fail at their public URL")
	c.blockPublicURL(0)
	c.blockPublicURL(2)
	c.waitForCheckResult(2, "nodes [0 1 2] fail at their public URL")
	c.waitForCheckResult(0, "1 of 1 probed answer", "--endpoints", c.getURL(0))
	c.waitForPublicURLMetric(0, 1, 0)
}

// The command runs on node 0, whose own public URL passes no firewall. The listener of node 1 stands for the load balancer.
func TestCheckOnANodePassesBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.blockPublicURL(1)
	c.blockPublicURL(2)
	c.waitForCheckResult(1, "nodes [1 2] fail at their public URL")
	c.waitForCheckResult(0, "2 of 2 probed answer", "--endpoints", c.getURL(1))
	// Another name of node 0 is no load balancer.
	c.waitForCheckResult(1, "nodes [1 2] fail at their public URL", "--endpoints", strings.Replace(c.getURL(0), "127.0.0.1", "localhost", 1))
}

func TestJoinedNodeWithItsInitialKeyFilesIsExplained(t *testing.T) {
	t.Parallel()
	const slot = 3
	c := startCluster(t, 3)
	entryPath := c.writeFile("entry.yaml", c.initializeNode(slot))
	requireNoError(t, os.CopyFS(c.getPath("image"), os.DirFS(c.getNodePath(slot, ""))))
	requireNoError(t, os.Chmod(c.getPath("image/node.key"), 0o600))
	addNode := func(flags ...string) *process {
		return c.startCommand(c.token, "node add", append(flags, entryPath, "--output", c.getPath("added.yaml"))...)
	}
	addNode().requireExit(t, 0, "")
	clusterFile := []byte(c.readFile(c.getPath("added.yaml")))
	logFile, err := os.Create(c.getPath("node.log"))
	requireNoError(t, err)
	defer func() { requireNoError(t, logFile.Close()) }()
	startNode := func() {
		requireNoError(t, os.WriteFile(c.getNodePath(slot, "cluster.yaml"), clusterFile, 0o644))
		c.nodes[slot] = startConfiguredProcess(t, func(command *exec.Cmd) { command.Stderr = logFile }, "serve", "--config", c.getNodePath(slot, "config.yaml"))
	}
	startNode()
	addNode("--wait").requireExit(t, 0, "")
	addNode().requireExit(t, 0, "")

	c.nodes[slot].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(slot, "")))
	requireNoError(t, os.Rename(c.getPath("image"), c.getNodePath(slot, "")))
	startNode()
	immediate := addNode()
	addNode("--wait").requireExit(t, 2, "peers refuse that key")
	immediate.requireExit(t, 2, "peers refuse that key")
	waitUntil(t, "the node logs the cause", func() bool {
		return strings.Contains(c.readFile(logFile.Name()), "peers expect a key that this node lacks")
	})
}
