package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// identityLifetime is the time for which new handshakes share one X25519 key.
	identityLifetime = 10 * time.Minute

	credentialContext = "shiftkv transport 1 credential\x00"
	sessionContext    = "shiftkv transport 1 session\x00"
	sessionKeySize    = 32
)

var errUnknownKey = errors.New("the peer did not sign with one of its roster keys for this cluster")

// identity is a short-lived X25519 key with its signature. All peers get the same one, so answering a
// hello, which may be spoofed, costs no public-key operation. It is immutable.
type identity struct {
	clusterID    wire.ClusterID
	nodeID       wire.NodeID
	ephemeralKey *ecdh.PrivateKey
	credential   credential
	retired      []retiredCredential
	createdAt    time.Duration
}

func newIdentity(clusterID wire.ClusterID, nodeID wire.NodeID, key ed25519.PrivateKey, now time.Duration) (*identity, error) {
	ephemeralKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate an X25519 key: %w", err)
	}
	created := &identity{clusterID: clusterID, nodeID: nodeID, ephemeralKey: ephemeralKey, createdAt: now}
	copy(created.credential.ephemeralKey[:], ephemeralKey.PublicKey().Bytes())
	copy(created.credential.signature[:], ed25519.Sign(key, getSignedBytes(clusterID, nodeID, &created.credential)))
	return created, nil
}

func getSignedBytes(clusterID wire.ClusterID, nodeID wire.NodeID, signed *credential) []byte {
	message := append([]byte(credentialContext), clusterID[:]...)
	message = binary.BigEndian.AppendUint16(message, uint16(nodeID))
	return append(message, signed.ephemeralKey[:]...)
}

// deriveSession verifies the credential in peerBlock, whose echo is the local challenge. The derivation is
// symmetric, so two nodes that initiate simultaneously derive the same session.
func (local *identity) deriveSession(peerID wire.NodeID, peerKeys []wire.PublicKey, peerBlock *handshakeBlock) (*session, error) {
	signedBytes := getSignedBytes(local.clusterID, peerID, &peerBlock.credential)
	keyIndex := slices.IndexFunc(peerKeys, func(key wire.PublicKey) bool {
		return ed25519.Verify(key[:], signedBytes, peerBlock.credential.signature[:])
	})
	if keyIndex < 0 {
		return nil, errUnknownKey
	}
	peerEphemeralKey, err := ecdh.X25519().NewPublicKey(peerBlock.credential.ephemeralKey[:])
	if err != nil {
		return nil, err
	}
	sharedSecret, err := local.ephemeralKey.ECDH(peerEphemeralKey)
	if err != nil {
		return nil, err
	}
	localBlock := &handshakeBlock{challenge: peerBlock.echo, echo: peerBlock.challenge, credential: local.credential}
	transcript := []byte(sessionContext)
	if local.nodeID < peerID {
		transcript = appendContribution(appendContribution(transcript, local.nodeID, localBlock), peerID, peerBlock)
	} else {
		transcript = appendContribution(appendContribution(transcript, peerID, peerBlock), local.nodeID, localBlock)
	}
	secrets, err := hkdf.Key(sha256.New, sharedSecret, local.clusterID[:], string(transcript), sessionKeySize+streamKeySize+sessionIDSize)
	if err != nil {
		return nil, err
	}
	blockCipher, err := aes.NewCipher(secrets[:sessionKeySize])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(blockCipher)
	if err != nil {
		return nil, err
	}
	return &session{
		id:               sessionID(secrets[sessionKeySize+streamKeySize:]),
		streamKey:        [streamKeySize]byte(secrets[sessionKeySize:]),
		peerKey:          peerKeys[keyIndex],
		aead:             aead,
		peerChallenge:    peerBlock.challenge,
		unconfirmedBlock: localBlock,
	}, nil
}

// appendContribution leaves out the signature, since a node does not record which of its credentials it has offered.
func appendContribution(transcript []byte, nodeID wire.NodeID, block *handshakeBlock) []byte {
	unsigned := *block
	clear(unsigned.credential.signature[:])
	return appendHandshakeBlock(binary.BigEndian.AppendUint16(transcript, uint16(nodeID)), &unsigned)
}
