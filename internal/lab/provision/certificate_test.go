package provision

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestOnlyMachinesOfTheSameRunTrustANodeCertificate(t *testing.T) {
	cluster := Cluster{
		Directory: t.TempDir(), RunID: "first", CreatedAt: time.Now(), Topology: topology.NewSingleMachine(1).EnableTLS(),
		Scenario: scenario.Scenario{NodeCount: 1, Cluster: scenario.Cluster{Epoch: time.Minute, RelocationPeriod: time.Hour}},
	}
	if err := cluster.Create(); err != nil {
		t.Fatal(err)
	}
	nodeConfig, err := config.LoadNode(cluster.GetConfigPath(0))
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := tls.LoadX509KeyPair(nodeConfig.PublicTLS.CertificateFile, nodeConfig.PublicTLS.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	for runID, isTrustExpected := range map[string]bool{"first": true, "second": false} {
		clientConfig, err := Cluster{RunID: runID, CreatedAt: cluster.CreatedAt}.GetClientTLSConfig()
		if err != nil {
			t.Fatal(err)
		}
		_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: clientConfig.RootCAs, DNSName: clientConfig.ServerName})
		if (err == nil) != isTrustExpected {
			t.Errorf("verification in run %q returned %v, expected trust to be %t", runID, err, isTrustExpected)
		}
	}
}
