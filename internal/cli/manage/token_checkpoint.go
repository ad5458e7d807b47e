package manage

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const tokenCheckpointSuffix = ".pending"

// tokenCheckpoint holds the secrets of "token create --file" until its output is complete, so that a repetition
// requests the same tokens.
type tokenCheckpoint struct {
	InputDigest [sha256.Size]byte
	Secrets     []string
	// StartVersion, CreatorID and ResumerIDs are those of adminapi.CreateTokensRequest.
	StartVersion wire.Version
	CreatorID    string
	ResumerIDs   []string
}

// computeInputDigest has a fixed input format, so that a checkpoint stays valid across releases.
func computeInputDigest(specifications []adminapi.TokenSpecification) [sha256.Size]byte {
	rows := make([]string, len(specifications))
	for index, row := range specifications {
		rows[index] = fmt.Sprintf(`adminapi.TokenSpecification{SHA256:"", Roles:%#v, Prefix:%#v, IsPrefixLiteral:%t, Holder:%#v, LifetimeMilliseconds:%d, RateLimit:%#v}`,
			row.Roles, row.Prefix, row.IsPrefixLiteral, row.Holder, row.LifetimeMilliseconds, row.RateLimit)
		if len(row.Prefixes) > 0 || row.IsCreateOnly {
			rows[index] += fmt.Sprintf("%q %t", row.Prefixes, row.IsCreateOnly)
		}
	}
	return sha256.Sum256([]byte("[]adminapi.TokenSpecification{" + strings.Join(rows, ", ") + "}"))
}

// loadTokenCheckpoint returns a checkpoint without secrets if path does not exist.
func loadTokenCheckpoint(path string, specifications []adminapi.TokenSpecification) (checkpoint tokenCheckpoint, err error) {
	digest := computeInputDigest(specifications)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return tokenCheckpoint{InputDigest: digest}, nil
	} else if err != nil {
		return checkpoint, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if info, err := file.Stat(); err != nil || info.Mode().Perm() != 0o600 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return checkpoint, errors.Join(err, fmt.Errorf("%s must be your own file with mode 0600, or others may know its secrets", path))
	}
	content, err := io.ReadAll(file)
	if err != nil || json.Unmarshal(content, &checkpoint) != nil || checkpoint.InputDigest != digest || len(checkpoint.Secrets) != len(specifications) {
		return checkpoint, errors.Join(err, fmt.Errorf("%s is not the checkpoint of this --file and these flags: name another --output", path))
	}
	return checkpoint, nil
}

func (checkpoint tokenCheckpoint) save(path string) error {
	content, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return config.CreateFile(path, content, 0o600)
}
