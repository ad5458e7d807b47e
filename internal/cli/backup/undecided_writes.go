package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// saveUndecidedWrites durably saves writes as JSON Lines, and returns the path, or "" if there are none. The path ends with
// a digest of the content, so a later run that finds other writes does not replace the file.
func saveUndecidedWrites(pathPrefix string, writes []adminapi.UndecidedWrite) (string, error) {
	if len(writes) == 0 {
		return "", nil
	}
	var content bytes.Buffer
	for _, write := range writes {
		if err := jsonlines.WriteChange(&content, entrycodec.Entry{Key: string(write.Key), Value: write.Value}, jsonlines.ChangeMetadata{IsDeleted: write.IsDeletion}); err != nil {
			return "", err
		}
	}
	digest := sha256.Sum256(content.Bytes())
	path := fmt.Sprintf("%s.undecided-%x.jsonl", pathPrefix, digest[:4])
	if err := renameio.WriteFile(path, content.Bytes(), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return "", fmt.Errorf("save the undecided writes: %w", err)
	}
	return path, config.SyncParentDirectory(path)
}
