package dialing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// reservedFileCount is the number of file descriptors that the clients leave to the rest of the harness.
const reservedFileCount = 1024

var errTooManyConnections = fmt.Errorf("the load generator has reached its limit: %w", syscall.EMFILE)

// dialWithinFileLimit fails before the process runs out of file descriptors, so that an overloaded cluster
// shows as missed reads and the run is still recorded. The kernel assigns the lowest free descriptor.
func dialWithinFileLimit(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		var limit syscall.Rlimit
		err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
		controlError := socket.Control(func(descriptor uintptr) {
			if err == nil && uint64(descriptor)+min(reservedFileCount, limit.Cur/4) > limit.Cur {
				err = errTooManyConnections
			}
		})
		return errors.Join(controlError, err)
	}
	return dialer.DialContext(ctx, network, address)
}
