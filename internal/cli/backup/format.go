// Package backup creates, verifies and restores backup files. docs/backup.md describes the format.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	magic         = "shiftkv backup\n"
	formatVersion = 1
	// salvagedFormatVersion keeps programs that know no SalvageReport from taking such a backup as complete.
	salvagedFormatVersion = 2
	// maxFrameSize leaves room for the largest entry, which is added to a frame below targetFrameSize.
	targetFrameSize = 1 << 20
	maxFrameSize    = 4 << 20
)

// The first byte of a frame.
const (
	entriesFrame = 'E'
	summaryFrame = 'S'
	lossesFrame  = 'L'
)

// Summary is the last frame of a backup.
type Summary struct {
	ClusterID  string    `json:"cluster_id"`
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	// Generation is the greatest generation of any shard.
	Generation uint64 `json:"generation"`
	KeyCount   int64  `json:"key_count"`
	// ByteCount is the total size of the keys and values.
	ByteCount int64 `json:"byte_count"`
	// NewestWriteAt, unless zero, is at least the time in the ID of every write that the backup has.
	NewestWriteAt time.Time `json:"newest_write_at,omitzero"`
	// ShardVersions has each shard's version counter from after the last scan. Earlier releases did not record it.
	ShardVersions map[int]uint64 `json:"shard_versions,omitempty"`
	// Salvage is nil in a complete backup.
	Salvage *SalvageReport `json:"salvage,omitempty"`
}

func (summary *Summary) countEntry(entry entrycodec.Entry) {
	summary.KeyCount++
	summary.ByteCount += int64(len(entry.Key) + len(entry.Value))
}

// writer follows each frame with the SHA-256 hash of the frames so far. That detects a damaged, missing or
// reordered frame before its content is used.
type writer struct {
	output  io.Writer
	digest  hash.Hash
	frame   []byte
	summary Summary
}

func newWriter(output io.Writer) (*writer, error) {
	return newVersionedWriter(output, formatVersion)
}

func newVersionedWriter(output io.Writer, version byte) (*writer, error) {
	_, err := output.Write(append([]byte(magic), version))
	return &writer{output: output, digest: sha256.New(), frame: []byte{entriesFrame}}, err
}

func (w *writer) addEntries(entries []entrycodec.Entry) error {
	for _, entry := range entries {
		w.summary.countEntry(entry)
		if w.frame = entrycodec.Append(w.frame, entry); len(w.frame) >= targetFrameSize {
			if err := w.writeFrame(w.frame); err != nil {
				return err
			}
			w.frame = w.frame[:1]
		}
	}
	return nil
}

func (w *writer) writeFrame(frame []byte) error {
	_, err := w.output.Write(append(entrycodec.AppendField(nil, frame), addToDigest(w.digest, frame)...))
	return err
}

func addToDigest(digest hash.Hash, frame []byte) []byte {
	_, _ = digest.Write(frame) // A hash never fails.
	return digest.Sum(nil)
}

func (w *writer) finish() error {
	document, err := json.Marshal(w.summary)
	if err != nil {
		return err
	}
	return errors.Join(w.writeFrame(w.frame), w.writeFrame(append([]byte{summaryFrame}, document...)))
}

var errNotBackup = errors.New("the file is not a shiftkv backup")

// readHeader returns the format version.
func readHeader(input io.Reader) (byte, error) {
	header := make([]byte, len(magic)+1)
	_, err := io.ReadFull(input, header)
	if isTruncation(err) || err == nil && string(header[:len(magic)]) != magic {
		err = errNotBackup
	}
	return header[len(magic)], err
}

func isTruncation(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// Read passes every entry of a backup to visit. The file is complete and intact only if Read returns no error.
func Read(file io.Reader, visit func(entrycodec.Entry) error) (Summary, error) {
	input, digest := bufio.NewReader(file), sha256.New()
	version, err := readHeader(input)
	if err != nil {
		return Summary{}, err
	}
	if version != formatVersion && version != salvagedFormatVersion {
		return Summary{}, fmt.Errorf("the backup has format version %d, and this program reads only versions %d and %d", version, formatVersion, salvagedFormatVersion)
	}
	var counted Summary
	if version == salvagedFormatVersion {
		counted.Salvage = new(SalvageReport)
	}
	for frameNumber := 1; ; frameNumber++ {
		frame, err := readFrame(input, digest)
		if err != nil {
			return Summary{}, fmt.Errorf("frame %d, after %d keys: %w", frameNumber, counted.KeyCount, err)
		}
		if frame[0] == summaryFrame {
			return readSummary(frame[1:], counted, input)
		}
		if frame[0] == lossesFrame {
			var losses []Loss
			if counted.Salvage == nil || json.Unmarshal(frame[1:], &losses) != nil {
				return Summary{}, fmt.Errorf("frame %d: the list of losses is invalid", frameNumber)
			}
			counted.Salvage.Losses = append(counted.Salvage.Losses, losses...)
			continue
		}
		for rest := frame[1:]; len(rest) > 0; {
			var entry entrycodec.Entry
			if entry, rest, err = entrycodec.Cut(rest); err != nil {
				return Summary{}, fmt.Errorf("frame %d: %w", frameNumber, err)
			}
			counted.countEntry(entry)
			if err := visit(entry); err != nil {
				return Summary{}, err
			}
		}
	}
}

func readFrame(input *bufio.Reader, digest hash.Hash) ([]byte, error) {
	checksum := make([]byte, sha256.Size)
	frame, err := entrycodec.ReadField(input, maxFrameSize)
	if err == nil {
		_, err = io.ReadFull(input, checksum)
	}
	switch {
	case isTruncation(err):
		return nil, errors.New("the backup is truncated")
	case err != nil:
		return nil, fmt.Errorf("the backup is damaged or unreadable: %w", err)
	case !bytes.Equal(checksum, addToDigest(digest, frame)):
		return nil, errors.New("the backup is damaged: the checksum does not match")
	case len(frame) == 0 || frame[0] != entriesFrame && frame[0] != summaryFrame && frame[0] != lossesFrame:
		return nil, errors.New("the frame type is unknown")
	}
	return frame, nil
}

func readSummary(document []byte, counted Summary, input *bufio.Reader) (Summary, error) {
	var summary Summary
	if json.Unmarshal(document, &summary) != nil || summary.Generation > publicapi.MaxGeneration || (summary.Salvage == nil) != (counted.Salvage == nil) {
		return Summary{}, errors.New("the backup's summary is invalid")
	}
	if summary.Salvage != nil {
		summary.Salvage.Losses = counted.Salvage.Losses
	}
	if summary.KeyCount != counted.KeyCount || summary.ByteCount != counted.ByteCount {
		return Summary{}, fmt.Errorf("the backup has %d keys in %d bytes, and its summary says %d in %d",
			counted.KeyCount, counted.ByteCount, summary.KeyCount, summary.ByteCount)
	}
	switch _, err := input.ReadByte(); {
	case err == nil:
		return Summary{}, errors.New("the file continues after the end of the backup")
	case !errors.Is(err, io.EOF):
		return Summary{}, err
	}
	return summary, nil
}
