package provision

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"time"

	"github.com/jorvik-press/shiftkv/internal/config"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// certificateValidity extends before and after the start of the run, which allows for unsynchronized clocks.
const certificateValidity = 30 * 24 * time.Hour

// GetClientTLSConfig returns a configuration that trusts only the run's certificate authority.
func (c Cluster) GetClientTLSConfig() (*tls.Config, error) {
	authority, _, err := c.deriveAuthority()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// deriveAuthority returns the same certificate on every machine, because Ed25519 signatures are deterministic.
func (c Cluster) deriveAuthority() (*x509.Certificate, ed25519.PrivateKey, error) {
	key := ed25519.NewKeyFromSeed(c.deriveBytes("certificate-authority"))
	template := c.newCertificateTemplate("shiftkv-lab " + c.RunID)
	template.SerialNumber = big.NewInt(1)
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, fmt.Errorf("create the certificate authority: %w", err)
	}
	authority, err := x509.ParseCertificate(encoded)
	return authority, key, err
}

func (c Cluster) newCertificateTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName},
		NotBefore: c.CreatedAt.Add(-certificateValidity), NotAfter: c.CreatedAt.Add(certificateValidity),
	}
}

// createCertificate writes the certificate and the key of node's public listener. The key is ECDSA P-256,
// which browsers accept, so that a handshake has its production cost.
func (c Cluster) createCertificate(node topology.Node) (config.TLSFiles, error) {
	files := config.TLSFiles{CertificateFile: c.getNodePath(node.ID, "public.crt"), KeyFile: c.getNodePath(node.ID, "public.key")}
	authority, authorityKey, authorityErr := c.deriveAuthority()
	key, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(authorityErr, keyErr); err != nil {
		return files, err
	}
	template := c.newCertificateTemplate(fmt.Sprintf("node-%d", node.ID))
	template.IPAddresses = []net.IP{node.Public.Addr().AsSlice()}
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
	if err != nil {
		return files, fmt.Errorf("create the TLS certificate: %w", err)
	}
	return files, errors.Join(writePEM(files.CertificateFile, "CERTIFICATE", encoded), writePrivateKey(files.KeyFile, key))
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
