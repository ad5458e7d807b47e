package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func openAndGetID(t *testing.T, directory string, owner Owner) wire.DiskID {
	t.Helper()
	store, err := openAt(nil, directory, owner)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	return store.GetID()
}

func TestOnlyInitializeWritesTheInitialDiskID(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	initialID := testOwner.PublicKey.GetInitialDiskID()
	requireNoError(t, Initialize(directory, testOwner.PublicKey))
	requireStorageError(t, Initialize(directory, testOwner.PublicKey), ExitCodePermanent, "already initialized")
	oldCopy := t.TempDir()
	requireNoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	for _, path := range []string{directory, directory, oldCopy} {
		if id := openAndGetID(t, path, testOwner); id != initialID {
			t.Fatalf("the disk ID of %s is %d, expected %d", path, id, initialID)
		}
	}
	requireNoError(t, os.RemoveAll(directory))
	missingID, emptyID := openAndGetID(t, directory, testOwner), openAndGetID(t, t.TempDir(), testOwner)
	if missingID == initialID || emptyID == initialID || missingID == emptyID {
		t.Fatalf("disk IDs %d and %d are not random; the initial one is %d", missingID, emptyID, initialID)
	}
}

func TestDirectoryOfAnotherOwnerIsRefusedAndUnchanged(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, Initialize(directory, testOwner.PublicKey))
	otherKey, otherCluster, otherNode := testOwner, testOwner, testOwner
	otherKey.PublicKey[0]++
	otherCluster.ClusterID[0]++
	otherNode.NodeID++

	_, err := openAt(nil, directory, otherKey)
	requireStorageError(t, err, ExitCodePermanent, "another node's key")
	id := openAndGetID(t, directory, testOwner)
	_, err = openAt(nil, directory, otherCluster)
	requireStorageError(t, err, ExitCodePermanent, "belongs to cluster 01")
	_, err = openAt(nil, directory, otherNode)
	requireStorageError(t, err, ExitCodePermanent, "belongs to node 7")
	if openAndGetID(t, directory, otherKey) != id {
		t.Fatal("the disk ID changed when the node replaced its key")
	}
}

func TestUnopenedDirectoryOfARetiredKeyCountsAsANewDisk(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, Initialize(directory, testOwner.PublicKey))
	rekeyed := testOwner
	rekeyed.PublicKey, rekeyed.RetiredKeys = wire.PublicKey{4}, []wire.PublicKey{{3}}
	_, err := openAt(nil, directory, rekeyed)
	requireStorageError(t, err, ExitCodePermanent, "another node's key")

	rekeyed.RetiredKeys = append(rekeyed.RetiredKeys, testOwner.PublicKey)
	id := openAndGetID(t, directory, rekeyed)
	if reopenedID := openAndGetID(t, directory, rekeyed); id == testOwner.PublicKey.GetInitialDiskID() || reopenedID != id {
		t.Fatalf("got the disk IDs %d and %d, expected the same one, and not the initial one", id, reopenedID)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	content := appendChecksum([]byte(`{"node_id":"of another type","format_version":99}`))
	requireNoError(t, os.WriteFile(filepath.Join(directory, identityFileName), content, 0o600))
	_, err := openAt(nil, directory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, "upgrade shiftkv")
}

func TestDirectoryInUseIsNotReportedAsDamaged(t *testing.T) {
	directory := t.TempDir()
	store, err := openAt(nil, directory, testOwner)
	requireNoError(t, err)
	_, err = openAt(nil, directory, testOwner)
	requireStorageError(t, err, 1, "holds its lock")
	requireNoError(t, store.Close())
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"disk_id":"5","cluster_id":"","node_id":0}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		for _, content := range [][]byte{line, appendChecksum(line)} {
			if decoded, err := decodeIdentity(content); err == nil && (decoded.FormatVersion < 1 || decoded.FormatVersion > FormatVersion) {
				t.Fatalf("accepted format version %d", decoded.FormatVersion)
			}
		}
	})
}
