// Package backup creates, verifies and restores backup files. docs/backup.md describes the format.
package backup

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	magic         = "shiftkv backup\n"
	formatVersion = 1
	// salvagedFormatVersion keeps programs that know no SalvageReport from taking such a backup as complete.
	salvagedFormatVersion = 2
	// maxFrameSize leaves room for the largest entry, which is added to a frame below targetFrameSize.
	targetFrameSize = 1 << 20
	maxFrameSize    = frames.MaxSize

	signaturePurpose = "backup"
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
	// ShardVersions has each shard's version counter from after its scan. Earlier releases did not record it.
	ShardVersions map[int]uint64 `json:"shard_versions,omitempty"`
	// StartVersions has each shard's version counter from before its scan, so the backup has every change up to it.
	StartVersions map[int]uint64 `json:"start_versions,omitempty"`
	// Predecessors are the clusters that the backup's cluster succeeds.
	Predecessors []string `json:"predecessors,omitempty"`
	// Salvage is nil in a complete backup.
	Salvage *SalvageReport `json:"salvage,omitempty"`
	// CoveringTime is set only for the state of an archive. It is a point whose state has every change of this one, and follows
	// FinishedAt if the newest state has shards that are ahead of the slowest.
	CoveringTime time.Time `json:"-"`
}

// formatSourceIDs returns client.RestoreRun.SourceIDs. A backup with a malformed ID is still restorable, but has no successor.
func (summary *Summary) formatSourceIDs() string {
	ids, _ := publicapi.ParseClusterIDs(append([]string{summary.ClusterID}, summary.Predecessors...))
	return strings.Join(ids, " ")
}

// getChangeCount returns zero for a backup without StartVersions.
func (summary *Summary) getChangeCount() (count wire.ChangeCount) {
	for _, version := range summary.StartVersions {
		count += wire.ChangeCount(version)
	}
	return count
}

func (summary *Summary) countEntry(entry entrycodec.Entry) {
	summary.KeyCount++
	summary.ByteCount += int64(len(entry.Key) + len(entry.Value))
}

type writer struct {
	output  *frames.Writer
	frame   []byte
	summary Summary
	key     *signing.Key
}

func newWriter(output io.Writer) (*writer, error) {
	return newVersionedWriter(output, formatVersion)
}

func newVersionedWriter(output io.Writer, version byte) (*writer, error) {
	framed, err := frames.NewWriter(output, append([]byte(magic), version))
	return &writer{output: framed, frame: []byte{entriesFrame}}, err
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

func (w *writer) writeFrame(frame []byte) error { return w.output.WriteFrame(frame) }

func (w *writer) finish() error {
	document, err := json.Marshal(w.summary)
	if err != nil {
		return err
	}
	if err := w.writeFrame(w.frame); err != nil {
		return err
	}
	return w.writeFrame(append([]byte{summaryFrame}, w.key.SignDocument(signaturePurpose, w.output.GetDigest(), document)...))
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

// Read is ReadSigned without a check of the signature.
func Read(file io.Reader, visit func(entrycodec.Entry) error) (Summary, error) {
	return ReadSigned(file, nil, visit)
}

// ReadSigned passes every entry of a backup to visit. The file is complete, intact and signed by key only if there is no error.
func ReadSigned(file io.Reader, key *signing.Key, visit func(entrycodec.Entry) error) (Summary, error) {
	return ReadWithOffsets(file, key, func(entry entrycodec.Entry, _ []byte, _ int64) error { return visit(entry) })
}

// ReadWithOffsets is ReadSigned, and also passes each entry's encoding and its offset in the file.
func ReadWithOffsets(file io.Reader, key *signing.Key, visit func(entry entrycodec.Entry, encoded []byte, offset int64) error) (Summary, error) {
	input := bufio.NewReader(file)
	framed := frames.NewReader(input, len(magic)+1)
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
		digest := framed.GetDigest()
		frame, frameOffset, err := readFrame(framed)
		if err != nil {
			return Summary{}, fmt.Errorf("frame %d, after %d keys: %w", frameNumber, counted.KeyCount, err)
		}
		if frame[0] == summaryFrame {
			if err := key.VerifyDocument(signaturePurpose, digest, frame[1:]); err != nil {
				return Summary{}, err
			}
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
			start := len(frame) - len(rest)
			if entry, rest, err = entrycodec.Cut(rest); err != nil {
				return Summary{}, fmt.Errorf("frame %d: %w", frameNumber, err)
			}
			counted.countEntry(entry)
			if err := visit(entry, frame[start:len(frame)-len(rest)], frameOffset+int64(start)); err != nil {
				return Summary{}, err
			}
		}
	}
}

func readFrame(input *frames.Reader) (frame []byte, offset int64, err error) {
	frame, offset, err = input.ReadFrame()
	if err == nil && (len(frame) == 0 || frame[0] != entriesFrame && frame[0] != summaryFrame && frame[0] != lossesFrame) {
		err = errors.New("the frame type is unknown")
	}
	return frame, offset, err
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
