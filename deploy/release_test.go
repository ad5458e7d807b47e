package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestReleaseArchiveHasNoBrokenLink(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("../scripts/copy-release-files", directory).CombinedOutput(); err != nil {
		t.Fatalf("copy-release-files: %v\n%s", err, output)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "docs", "added.md"), []byte("[text](../go.mod#section)"), 0o600))
	if output, err := exec.Command("../scripts/check-links", directory).CombinedOutput(); err == nil || !strings.Contains(string(output), "added.md:1") {
		t.Errorf("check-links printed %q with error %v, expected the broken link", output, err)
	}
}
