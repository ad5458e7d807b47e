package archive

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jorvik-press/shiftkv/internal/cli/signing"
)

// The manifest's signature covers the identities of all files, and the content of each period's last segment. Every other
// file has its own, and a segment's header too, because a reader may stop there.
const (
	manifestPurpose      = "archive"
	segmentHeaderPurpose = "segment header"
	segmentEndPurpose    = "segment"
	indexPurpose         = "index"
	lineagesPurpose      = "lineages"

	signedIndexMagic = "\nsigned\n"
)

// requireSignatures makes every later read verify its file with key.
func (m *manifest) requireSignatures(directory string, key *signing.Key) error {
	if err := key.VerifyDocument(manifestPurpose, nil, m.loadedContent); err != nil {
		return fmt.Errorf("read %q: %w", filepath.Join(directory, manifestName), err)
	}
	m.key = key
	return nil
}

// startSigning prepares a follower's manifest. If key has not signed it, anyone may have written it, so the follower vouches
// only for the files that it writes from now on.
func (m *manifest) startSigning(directory string, key *signing.Key, reportEvent func(string)) error {
	if m.key, m.readsUnsignedFiles = key, true; len(m.Periods) == 0 || key == nil {
		m.FirstSignedSegment = 0
		return nil
	}
	if m.requireSignatures(directory, key) == nil {
		return nil
	}
	m.FirstSignedSegment = m.getLastPeriod().LastSegment + 1
	for _, file := range m.listFiles(directory) {
		if file.number >= m.FirstSignedSegment {
			return fmt.Errorf("%s is invalid: it lists %q, which follows its last segment", manifestName, file.path)
		}
	}
	reportEvent("The signing key has not signed this archive. The points before the next base need --skip-signature-check.")
	return nil
}

// splitIndex returns a nil signature for an unsigned or unreadable index.
func splitIndex(file *io.SectionReader) (table *io.SectionReader, signature []byte) {
	trailer, size := make([]byte, signing.Size+len(signedIndexMagic)), max(0, file.Size()-sha256.Size)
	if _, err := file.ReadAt(trailer, size-int64(len(trailer))); err == nil && string(trailer[signing.Size:]) == signedIndexMagic {
		signature, size = trailer[:signing.Size], size-int64(len(trailer))
	}
	return io.NewSectionReader(file, 0, size), signature
}

// loadSignedIndex keeps the index in memory, so that it cannot change after its verification.
func loadSignedIndex(path string, key *signing.Key) (*io.SectionReader, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	table, signature := splitIndex(file)
	digest := sha256.Sum256(content[:table.Size()])
	if err := key.VerifyMessage(indexPurpose, digest[:], signature); err != nil {
		return nil, err
	}
	return file, nil
}
