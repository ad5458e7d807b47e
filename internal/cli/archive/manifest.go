// Package archive keeps a continuous backup in a directory, and answers questions about the past from it.
// docs/backup.md describes the files.
//
// A base is an ordinary backup file, and the segments hold the change feed from before that base's start. The manifest is the
// only file that is replaced, and its replacement is the only commit point: bytes that it does not cover count as unwritten.
// Indexes are derived from the other files, and may be absent.
package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// Version 2 has signatures.
	formatVersion = 2
	// manifestName sorts before the other names, so a program that copies files in order gets all that the manifest lists.
	manifestName  = "archive.json"
	indexSuffix   = ".index"
	partialSuffix = ".partial"
)

func getSegmentName(number int) string { return fmt.Sprintf("changes-%010d", number) }
func getBaseName(segment int) string   { return fmt.Sprintf("base-%010d.backup", segment) }

// manifest lists the content of an archive. All of its times are the cluster's.
type manifest struct {
	// ID is random, and binds segments and indexes to this archive.
	ID         string `json:"id"`
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	// Periods is in chronological order, with a gap between any two.
	Periods []period `json:"periods"`
	// Cursor continues the last period. It is empty if that has ended.
	Cursor string `json:"cursor"`
	// NewestWriteAt is at least the time in the ID of every write in the segments, apart from those since their shard's
	// time in UncheckedShards. Without AreTimesChecked, UncheckedSince has one such time for all shards.
	NewestWriteAt   time.Time         `json:"newest_write_at,omitzero"`
	UncheckedShards map[int]time.Time `json:"unchecked_shards,omitempty"`
	UncheckedSince  time.Time         `json:"unchecked_since,omitzero"`
	// AreTimesChecked is false only in the file of a follower without a referenceClock.
	AreTimesChecked bool `json:"are_times_checked"`
	// ClockOffset is the referenceClock less the wall clock of the follower's machine.
	ClockOffset time.Duration `json:"clock_offset"`
	// IsClockSetBack follows a reading that has fallen, after which wrong times look like a backlog. IsUndatedRangeOpen extends
	// the last undated range. Both last until the feed has caught up, with a current reading of every shard.
	IsClockSetBack     bool `json:"is_clock_set_back,omitempty"`
	IsUndatedRangeOpen bool `json:"is_undated_range_open,omitempty"`
	// UnusableFiles has the error of each listed file that failed its last verification, by name.
	UnusableFiles map[string]string `json:"unusable_files,omitempty"`
	// BaseError is that of the last attempt to write a base.
	BaseError string `json:"base_error,omitempty"`
	// ArchivedCount counts all changes so far, also the pruned ones.
	ArchivedCount int64 `json:"archived_count"`
	IsPruned      bool  `json:"is_pruned,omitempty"`
	// FirstSignedSegment is the least number of a file for which the manifest's signer vouches.
	FirstSignedSegment int `json:"first_signed_segment"`

	// loadedContent is the JSON in the file, with its signature.
	loadedContent []byte
	// key, unless nil, signs or verifies the files. Those before FirstSignedSegment are then refused, unless readsUnsignedFiles is set.
	key                *signing.Key
	readsUnsignedFiles bool
}

// period is an uninterrupted part of the feed. It has every change that was acknowledged from StartedAt to CompleteUntil.
type period struct {
	StartedAt     time.Time `json:"started_at"`
	CompleteUntil time.Time `json:"complete_until"`
	// ConfirmedUntil is the last CompleteUntil that was current when it was read. A later one may be a wrong time of a backlog.
	ConfirmedUntil time.Time `json:"confirmed_until"`
	// UndatedRanges may have changes whose true times are unknown. It is sorted, and never modified in place.
	UndatedRanges []TimeRange `json:"undated_ranges,omitempty"`
	FirstSegment  int         `json:"first_segment"`
	LastSegment   int         `json:"last_segment"`
	// LastSize is the committed size of LastSegment. The other segments have an end frame.
	LastSize int64 `json:"last_size"`
	// LastDigest identifies the frames within LastSize.
	LastDigest []byte `json:"last_digest,omitempty"`
	Bases      []base `json:"bases"`
	// EndCause says why the feed could not be continued.
	EndCause string `json:"end_cause,omitempty"`
}

