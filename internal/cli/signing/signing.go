// Package signing signs backups and archives with an Ed25519 key that is kept apart from them, so that whoever can edit
// their files cannot choose what a restore stores.
package signing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// Size is that of a signature.
const Size = ed25519.SignatureSize

// Errors of a verification.
var (
	ErrUnsigned = errors.New("it has no signature: if it is from an earlier release, and nobody can have edited it, use --" + skipFlag)
	ErrInvalid  = errors.New("its signature does not match: it was edited, or --" + verificationKeyFlag + " must name the key that signed it")
)

// Key verifies signatures, and makes them if it has its private part. A nil Key signs nothing, and accepts everything.
type Key struct {
	public  ed25519.PublicKey
	private ed25519.PrivateKey
}

// NewKey returns a key that signs.
func NewKey(private ed25519.PrivateKey) *Key {
	return &Key{public: private.Public().(ed25519.PublicKey), private: private}
}

// hashMessage separates the uses of a key by purpose, which has no zero byte.
func hashMessage(purpose string, message []byte) []byte {
	digest := sha256.Sum256(message)
	return slices.Concat([]byte("shiftkv "+purpose+"\x00"), digest[:])
}

// SignMessage returns nil if the key cannot sign.
func (k *Key) SignMessage(purpose string, message []byte) []byte {
	if k == nil || k.private == nil {
		return nil
	}
	return ed25519.Sign(k.private, hashMessage(purpose, message))
}

// VerifyMessage returns nil, ErrUnsigned or ErrInvalid.
func (k *Key) VerifyMessage(purpose string, message, signature []byte) error {
	switch {
	case k == nil || ed25519.Verify(k.public, hashMessage(purpose, message), signature):
		return nil
	case len(signature) == 0:
		return ErrUnsigned
	default:
		return ErrInvalid
	}
}

const documentMember, documentEnd = `,"signature":"`, `"}`

// SignDocument adds a last member "signature" to a JSON object that is not empty. It also covers digest, which is nil or a SHA-256 hash.
func (k *Key) SignDocument(purpose string, digest, document []byte) []byte {
	signature := k.SignMessage(purpose, slices.Concat(digest, document))
	if signature == nil {
		return document
	}
	return fmt.Appendf(nil, "%s%s%x%s", document[:len(document)-1], documentMember, signature, documentEnd)
}

// VerifyDocument takes a result of SignDocument.
func (k *Key) VerifyDocument(purpose string, digest, document []byte) error {
	start := len(document) - len(documentMember) - hex.EncodedLen(Size) - len(documentEnd)
	if start < 0 || !bytes.HasPrefix(document[start:], []byte(documentMember)) || !bytes.HasSuffix(document, []byte(documentEnd)) {
		return k.VerifyMessage(purpose, nil, nil)
	}
	signature, _ := hex.AppendDecode(nil, document[start+len(documentMember):len(document)-len(documentEnd)]) // A partial result is invalid.
	return k.VerifyMessage(purpose, slices.Concat(digest, document[:start], []byte("}")), signature)
}
