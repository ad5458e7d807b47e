package transport

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// retiredCredential is the X25519 key of an identity, signed with a key that the node has replaced.
type retiredCredential struct {
	privateKey ed25519.PrivateKey
	credential credential
}

// SetRetiredKeys lets a peer that has missed a key replacement authenticate this node, and so learn the new roster.
// It changes nothing about which keys this node accepts.
func (t *Transport) SetRetiredKeys(keys []ed25519.PrivateKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.retiredKeys, t.identity = keys, nil
}

func (local *identity) addRetiredCredentials(keys []ed25519.PrivateKey) {
	for _, key := range keys {
		retired := retiredCredential{key, local.credential}
		copy(retired.credential.signature[:], ed25519.Sign(key, getSignedBytes(local.clusterID, local.nodeID, &local.credential)))
		local.retired = append(local.retired, retired)
	}
}

// encodeAcceptedKeys concatenates the roster keys of a peer, of which there are at most two.
func encodeAcceptedKeys(keys []wire.PublicKey) (encoded [2 * ed25519.PublicKeySize]byte) {
	space := encoded[:]
	for _, key := range keys {
		space = space[copy(space, key[:]):]
	}
	return encoded
}

// newHelloBlock uses the space of the signature for the keys that the sender accepts from p.
func newHelloBlock(p *peer, localChallenge challenge) *handshakeBlock {
	return &handshakeBlock{challenge: localChallenge, credential: credential{signature: encodeAcceptedKeys(p.keys)}}
}

// negotiateStreamKey returns the first of ownKeys that the peer accepts, or else the first.
func negotiateStreamKey(socket io.ReadWriter, ownKeys []ed25519.PrivateKey, peerKeys []wire.PublicKey) (ed25519.PrivateKey, error) {
	accepted := encodeAcceptedKeys(peerKeys)
	if _, err := socket.Write(accepted[:]); err != nil {
		return nil, err
	}
	_, err := io.ReadFull(socket, accepted[:])
	return ownKeys[max(0, slices.IndexFunc(ownKeys, func(key ed25519.PrivateKey) bool { return containsKey(accepted[:], key) }))], err
}

// containsKey reports whether accepted, a concatenation of public keys, has that of key.
func containsKey(accepted []byte, key ed25519.PrivateKey) bool {
	return bytes.Contains(accepted, key[ed25519.SeedSize:])
}

// selectCredential prefers the current key. It changes no state, because hello may be spoofed.
func (local *identity) selectCredential(hello *handshakeBlock, currentKey ed25519.PrivateKey) (_ credential, isAccepted bool) {
	accepted := hello.credential.signature[:]
	index := slices.IndexFunc(local.retired, func(retired retiredCredential) bool { return containsKey(accepted, retired.privateKey) })
	if acceptsCurrent := containsKey(accepted, currentKey); index < 0 || acceptsCurrent {
		return local.credential, acceptsCurrent
	}
	return local.retired[index].credential, true
}
