package data

import (
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCursorWaitsUntilSocketReaderHasReadLines(t *testing.T) {
	const lines = "first\nsecond\n"
	for readSize, expected := range map[int]error{0: unix.ECONNRESET, 3: unix.ECONNRESET, len(lines): nil} {
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
		if _, err := writer.WriteString(lines); err != nil {
			t.Fatal(err)
		}
		go func() {
			_, _ = io.ReadFull(reader, make([]byte, readSize))
			_ = reader.Close()
		}()
		if err := waitForDelivery(t.Context(), writer); !errors.Is(err, expected) {
			t.Errorf("after %d of %d bytes, got %v, expected %v", readSize, len(lines), err, expected)
		}
		_ = writer.Close()
	}
}
