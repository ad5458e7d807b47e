package provision

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// certificateValidity extends before and after the start of the run, which allows for unsynchronized clocks.
	certificateValidity = 30 * 24 * time.Hour
	certificateName     = "shiftkv-lab.invalid"
)

// GetClientTLSConfig returns a configuration that trusts only the run's certificate. There is no chain, whose
// verification would cost only the load generator.
func (c Cluster) GetClientTLSConfig() (*tls.Config, error) {
	certificate, _, err := c.deriveCertificate()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, ServerName: certificateName, MinVersion: tls.VersionTLS13}, nil
}

// deriveCertificate returns the same self-signed certificate on every machine. Its key is ECDSA P-256, which
// browsers accept, so that a handshake has its production cost for a node.
func (c Cluster) deriveCertificate() (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), c.deriveBytes("certificate"))
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: certificateName}, DNSNames: []string{certificateName},
		NotBefore: c.CreatedAt.Add(-certificateValidity), NotAfter: c.CreatedAt.Add(certificateValidity),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	// Without a source of randomness the signature is deterministic (RFC 6979).
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, fmt.Errorf("create the TLS certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

// createCertificate writes the certificate and the key of node's public listener.
func (c Cluster) createCertificate(node topology.Node) (config.TLSFiles, error) {
	files := config.TLSFiles{CertificateFile: c.getNodePath(node.ID, "public.crt"), KeyFile: c.getNodePath(node.ID, "public.key")}
	certificate, key, err := c.deriveCertificate()
	if err != nil {
		return files, err
	}
	return files, errors.Join(writePEM(files.CertificateFile, "CERTIFICATE", certificate.Raw), writePrivateKey(files.KeyFile, key))
}

func writePrivateKey(path string, key any) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", encoded)
}

func writePEM(path, blockType string, content []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
}
