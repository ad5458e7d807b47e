package listener

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// GetCertificateChainExpiries returns the expiry of each certificate in the chain that the listener serves now. It may
// read the certificate files.
func (listener *Listener) GetCertificateChainExpiries() (expiries []time.Time, _ error) {
	if listener.tlsConfig == nil {
		return nil, nil
	}
	chain, err := listener.tlsConfig.GetCertificate(&tls.ClientHelloInfo{})
	if err != nil {
		return nil, err
	}
	for _, encoded := range chain.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		expiries = append(expiries, certificate.NotAfter)
	}
	return expiries, nil
}
