package wire

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"
)

func requireRestoredHolders(t *testing.T, holders Holders) (packed []byte) {
	t.Helper()
	layout := holders.GetLayout()
	packed = holders.AppendPacked(nil, layout)
	if unpacked := layout.UnpackHolders(packed); unpacked != holders || uint64(len(packed)) != layout.GetPackedSize() {
		t.Fatalf("%x was packed as %x and unpacked as %x, with a packed size of %d", holders, packed, unpacked, layout.GetPackedSize())
	}
	return packed
}

func TestPackedHoldersHaveTheWidthOfTheirGreatestID(t *testing.T) {
	if packed := hex.EncodeToString(requireRestoredHolders(t, NewHolders([]NodeID{0xabc, 0, 0x123}))); packed != "abc0001230" {
		t.Errorf("packed = %s, expected abc0001230", packed)
	}
}

func TestPackedHoldersRestoreEveryWidthAndSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range nodeIDWidth + 1 {
		var ids []NodeID
		for range maxPackedHolderCount + 3 {
			requireRestoredHolders(t, NewHolders(ids))
			requireRestoredHolders(t, NewHolders(ids)+"\x01")
			ids = append(ids, NodeID(random.IntN(1<<width)))
		}
	}
}

func FuzzUnpackHolders(f *testing.F) {
	f.Add(uint64(math.MaxUint64), []byte{1})
	f.Add(uint64(NewHolders([]NodeID{1, 4095}).GetLayout()), []byte{1})
	f.Fuzz(func(t *testing.T, layout uint64, packed []byte) {
		holders := HolderLayout(layout).UnpackHolders(packed)
		if len(holders) > max(len(packed), 2*maxPackedHolderCount) {
			t.Errorf("%d bytes were unpacked as %d", len(packed), len(holders))
		}
		requireRestoredHolders(t, holders)
	})
}
