package data

import (
	"io"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
)

func TestSavedWriteSucceedsIfItsOutputFails(t *testing.T) {
	startCluster(t)
	_, closedOutput := io.Pipe()
	_ = closedOutput.Close()
	var messages strings.Builder
	command := newPutCommand()
	command.SetOut(closedOutput)
	command.SetErr(&messages)
	command.SetArgs([]string{"key", "value"})
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(messages.String(), "saved with version 1") {
		t.Errorf("got error %v and messages %q", err, &messages)
	}
}

func TestUnsentWritePrintsJSON(t *testing.T) {
	startCluster(t)
	largeFile := writeFile(t, strings.Repeat("x", client.MaxValueSize+1))
	expectRun(t, exitFailed, `"outcome":"failed"`, "put", "a", "--json", "--file", largeFile)
	expectRun(t, exitUnknown, `"outcome":"unknown"`, "put", "a", "--json", "--file", largeFile, "--write-id", client.NewWriteID())
	expectRun(t, 1, `"outcome":"failed"`, "put", "a", "--json", "--file", largeFile+".absent")
	expectRun(t, 1, `"outcome":"failed"`, "delete", "a", "--json", "--endpoints", "invalid")
	expectRun(t, 1, `"outcome":"unknown"`, "resolve", "a", client.NewWriteID(), "--json", "--endpoints", "invalid")
}
