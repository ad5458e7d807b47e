// Package tokenfile stores a snapshot of a cluster's tokens, from which a successor cluster can take them over.
package tokenfile

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// maxConfirmationAge is the age at which a Refresher rewrites a file whose tokens have not changed.
const maxConfirmationAge = time.Minute

const signaturePurpose = "tokens"

// document is the content of a file.
type document struct {
	client.TokenSnapshot
	// Checksum detects damage. A file that was edited on purpose may lack it.
	Checksum string `json:"checksum"`
	// Signature covers the checksum of the decoded snapshot, so it survives a change of the encoding or the indentation.
	Signature []byte `json:"signature,omitempty"`
}

func newDocument(snapshot client.TokenSnapshot) (document, error) {
	content, err := json.Marshal(snapshot)
	return document{TokenSnapshot: snapshot, Checksum: fmt.Sprintf("%x", sha256.Sum256(content))}, err
}

// Load reads the file that Save has written. Unless key is nil, it must have signed the file.
func Load(path string, key *signing.Key) (client.TokenSnapshot, error) {
	var snapshot, expected document
	content, err := os.ReadFile(path)
	if err != nil {
		return client.TokenSnapshot{}, err
	}
	if content, _, err = transform.Bytes(textfile.NewDecoder(), content); err == nil {
		err = json.Unmarshal(content, &snapshot)
	}
	if err == nil {
		_, err = publicapi.ParseClusterID(snapshot.ClusterID)
	}
	if err == nil && (snapshot.ConfirmedAt.IsZero() || snapshot.NextAfter != "") {
		err = errors.New("it lacks confirmed_at, or is one page of several")
	}
	if err == nil {
		expected, err = newDocument(snapshot.TokenSnapshot)
	}
	if err == nil && snapshot.Checksum != "" && snapshot.Checksum != expected.Checksum {
		return client.TokenSnapshot{}, fmt.Errorf(`%q is damaged: the checksum does not match. If you have edited it, remove the field "checksum", and use --skip-signature-check`, path)
	}
	if err != nil {
		return client.TokenSnapshot{}, fmt.Errorf(`%q is not a file of "shiftkv token export": %w`, path, err)
	}
	if err := key.VerifyMessage(signaturePurpose, []byte(expected.Checksum), snapshot.Signature); err != nil {
		return client.TokenSnapshot{}, fmt.Errorf("read %q: %w", path, err)
	}
	return snapshot.TokenSnapshot, nil
}

// Save writes snapshot atomically and durably. It replaces only a snapshot of the same cluster, because a lost one cannot make another.
func Save(path string, snapshot client.TokenSnapshot, key *signing.Key) error {
	if previous, err := Load(path, nil); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("refusing to replace the file: %w", err)
	} else if err == nil && previous.ClusterID != snapshot.ClusterID {
		return fmt.Errorf("refusing to replace %q, which has the tokens of cluster %s, with those of %s", path, previous.ClusterID, snapshot.ClusterID)
	}
	return writeSnapshot(path, snapshot, key)
}

func writeSnapshot(path string, snapshot client.TokenSnapshot, key *signing.Key) error {
	saved, err := newDocument(snapshot)
	if err != nil {
		return err
	}
	saved.Signature = key.SignMessage(signaturePurpose, []byte(saved.Checksum))
	content, err := json.Marshal(saved)
	if err == nil {
		err = renameio.WriteFile(path, append(content, '\n'), 0o600)
	}
	if err != nil {
		return err
	}
	return config.SyncParentDirectory(path)
}

// Refresher keeps the snapshot in Path current. One goroutine may use it.
type Refresher struct {
	Path  string
	Key   *signing.Key
	saved client.TokenSnapshot
}

// Refresh returns the current snapshot. It costs one small request while the cluster's catalog is unchanged.
func (refresher *Refresher) Refresh(ctx context.Context, cluster *client.Client) (client.TokenSnapshot, error) {
	saved := refresher.saved
	current, err := cluster.GetTokenSnapshot(ctx, saved)
	if err != nil || current.CatalogVersion == saved.CatalogVersion && current.ConfirmedAt.Sub(saved.ConfirmedAt) < maxConfirmationAge {
		return current, err
	}
	if err = writeSnapshot(refresher.Path, current, refresher.Key); err == nil {
		refresher.saved = current
	}
	return current, err
}
