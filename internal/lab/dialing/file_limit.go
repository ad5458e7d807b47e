package dialing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxTableSize descriptors take 8 MiB of kernel memory. A container's limit may be a thousand times greater.
const maxTableSize = 1 << 20

// reservedFileCount is the number of file descriptors that the clients leave to the rest of the harness.
const reservedFileCount = 1024

// fileLimitProbeInterval keeps the dials at the limit from queueing on the descriptor table.
const fileLimitProbeInterval = 2 * time.Millisecond

var errTooManyConnections = fmt.Errorf("the load generator has reached its limit: %w", syscall.EMFILE)

// GrowDescriptorTable makes the kernel allocate the descriptor table of this process now. Each time that it doubles
// under load, every dial waits for an RCU grace period.
func GrowDescriptorTable() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxTableSize)-1))
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// dialWithinFileLimit fails before the process runs out of file descriptors, so that an overloaded cluster
// shows as missed reads and the run is still recorded. The kernel assigns the lowest free descriptor.
func (d *Dialer) dialWithinFileLimit(ctx context.Context, network, address string) (net.Conn, error) {
	if reachedAt := d.fileLimitReachedAt.Load(); reachedAt != nil && time.Since(*reachedAt) < fileLimitProbeInterval {
		return nil, errTooManyConnections
	}
	dialer := net.Dialer{KeepAlive: -1, LocalAddr: d.drawSourceAddress()}
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		var limit syscall.Rlimit
		err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
		controlError := socket.Control(func(descriptor uintptr) {
			if err == nil && uint64(descriptor)+min(reservedFileCount, limit.Cur/4) > limit.Cur {
				err = errTooManyConnections
				d.fileLimitReachedAt.Store(new(time.Now()))
			}
		})
		return errors.Join(controlError, err)
	}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// A reset leaves no socket in TIME_WAIT, which would exhaust the ports of a machine with one address.
	if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}
