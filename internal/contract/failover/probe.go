package failover

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// maxPublicBodySize leaves room for the endpoint list of the largest cluster.
const maxPublicBodySize = 8 << 20

// PublicResponse is a complete response to GetPublic.
type PublicResponse struct {
	Status int
	Header http.Header
	Body   []byte
	// certificates is the chain that the server sent, the leaf first. It is empty without TLS.
	certificates []*x509.Certificate
}

// GetPublic sends one GET without a token on a new connection, and follows no redirect. timeout starts after the lookup.
// A node of a cluster other than clusterID refuses the request.
func (network Network) GetPublic(ctx context.Context, clusterID, url string, timeout time.Duration) (PublicResponse, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return PublicResponse{}, err
	}
	request.Close = true
	request.Header.Set(publicapi.ClusterIDHeader, clusterID)
	dialer := network.NewDialer(request.URL)
	if _, err := dialer.listAddresses(ctx); err != nil {
		return PublicResponse{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	transport := dialer.NewTransport()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return PublicResponse{}, err
	}
	result := PublicResponse{Status: response.StatusCode, Header: response.Header}
	if response.TLS != nil {
		result.certificates = response.TLS.PeerCertificates
	}
	result.Body, err = io.ReadAll(io.LimitReader(response.Body, maxPublicBodySize))
	return result, errors.Join(err, response.Body.Close())
}

// SkipVerification returns a network that accepts any certificate. It is only for a GetPublic that asks whether a node is
// behind that certificate, which a failed handshake would hide.
func (network Network) SkipVerification() Network {
	network.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, InsecureSkipVerify: true} //nolint:gosec // The request has no secret.
	return network
}

// IsHandshakeRefusal reports that a server has answered a TLS handshake with an alert, or in another protocol.
func IsHandshakeRefusal(err error) bool {
	_, isOtherProtocol := errors.AsType[tls.RecordHeaderError](err)
	// Package tls reports a received alert with an unexported type, inside this operation.
	operation, isOperation := errors.AsType[*net.OpError](err)
	return isOtherProtocol || isOperation && operation.Op == "remote error"
}

// ErrUnknownAuthority is the result of ProbePublicURL if the URL serves the cluster with a current certificate for its
// host, whose authority the caller does not know. Clients may know it.
var ErrUnknownAuthority = errors.New("the certificate is from an unknown authority, or its chain is incomplete")

// ProbePublicURL returns nil if a client would get an answer from a node of clusterID at baseURL. Behind a load balancer,
// that may be any node. It trusts the system's authorities and those of TLSConfig. The node does no work in the cluster.
func (network Network) ProbePublicURL(ctx context.Context, clusterID, baseURL string) error {
	base, err := publicapi.ParseBaseURL(baseURL)
	if err != nil {
		return err
	}
	authorities := []*x509.CertPool{nil}
	if network.TLSConfig != nil {
		authorities = append(authorities, network.TLSConfig.RootCAs)
	}
	response, err := network.SkipVerification().GetPublic(ctx, clusterID, base.String()+publicapi.LivenessPath, ConnectTimeout)
	switch {
	case err != nil:
		return err
	case response.Status == http.StatusMisdirectedRequest || response.Header.Get(publicapi.ClusterIDHeader) != clusterID:
		return fmt.Errorf("the response with HTTP status %d is not from a node of this cluster", response.Status)
	case len(response.certificates) == 0:
		return nil
	default:
		return verifyChain(response.certificates, base.Hostname(), authorities)
	}
}

// verifyChain accepts an expired certificate that no path to one of authorities needs. A nil pool is the system's.
func verifyChain(chain []*x509.Certificate, host string, authorities []*x509.CertPool) error {
	leaf, intermediates, now := chain[0], x509.NewCertPool(), time.Now()
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("expired TLS certificate, or one that is not valid yet: it is valid from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	if err := leaf.VerifyHostname(host); err != nil {
		return err
	}
	firstExpiry := now
	for _, certificate := range chain[1:] {
		if intermediates.AddCert(certificate); certificate.NotAfter.Before(firstExpiry) {
			firstExpiry = certificate.NotAfter
		}
	}
	isTrustedAt := func(instant time.Time) bool {
		// The leaf may be younger than the expired certificate. Its own period has been checked.
		timelessLeaf := *leaf
		timelessLeaf.NotBefore = time.Time{}
		return slices.ContainsFunc(authorities, func(roots *x509.CertPool) bool {
			_, err := timelessLeaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, CurrentTime: instant})
			return err == nil
		})
	}
	switch {
	case isTrustedAt(now):
		return nil
	case isTrustedAt(firstExpiry):
		return fmt.Errorf("expired TLS certificate in the chain, since %s", firstExpiry.Format(time.RFC3339))
	default:
		return ErrUnknownAuthority
	}
}
