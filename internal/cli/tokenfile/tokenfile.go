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
	"reflect"
	"slices"
	"sync/atomic"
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

const (
	// jobPollInterval limits the rate at which jobs cause a Refresher to rewrite its file.
	jobPollInterval = 5 * time.Second
	// jobRequestTimeout exceeds the time for which a node waits for the shards.
	jobRequestTimeout = 5 * time.Second
)

const signaturePurpose = "tokens"

// document is the content of a file.
type document struct {
	client.TokenSnapshot
	// Checksum detects damage. A file that was edited on purpose may lack it.
	Checksum string `json:"checksum"`
	// JobsChecksum replaces Checksum for the jobs of a cluster that is not retired, so that a program of format 7 can import the tokens.
	JobsChecksum string `json:"jobs_checksum,omitempty"`
	// Signature covers the checksums of the decoded snapshot, so it survives a change of the encoding or the indentation.
	Signature []byte `json:"signature,omitempty"`
}

func newDocument(snapshot client.TokenSnapshot) (document, error) {
	result := document{TokenSnapshot: snapshot}
	var jobsError, err error
	if snapshot.SuccessorID == "" && len(snapshot.Jobs)+len(snapshot.Restores) > 0 {
		result.JobsChecksum, jobsError = computeChecksum(client.TokenSnapshot{Jobs: snapshot.Jobs, Restores: snapshot.Restores})
		snapshot.Jobs, snapshot.Restores = nil, nil
	}
	result.Checksum, err = computeChecksum(snapshot)
	return result, errors.Join(jobsError, err)
}

func computeChecksum(value any) (string, error) {
	content, err := json.Marshal(value)
	return fmt.Sprintf("%x", sha256.Sum256(content)), err
}

func (d document) joinChecksums() string { return d.Checksum + d.JobsChecksum }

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
	if err == nil && snapshot.Checksum != "" && snapshot.joinChecksums() != expected.joinChecksums() {
		return client.TokenSnapshot{}, fmt.Errorf(`%q is damaged: the checksum does not match. If you have edited it, remove the field "checksum", and use --skip-signature-check`, path)
	}
	if err != nil {
		return client.TokenSnapshot{}, fmt.Errorf(`%q is not a file of "shiftkv token export": %w`, path, err)
	}
	if err := key.VerifyMessage(signaturePurpose, []byte(expected.joinChecksums()), snapshot.Signature); err != nil {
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
	saved.Signature = key.SignMessage(signaturePurpose, []byte(saved.joinChecksums()))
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
	// jobs has the last known Jobs and Restores, and is nil before the first Refresh.
	jobs atomic.Pointer[client.TokenSnapshot]
}

// Refresh returns the current snapshot. It costs one small request while the cluster's catalog is unchanged.
// The first call starts to poll the jobs until its ctx ends, so that an unavailable data shard delays no revocation.
func (refresher *Refresher) Refresh(ctx context.Context, cluster *client.Client) (client.TokenSnapshot, error) {
	if refresher.jobs.Load() == nil {
		previous, _ := Load(refresher.Path, refresher.Key) // An absent or invalid file has no jobs.
		previous.Tokens = nil
		refresher.jobs.Store(&previous)
		go refresher.pollJobs(ctx, cluster)
	}
	saved, jobs := refresher.saved, refresher.jobs.Load()
	current, err := cluster.GetTokenSnapshot(ctx, saved)
	copyJobs(&current, *jobs)
	if err != nil || current.CatalogVersion == saved.CatalogVersion && current.ConfirmedAt.Sub(saved.ConfirmedAt) < maxConfirmationAge &&
		reflect.DeepEqual(current.Jobs, saved.Jobs) && slices.Equal(current.Restores, saved.Restores) {
		return current, err
	}
	if err = writeSnapshot(refresher.Path, current, refresher.Key); err == nil {
		refresher.saved = current
	}
	return current, err
}

// pollJobs keeps the last result after an error, because the shards that fail may be lost with their jobs.
func (refresher *Refresher) pollJobs(ctx context.Context, cluster *client.Client) {
	for {
		if jobs, err := getJobs(ctx, cluster); err == nil {
			refresher.jobs.Store(&jobs)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(jobPollInterval):
		}
	}
}

func getJobs(ctx context.Context, cluster *client.Client) (client.TokenSnapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, jobRequestTimeout)
	defer cancel()
	return cluster.GetJobSnapshot(ctx)
}

// copyJobs gives snapshot the Jobs and Restores of source, unless it has its own or is from another cluster.
func copyJobs(snapshot *client.TokenSnapshot, source client.TokenSnapshot) {
	if source.ClusterID == snapshot.ClusterID && len(snapshot.Jobs)+len(snapshot.Restores) == 0 {
		snapshot.Jobs, snapshot.Restores = source.Jobs, source.Restores
	}
}

// AddJobs gives the snapshot of a cluster that is not retired its jobs. If those are unavailable, it takes the ones that key
// has signed in the file at path, and returns the error.
func AddJobs(ctx context.Context, cluster *client.Client, snapshot *client.TokenSnapshot, path string, key *signing.Key) error {
	if snapshot.SuccessorID != "" {
		return nil
	}
	jobs, err := getJobs(ctx, cluster)
	if err != nil {
		jobs, _ = Load(path, key) // An absent or invalid file has no jobs.
	}
	copyJobs(snapshot, jobs)
	return err
}
