package main

import (
	"os"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// getNewestFixtureFormat returns storage.FormatVersion, or 2 while the fixture of format 3 is missing.
func getNewestFixtureFormat(t *testing.T) int {
	if _, err := os.Stat(getClusterFixturePath(3)); err != nil && storage.FormatVersion == 3 {
		knownbug.ExpectFailure(t, "bug-missing-format-3-fixture", err)
		return 2
	}
	return storage.FormatVersion
}
