package listener

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	http2Protocol            = "h2"
	certificateCheckInterval = time.Second
)

// TLSFiles names a certificate chain and its private key, in PEM format. The zero value disables TLS.
type TLSFiles struct {
	CertificateFile, KeyFile string
}

// newTLSConfig returns nil for the zero TLSFiles. crypto/tls issues session tickets, and rotates their
// keys, by default. A reload keeps those keys, because it does not replace the configuration.
func newTLSConfig(files TLSFiles, logger *slog.Logger) (*tls.Config, error) {
	if files == (TLSFiles{}) {
		return nil, nil
	}
	if files.CertificateFile == "" || files.KeyFile == "" {
		return nil, errors.New("TLS needs both a certificate file and a key file")
	}
	loader := &certificateLoader{files: files, logger: logger}
	if err := loader.reload(); err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		NextProtos:         []string{http2Protocol, "http/1.1"},
		GetConfigForClient: admitHandshake,
		GetCertificate:     func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return loader.getCertificate(time.Now()), nil },
	}, nil
}

// certificateLoader checks its files during handshakes, so an idle node needs no timer.
type certificateLoader struct {
	files  TLSFiles
	logger *slog.Logger

	mutex                  sync.Mutex
	checkedAt              time.Time
	isFailing              bool
	certificatePEM, keyPEM []byte
	certificate            *tls.Certificate
}

// getCertificate keeps the previous certificate while the files are invalid, as they are between the
// replacement of the first and of the second.
func (loader *certificateLoader) getCertificate(now time.Time) *tls.Certificate {
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	if now.Sub(loader.checkedAt) >= certificateCheckInterval {
		loader.checkedAt = now
		err := loader.reload()
		if err != nil && !loader.isFailing {
			loader.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
		loader.isFailing = err != nil
	}
	return loader.certificate
}

func (loader *certificateLoader) reload() error {
	certificatePEM, err := os.ReadFile(loader.files.CertificateFile)
	if err != nil {
		return fmt.Errorf("read TLS certificate: %w", err)
	}
	keyPEM, err := os.ReadFile(loader.files.KeyFile)
	if err != nil {
		return fmt.Errorf("read TLS key: %w", err)
	}
	if loader.certificate != nil && bytes.Equal(certificatePEM, loader.certificatePEM) && bytes.Equal(keyPEM, loader.keyPEM) {
		return nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", loader.files.CertificateFile, loader.files.KeyFile, err)
	}
	loader.certificatePEM, loader.keyPEM, loader.certificate = certificatePEM, keyPEM, &certificate
	return nil
}
