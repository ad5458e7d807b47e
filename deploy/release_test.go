package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

func TestReleaseArchiveHasNoBrokenLink(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("../scripts/copy-release-files", directory).CombinedOutput(); err != nil {
		t.Fatalf("copy-release-files: %v\n%s", err, output)
	}

	links := "[a](../go.mod#section)\n[b](cli.md#absent)\n[c](#comment)\n[d](cli.md#exit-codes) [e](#a-nodes-key)\n"
	headings := "```sh\n# Comment\n```\n## A node's [`key`](cli.md)\n"
	requireNoError(t, os.WriteFile(filepath.Join(directory, "docs", "added.md"), []byte(links+headings), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "deploy", "alerts.yaml"), []byte("runbook: docs/runbook.md#absent\n"), 0o600))
	output, err := exec.Command("../scripts/check-links", directory).CombinedOutput()
	locations := regexp.MustCompile(`\w+\.\w+:\d+`).FindAllString(string(output), -1)
	if expected := []string{"added.md:1", "added.md:2", "added.md:3", "alerts.yaml:1"}; err == nil || !slices.Equal(locations, expected) {
		t.Errorf("check-links printed %q with error %v, expected broken links at %v", output, err, expected)
	}
}
