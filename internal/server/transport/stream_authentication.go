package transport

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const streamExporterLabel = "EXPORTER-shiftkv-stream-1"

var errInvalidStreamProof = errors.New("the stream's peer does not have the key of the UDP session")

// newCertificate wraps the public key in a self-signed certificate. Peers read only the key from it.
func newCertificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	template := &x509.Certificate{}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the stream certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// newTLSConfig returns the configuration for either side of a stream. The handshake stores the peer's key,
// which must be one of peerKeys, in verifiedKey.
func newTLSConfig(certificate *tls.Certificate, peerKeys []wire.PublicKey, verifiedKey *wire.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// The roster replaces certificate authorities. TLS still verifies possession of the key.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) != 1 {
				return errUnknownKey
			}
			key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if len(key) != ed25519.PublicKeySize || !slices.Contains(peerKeys, wire.PublicKey(key)) {
				return errUnknownKey
			}
			*verifiedKey = wire.PublicKey(key)
			return nil
		},
	}
}

// authenticateStream runs the TLS handshake on socket, ties it to s, and registers the connection so that
// a roster change can close it. The caller later calls unregisterConnection. wrap is tls.Client or tls.Server.
func (t *Transport) authenticateStream(socket net.Conn, p *peer, s *session, wrap func(net.Conn, *tls.Config) *tls.Conn) (*streamConnection, error) {
	t.mutex.Lock()
	ownKeys, peerKeys := append([]ed25519.PrivateKey{t.privateKey}, t.retiredKeys...), p.keys
	t.mutex.Unlock()
	privateKey, err := negotiateStreamKey(socket, ownKeys, peerKeys)
	if err != nil {
		return nil, err
	}
	certificate, err := newCertificate(privateKey)
	if err != nil {
		return nil, err
	}
	connection := &streamConnection{sessionKey: s.peerKey}
	connection.tls = wrap(socket, newTLSConfig(certificate, peerKeys, &connection.certificateKey))
	if err := connection.tls.Handshake(); err != nil {
		return nil, err
	}
	if err := exchangeStreamProofs(connection.tls, s, t.nodeID, p.id); err != nil {
		return nil, err
	}
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !connection.isAuthorized(p.keys) {
		return nil, errUnknownKey
	}
	p.connections = append(p.connections, connection)
	return connection, nil
}

// exchangeStreamProofs shows that both ends of this TLS connection have s, and therefore receive at their
// roster addresses. A certificate alone does not, because an attacker may have its private key.
func exchangeStreamProofs(connection *tls.Conn, s *session, localID, peerID wire.NodeID) error {
	state := connection.ConnectionState()
	binding, err := state.ExportKeyingMaterial(streamExporterLabel, nil, sha256.Size)
	if err != nil {
		return err
	}
	computeProof := func(prover wire.NodeID) []byte {
		mac := hmac.New(sha256.New, s.streamKey[:])
		mac.Write(binary.BigEndian.AppendUint16(slices.Clip(binding), uint16(prover)))
		return mac.Sum(nil)
	}
	if _, err := connection.Write(computeProof(localID)); err != nil {
		return err
	}
	peerProof := make([]byte, sha256.Size)
	if _, err := io.ReadFull(connection, peerProof); err != nil {
		return err
	}
	if !hmac.Equal(peerProof, computeProof(peerID)) {
		return errInvalidStreamProof
	}
	return nil
}
