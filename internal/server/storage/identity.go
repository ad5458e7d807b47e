package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// FormatVersion is the version of the data directory's files. Up to wire.FirstRollingFormat, it was also that of the values.
// A new program must not raise it before its format is active, because the previous program then refuses the directory.
const FormatVersion = wire.FirstRollingFormat

// The identity file is outside the database, so that Pebble never modifies a directory that is then refused.
// In every format version it is one line of JSON with a format_version, and one line with the CRC-32 of that.
const (
	identityFileName    = "IDENTITY"
	maxIdentityFileSize = 4096
)

// Owner identifies the node that opens a data directory.
type Owner struct {
	ClusterID wire.ClusterID
	NodeID    wire.NodeID
	// PublicKey identifies the owner only until the first Open, so a node may replace its key later.
	PublicKey wire.PublicKey
	// RetiredKeys identify a copy of the directory from before its first Open.
	RetiredKeys []wire.PublicKey
}

type identity struct {
	FormatVersion int         `json:"format_version"`
	DiskID        wire.DiskID `json:"disk_id,string"`
	// ClusterID is empty between Initialize and the first Open. NodeID has no meaning then.
	ClusterID string      `json:"cluster_id"`
	NodeID    wire.NodeID `json:"node_id"`
}

func (i *identity) setOwner(owner Owner) {
	i.ClusterID, i.NodeID = hex.EncodeToString(owner.ClusterID[:]), owner.NodeID
}

// predatesKeyReplacement reports that the directory was never opened, although its owner has run and replaced its key.
// It is then as good as empty, and must not pass for the owner's first disk, which needs no refill.
func (i *identity) predatesKeyReplacement(owner Owner) bool {
	return i.ClusterID == "" && slices.ContainsFunc(owner.RetiredKeys, func(key wire.PublicKey) bool { return key.GetInitialDiskID() == i.DiskID })
}

func (i *identity) checkOwner(owner Owner) error {
	var expected identity
	expected.setOwner(owner)
	var mismatch string
	switch {
	case i.ClusterID == "" && i.DiskID == owner.PublicKey.GetInitialDiskID():
		return nil
	case i.ClusterID == "":
		mismatch = "it was initialized for another node's key"
	case i.ClusterID != expected.ClusterID:
		mismatch = fmt.Sprintf("it belongs to cluster %s, but the cluster file is for cluster %s", i.ClusterID, expected.ClusterID)
	case i.NodeID != expected.NodeID:
		mismatch = fmt.Sprintf("it belongs to node %d, but the key file is for node %d", i.NodeID, expected.NodeID)
	default:
		return nil
	}
	return &Error{Kind: KindRefused, Cause: fmt.Errorf("%s: check data_directory, cluster_file and key_file in the configuration", mismatch)}
}

func drawDiskID() wire.DiskID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never fails.
	return wire.DiskID(binary.BigEndian.Uint64(random[:]))
}

func appendChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

func decodeIdentity(content []byte) (identity, error) {
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(content, appendChecksum(line)) {
		return identity{}, fmt.Errorf("the checksum of the %s file does not match", identityFileName)
	}
	// A newer format may give the other fields other types, which Unmarshal skips and reports.
	var decoded identity
	err := json.Unmarshal(line, &decoded)
	if decoded.FormatVersion > FormatVersion {
		return identity{}, &Error{Kind: KindRefused, Cause: fmt.Errorf(
			"its format version is %d, but this program reads only versions 1 to %d: upgrade shiftkv", decoded.FormatVersion, FormatVersion)}
	}
	if err != nil || decoded.FormatVersion < 1 {
		return identity{}, fmt.Errorf("the %s file is malformed", identityFileName)
	}
	return decoded, nil
}

// readSmallFile returns up to maxIdentityFileSize bytes of the file at path.
func readSmallFile(fileSystem vfs.FS, path string) ([]byte, error) {
	return readFilePrefix(fileSystem, path, maxIdentityFileSize)
}

func readWholeFile(fileSystem vfs.FS, path string) ([]byte, error) {
	return readFilePrefix(fileSystem, path, math.MaxInt64)
}

func readFilePrefix(fileSystem vfs.FS, path string, maxSize int64) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxSize))
	return content, errors.Join(err, file.Close())
}

func readIdentity(fileSystem vfs.FS, directory string) (stored identity, exists bool, err error) {
	content, err := readSmallFile(fileSystem, fileSystem.PathJoin(directory, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return identity{}, false, nil
	}
	if err != nil {
		return identity{}, false, err
	}
	stored, err = decodeIdentity(content)
	return stored, true, err
}

// writeIdentity replaces the identity file atomically and durably.
func writeIdentity(fileSystem vfs.FS, directory string, value identity) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	path := fileSystem.PathJoin(directory, identityFileName)
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, writeErr := file.Write(appendChecksum(line))
	if err := errors.Join(writeErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, directory)
}
