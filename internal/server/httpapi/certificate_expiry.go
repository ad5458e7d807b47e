package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// GetCertificateExpiry returns the earliest expiry in the chains that the listeners serve now, or the zero time
// without TLS. It may read the certificate files.
func (server *Server) GetCertificateExpiry() (earliest time.Time, _ error) {
	for _, config := range []*tls.Config{server.public.tlsConfig, server.admin.tlsConfig} {
		if config == nil {
			continue
		}
		chain, err := config.GetCertificate(&tls.ClientHelloInfo{})
		if err != nil {
			return earliest, err
		}
		for _, encoded := range chain.Certificate {
			certificate, err := x509.ParseCertificate(encoded)
			if err != nil {
				return earliest, err
			}
			if earliest.IsZero() || certificate.NotAfter.Before(earliest) {
				earliest = certificate.NotAfter
			}
		}
	}
	return earliest, nil
}
