package data

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestAppendedChangesStartOnNewLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"ke": "{}\n{\"ke\n"} {
		path := filepath.Join(t.TempDir(), "output")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteString(content)
		err = errors.Join(err, endPartialLine(file), file.Close())
		if actual, _ := os.ReadFile(path); err != nil || string(actual) != expected {
			t.Errorf("expected %q, got %q and error %v", expected, actual, err)
		}
	}
}

// printToPipe returns the result of printChanges, for a reader that calls consume and then closes the pipe.
func printToPipe(t *testing.T, consume func(io.Reader)) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = writer.Close() }()
	go func() {
		consume(reader)
		_ = reader.Close()
	}()
	printer := &changePrinter{command: new(cobra.Command), lock: createTestLock(t)}
	printer.command.SetOut(writer)
	return printer.printChanges(context.Background(), []client.FeedChange{{Key: "first"}, {Key: "second"}})
}

func TestCursorWaitsUntilPipeReaderHasReadLines(t *testing.T) {
	if err := printToPipe(t, func(reader io.Reader) { _, _ = reader.Read(make([]byte, 10)) }); !errors.Is(err, unix.EPIPE) {
		t.Errorf("expected EPIPE for unread lines, got %v", err)
	}
	if err := printToPipe(t, func(reader io.Reader) { _, _ = io.Copy(io.Discard, reader) }); err != nil {
		t.Errorf("got error %v after all lines were read", err)
	}
}

func TestCursorWaitsUntilPipeReaderHasStoredLines(t *testing.T) {
	var violation error
	if printToPipe(t, func(reader io.Reader) { _, _ = reader.Read(make([]byte, 4096)) }) == nil {
		violation = errors.New("the cursor passes lines whose reader has crashed with them in its buffer")
	}
	knownbug.ExpectFailure(t, "bug-changes-cursor-passes-output", violation)
}
