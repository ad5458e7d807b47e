package data

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func createTestLock(t *testing.T) *os.File {
	lock, err := lockCursorFile(filepath.Join(t.TempDir(), "cursor"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = lock.Close() })
	return lock
}

// interruptedWriter fails after half of each write.
type interruptedWriter struct{ io.Writer }

func (w interruptedWriter) Write(content []byte) (int, error) {
	byteCount, _ := w.Writer.Write(content[:len(content)/2])
	return byteCount, io.ErrShortWrite
}

func TestOnlyInterruptedWriteToStreamIsFollowedByLineBreak(t *testing.T) {
	var stream bytes.Buffer
	lock := createTestLock(t)
	for _, output := range []io.Writer{&stream, interruptedWriter{&stream}, &stream, &stream} {
		if err := writeLines(output, lock, []byte("abc\n")); err != nil && output == &stream {
			t.Fatal(err)
		}
	}
	if expected := "abc\nab\nabc\nabc\n"; stream.String() != expected {
		t.Errorf("expected %q, got %q", expected, stream.String())
	}
}
