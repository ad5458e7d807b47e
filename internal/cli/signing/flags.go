package signing

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// KeyVariable replaces the default path of the signing key.
	KeyVariable             = "SHIFTKV_SIGNING_KEY"
	verificationKeyVariable = "SHIFTKV_VERIFICATION_KEY"

	signingKeyFlag      = "signing-key"
	verificationKeyFlag = "verification-key"
	skipFlag            = "skip-signature-check"

	publicKeySuffix    = ".pub"
	publicKeyBlockType = "PUBLIC KEY"
	maxKeyFileSize     = 16 << 10
)

// AddSigningFlag adds the flag of LoadSigningKey.
func AddSigningFlag(command *cobra.Command) {
	command.Flags().String(signingKeyFlag, "", "sign with the private key in `FILE`, which is created if absent (default ~/.config/shiftkv/backup.key) [$"+KeyVariable+"]")
}

// AddVerificationFlags adds the flags of LoadVerificationKey.
func AddVerificationFlags(command *cobra.Command) {
	command.Flags().String(verificationKeyFlag, "", "accept only an input that the key in `FILE` has signed, such as backup.key.pub (default: the signing key) [$"+verificationKeyVariable+"]")
	command.Flags().Bool(skipFlag, false, "accept an input that is unsigned or may be forged, such as one of an earlier release")
	command.MarkFlagsMutuallyExclusive(verificationKeyFlag, skipFlag)
}

// getFlagValue returns the value of a flag that command may lack, or else that of variable.
func getFlagValue(command *cobra.Command, name, variable string) string {
	value, _ := command.Flags().GetString(name)
	return cmp.Or(value, os.Getenv(variable))
}

// findSigningKey also works for a service without $HOME.
func findSigningKey(command *cobra.Command) (path string, isDefault bool, _ error) {
	if path := getFlagValue(command, signingKeyFlag, KeyVariable); path != "" {
		return path, false, nil
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		account, err := user.Current()
		if err != nil {
			return "", true, fmt.Errorf("find the home directory: %w", err)
		}
		directory = filepath.Join(account.HomeDir, ".config")
	}
	return filepath.Join(directory, "shiftkv", "backup.key"), true, nil
}

// LoadSigningKey creates an absent key. If the default one is unusable, it warns and returns nil: an unsigned backup is
// better than none, and no restore accepts it by default.
func LoadSigningKey(command *cobra.Command) (*Key, error) {
	path, isDefault, err := findSigningKey(command)
	var private ed25519.PrivateKey
	if err == nil {
		private, err = loadOrCreateKey(path, command.ErrOrStderr())
	}
	switch {
	case err == nil:
		return NewKey(private), nil
	case isDefault:
		fmt.Fprintf(command.ErrOrStderr(), "The backup is unsigned, so its restore will need --%s. Set --%s: %v\n", skipFlag, signingKeyFlag, err)
		return nil, nil
	default:
		return nil, fmt.Errorf("--%s: %w", signingKeyFlag, err)
	}
}

// loadOrCreateKey repeats a failed attempt under a lock, so that concurrent commands get the same complete key.
func loadOrCreateKey(path string, messages io.Writer) (ed25519.PrivateKey, error) {
	if private, err := config.LoadKeyFile(path); err == nil {
		return private, nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if directory, err := os.Open(filepath.Dir(path)); err == nil {
		defer func() { _ = directory.Close() }()          // It was only locked.
		_ = unix.Flock(int(directory.Fd()), unix.LOCK_EX) // Without the lock, a concurrent creation only fails.
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createKeyFiles(path, messages); err != nil {
			return nil, err
		}
	}
	return config.LoadKeyFile(path)
}

func createKeyFiles(path string, messages io.Writer) error {
	public, err := config.CreateKeyFile(path)
	if err != nil {
		return err
	}
	encoded, _ := x509.MarshalPKIXPublicKey(ed25519.PublicKey(public[:])) // It supports the type.
	// An earlier public key stays, because its backups may still be needed.
	if err := config.CreateFile(path+publicKeySuffix, pem.EncodeToMemory(&pem.Block{Type: publicKeyBlockType, Bytes: encoded}), 0o644); err != nil {
		return errors.Join(fmt.Errorf("create the public key of %s: %w", path, err), os.Remove(path))
	}
	fmt.Fprintf(messages, "Created the signing key %s. Keep a copy of %s%s apart from the backups: a restore on another machine needs it.\n", path, path, publicKeySuffix)
	return nil
}

// LoadVerificationKey returns a key that cannot sign, or nil if the user has waived the check.
func LoadVerificationKey(command *cobra.Command) (_ *Key, err error) {
	if isSkipped, _ := command.Flags().GetBool(skipFlag); isSkipped {
		return nil, nil
	}
	path := getFlagValue(command, verificationKeyFlag, verificationKeyVariable)
	if path == "" {
		path, _, err = findSigningKey(command)
	}
	var public ed25519.PublicKey
	if err == nil {
		public, err = loadPublicKey(path)
	}
	if err != nil {
		return nil, fmt.Errorf("the signature cannot be checked: %w. Name the backup.key%s of the machine that made the backup with --%s, or use --%s if nobody can have edited it",
			err, publicKeySuffix, verificationKeyFlag, skipFlag)
	}
	return &Key{public: public}, nil
}

// loadPublicKey also accepts the file of a private key.
func loadPublicKey(path string) (ed25519.PublicKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	content, err := io.ReadAll(transform.NewReader(io.LimitReader(file, maxKeyFileSize), textfile.NewDecoder()))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if block, _ := pem.Decode(content); block != nil {
		// Each result is nil after an error.
		parsedPublic, _ := x509.ParsePKIXPublicKey(block.Bytes)
		parsedPrivate, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if public, isEd25519 := parsedPublic.(ed25519.PublicKey); isEd25519 {
			return public, nil
		}
		if private, isEd25519 := parsedPrivate.(ed25519.PrivateKey); isEd25519 {
			return NewKey(private).public, nil
		}
	}
	return nil, fmt.Errorf("%s has no Ed25519 key in PEM form", path)
}