// base has each key's state at some instant between the start of Segment and FinishedAt.
type base struct {
	Segment int `json:"segment"`
	// FinishedAt is zero if correctUncheckedTimes has found it wrong.
	FinishedAt time.Time `json:"finished_at"`
	// SegmentStartedAt repeats the time in the header of Segment, and Size is that of the file. Both may be zero.
	SegmentStartedAt time.Time `json:"segment_started_at,omitzero"`
	Size             int64     `json:"size,omitempty"`
	// SummaryStartedAt identifies the file.
	SummaryStartedAt time.Time `json:"summary_started_at"`
}

func (m *manifest) getSharding() client.Sharding {
	return client.Sharding{ClusterID: m.ClusterID, ShardCount: m.ShardCount}
}

func (m *manifest) getLastPeriod() *period { return &m.Periods[len(m.Periods)-1] }

func (m *manifest) clone() manifest {
	cloned := *m
	cloned.Periods, cloned.UncheckedShards, cloned.UnusableFiles = slices.Clone(m.Periods), maps.Clone(m.UncheckedShards), maps.Clone(m.UnusableFiles)
	return cloned
}

func (m *manifest) addUncheckedChange(shard int, changedAt time.Time) {
	if m.UncheckedShards == nil {
		m.UncheckedShards = map[int]time.Time{}
	}
	if since, exists := m.UncheckedShards[shard]; !exists || changedAt.Before(since) {
		m.UncheckedShards[shard] = changedAt
	}
}

// setFileError records the result of a verification. An empty message means that the file is intact.
func (m *manifest) setFileError(name, message string) {
	if m.UnusableFiles == nil {
		m.UnusableFiles = map[string]string{}
	}
	if m.UnusableFiles[name] = message; message == "" {
		delete(m.UnusableFiles, name)
	}
}

// checkCluster returns an error for the archive of another cluster.
func (m *manifest) checkCluster(clusterID string) error {
	if m.ClusterID != clusterID {
		return fmt.Errorf("the archive is of cluster %q, and this is cluster %q", m.ClusterID, clusterID)
	}
	return nil
}

// findBase returns the newest base that had finished at instant.
func (p *period) findBase(instant time.Time) (base, bool) {
	for _, candidate := range slices.Backward(p.Bases) {
		if !candidate.FinishedAt.IsZero() && !candidate.FinishedAt.After(instant) {
			return candidate, true
		}
	}
	return base{}, false
}

// checksummedDocument is the content of a JSON file of the archive.
type checksummedDocument struct {
	Format   int             `json:"shiftkv_archive"`
	Checksum string          `json:"sha256"`
	Content  json.RawMessage `json:"content"`
}

func encodeDocument(format int, content []byte) []byte {
	checksum := sha256.Sum256(content)
	return fmt.Appendf(nil, `{"shiftkv_archive":%d,"sha256":"%s","content":%s}`+"\n", format, hex.EncodeToString(checksum[:]), content)
}

func saveDocument(path string, document any) error {
	return saveSignedDocument(path, "", document, nil)
}

func saveSignedDocument(path, purpose string, document any, key *signing.Key) error {
	content, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return copyToFile(path, bytes.NewReader(encodeDocument(formatVersion, key.SignDocument(purpose, nil, content))))
}

// loadDocumentContent also returns the JSON of document.
func loadDocumentContent(path string, document any) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var outer checksummedDocument
	err = json.Unmarshal(data, &outer)
	if err == nil && outer.Format > formatVersion {
		return nil, fmt.Errorf("%q has format version %d, and this program reads only versions up to %d", path, outer.Format, formatVersion)
	}
	if err != nil || string(encodeDocument(max(1, outer.Format), outer.Content)) != string(data) || json.Unmarshal(outer.Content, document) != nil {
		return nil, fmt.Errorf("%q is damaged: the checksum does not match", path)
	}
	return outer.Content, nil
}

var errNotArchive = errors.New("not a shiftkv archive")

func loadManifest(directory string) (loaded manifest, err error) {
	if loaded.loadedContent, err = loadDocumentContent(filepath.Join(directory, manifestName), &loaded); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%q is %w: it has no %s", directory, errNotArchive, manifestName)
	}
	if err == nil && !loaded.AreTimesChecked {
		loaded.correctUncheckedTimes(directory)
	}
	return loaded, err
}

// replaceFile is atomic and durable. Only one caller at a time may use a path.
func replaceFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next follower repeats it.
		return err
	}
	return config.SyncParentDirectory(path)
}
