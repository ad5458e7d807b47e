// Package auth creates, hashes and parses the secrets of bearer tokens. No error of this package contains
// a secret, and a server keeps only the hash.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// secretPrefix lets secret scanners recognize a leaked token.
const secretPrefix = "skv_"

// ErrMalformedAuthorization reports an Authorization header that is not a bearer token.
var ErrMalformedAuthorization = errors.New(`the Authorization header must have the form "Bearer TOKEN"`)

// NewSecret returns a new secret with at least 128 bits of operating-system randomness.
func NewSecret() string { return secretPrefix + rand.Text() }

// HashSecret returns the hash that identifies secret in the catalog. A secret is random, not chosen by a
// person, so it needs neither a salt nor a slow hash function.
func HashSecret(secret string) wire.Digest { return sha256.Sum256([]byte(secret)) }

// ParseBearer returns the hash of the secret in an Authorization header (RFC 6750, section 2.1).
func ParseBearer(header []byte) (wire.Digest, error) {
	scheme, secret, _ := bytes.Cut(header, []byte(" "))
	secret = bytes.TrimLeft(secret, " ")
	if !bytes.EqualFold(scheme, []byte("Bearer")) || len(secret) == 0 || bytes.ContainsFunc(secret, isNotVisibleASCII) {
		return wire.Digest{}, ErrMalformedAuthorization
	}
	return HashSecret(string(secret)), nil
}

func isNotVisibleASCII(character rune) bool { return character <= ' ' || character > '~' }
