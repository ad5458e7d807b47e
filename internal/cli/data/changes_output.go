package data

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A pipe has no event for being empty, so the interval of its polls doubles within these limits.
const minPipePollInterval, maxPipePollInterval = 100 * time.Microsecond, 20 * time.Millisecond

// getFileInfo returns nil for an output that is no open file.
func getFileInfo(output io.Writer) (*os.File, fs.FileInfo) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			return file, info
		}
	}
	return nil, nil
}

// endPartialLine keeps the first line of this run from continuing the last line of an interrupted one. If output is a file
// that it may not read, it writes a line break in any case.
func endPartialLine(output io.Writer) error {
	file, info := getFileInfo(output)
	if file == nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	lastByte := make([]byte, 1)
	// A shell opens the file only for writing.
	if input, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd())); err == nil {
		_, _ = input.ReadAt(lastByte, info.Size()-1) // A failure leaves lastByte zero.
		_ = input.Close()
	}
	if lastByte[0] == '\n' {
		return nil
	}
	_, err := file.WriteString("\n")
	return err
}

// writeLines keeps lock non-empty during the write. A pipe or a socket cannot be read back, so only that tells the next run
// that it must end a partial line.
func writeLines(output io.Writer, lock *os.File, lines []byte) error {
	lockInfo, err := lock.Stat()
	if err != nil {
		return err
	}
	if file, info := getFileInfo(output); lockInfo.Size() > 0 && (file == nil || !info.Mode().IsRegular()) {
		lines = append([]byte{'\n'}, lines...)
	}
	// A hole needs no space on a full disk.
	if err := lock.Truncate(1); err != nil {
		return err
	}
	if _, err := output.Write(lines); err != nil {
		return err
	}
	return lock.Truncate(0)
}

// waitForDelivery returns once a file is synced, or the reader of a pipe or a socket has read all of it. A power loss, or the exit of
// that reader, would otherwise discard lines that the cursor has passed.
func waitForDelivery(ctx context.Context, output io.Writer) error {
	switch file, info := getFileInfo(output); {
	case file != nil && info.Mode().IsRegular():
		return file.Sync()
	case file != nil && info.Mode()&fs.ModeNamedPipe != 0:
		return waitUntilRead(ctx, int(file.Fd()), getUnreadPipeSize)
	case file != nil && info.Mode()&fs.ModeSocket != 0 && runtime.GOOS == "linux":
		return waitUntilRead(ctx, int(file.Fd()), getUnreadSocketSize)
	default:
		return nil
	}
}

func waitUntilRead(ctx context.Context, descriptor int, getUnreadSize func(descriptor int) (int, error)) error {
	for interval := minPipePollInterval; ; interval = min(2*interval, maxPipePollInterval) {
		if unreadSize, err := getUnreadSize(descriptor); err != nil || unreadSize == 0 {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(interval)
	}
}

func getUnreadPipeSize(descriptor int) (int, error) {
	// The poll comes first, because the reader may read the rest and exit between the two calls.
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	_, _ = unix.Poll(events, 0) // The next call repeats an interrupted poll.
	unreadSize, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ)
	if err == nil && unreadSize > 0 && events[0].Revents&unix.POLLERR != 0 {
		err = fmt.Errorf("the reader has left %d bytes unread: %w", unreadSize, unix.EPIPE)
	}
	return unreadSize, err
}

// getUnreadSocketSize reads the error last, because the reader's exit sets it before it discards the unread bytes.
func getUnreadSocketSize(descriptor int) (int, error) {
	unreadSize, err := unix.IoctlGetInt(descriptor, unix.TIOCOUTQ)
	if err != nil {
		return 0, err
	}
	code, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
	if err == nil && code != 0 {
		err = fmt.Errorf("the reader has left bytes unread: %w", unix.Errno(code))
	}
	return unreadSize, err
}
