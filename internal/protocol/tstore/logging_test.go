package tstore

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// Logs are shipped off the machine, and need no token. An event that only a member can have belongs in api.Counters.
func TestNothingIsLoggedAboveDebugLevel(t *testing.T) {
	logCall := regexp.MustCompile(`[lL]ogger\.(?:Info|Warn|Error)\w*\(.*`)
	paths, _ := filepath.Glob("*.go")
	transferPaths, _ := filepath.Glob("../statetransfer/*.go")
	paths = append(paths, transferPaths...)
	var calls []string
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		calls = append(calls, logCall.FindAllString(string(source), -1)...)
	}
	if len(calls) != 0 || len(paths) == 0 {
		t.Errorf("found the log calls %q in %d files, expected none", calls, len(paths))
	}
}
