// Package auth creates, hashes and parses the secrets of bearer tokens. No error of this package contains
// a secret, and a server keeps only the hash.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrMalformedAuthorization reports an Authorization header that is not a bearer token.
var ErrMalformedAuthorization = errors.New(`the Authorization header must have the form "Bearer TOKEN"`)

// NewSecret returns a new secret with at least 128 bits of operating-system randomness. It contains clusterID,
// so that a client that has a token accepts no other cluster.
func NewSecret(clusterID string) string { return publicapi.TokenPrefix + clusterID + "_" + rand.Text() }

// HashSecret returns the hash that identifies secret in the catalog. A secret is random, not chosen by a
// person, so it needs neither a salt nor a slow hash function.
func HashSecret(secret string) wire.Digest { return sha256.Sum256([]byte(secret)) }

// ParseBearer returns the hash of the secret in an Authorization header (RFC 6750, section 2.1).
func ParseBearer(header []byte) (wire.Digest, error) {
	scheme, secret := splitAuthorization(header)
	if !bytes.EqualFold(scheme, []byte("Bearer")) || len(secret) == 0 || bytes.ContainsFunc(secret, isNotVisibleASCII) {
		return wire.Digest{}, ErrMalformedAuthorization
	}
	return HashSecret(string(secret)), nil
}

// DeriveKeeperSeed returns api.PermitRequest.Seed for the secret in an Authorization header.
func DeriveKeeperSeed(header []byte) uint64 {
	_, secret := splitAuthorization(header)
	digest := HashSecret("keepers " + string(secret))
	return binary.BigEndian.Uint64(digest[:])
}

func splitAuthorization(header []byte) (scheme, secret []byte) {
	scheme, secret, _ = bytes.Cut(header, []byte(" "))
	return scheme, bytes.TrimLeft(secret, " ")
}

func isNotVisibleASCII(character rune) bool { return character <= ' ' || character > '~' }
