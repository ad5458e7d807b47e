package node

import (
	"os"
	"path/filepath"
	"testing"
)

// A regular file stands for the device, and shares its page in the same way.
func TestGenerationCounterFollowsTheVMClockPage(t *testing.T) {
	for _, hasFlag := range []bool{true, false} {
		file, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		writeAt := func(offset int64, content string) {
			if _, err := file.WriteAt([]byte(content), offset); err != nil {
				t.Fatal(err)
			}
		}
		writeAt(0, "VCLK")
		writeAt(104, "\x07\x00\x00\x00\x00\x00\x00\x00")
		if hasFlag {
			writeAt(25, "\x01")
		}
		getGeneration := mapGenerationCounter(file.Name())
		before := getGeneration()
		writeAt(104, "\x08")
		if after := getGeneration(); (after != before) != hasFlag {
			t.Errorf("with hasFlag = %t, the generation is %d after %d", hasFlag, after, before)
		}
	}
}
