package dialing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// reservedFileCount is the number of file descriptors that the clients leave to the rest of the harness.
const reservedFileCount = 1024

// fileLimitProbeInterval keeps the dials at the limit from queueing on the descriptor table.
const fileLimitProbeInterval = 2 * time.Millisecond

var errTooManyConnections = fmt.Errorf("the load generator has reached its limit: %w", syscall.EMFILE)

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
	return dialer.DialContext(ctx, network, address)
}
