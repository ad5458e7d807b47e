package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const privateKeyBlockType = "PRIVATE KEY"

// CreateKeyFile generates a key pair, writes the private key to path as PKCS #8 PEM with mode 0600, and
// returns the public key. It fails if path exists.
func CreateKeyFile(path string) (wire.PublicKey, error) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return wire.PublicKey{}, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return wire.PublicKey{}, err
	}
	content := pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded})
	return GetPublicKey(privateKey), CreateFile(path, content, 0o600)
}

// LoadKeyFile reads a node's private key. It refuses a file that other users can access.
func LoadKeyFile(path string) (ed25519.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s: mode %04o gives other users access to the private key: run chmod 600 on the file", path, mode)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != privateKeyBlockType {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q", path, privateKeyBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: invalid PKCS #8 key: %w", path, err)
	}
	privateKey, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("%s: expected an Ed25519 key, found %T", path, parsed)
	}
	return privateKey, nil
}

// GetPublicKey returns the public key of privateKey.
func GetPublicKey(privateKey ed25519.PrivateKey) wire.PublicKey {
	return wire.PublicKey(privateKey.Public().(ed25519.PublicKey))
}
