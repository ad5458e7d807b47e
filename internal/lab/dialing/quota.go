package dialing

import (
	"context"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// SocketQuota is one zone's share of the file descriptors of this process. The clients of an isolated zone keep
// thousands of dials pending, which would otherwise fail the dials of the other zones.
type SocketQuota = semaphore.Weighted

// NewSocketQuotas divides the descriptors between zoneCount zones.
func NewSocketQuotas(zoneCount int) ([]*SocketQuota, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	// dialWithinFileLimit keeps one reserve free, and the rest of the harness uses up to another.
	socketCount := min(limit.Cur, maxTableSize) - 2*getReservedFileCount(limit)
	quotas := make([]*SocketQuota, zoneCount)
	for zone := range quotas {
		quotas[zone] = semaphore.NewWeighted(int64(socketCount) / int64(zoneCount))
	}
	return quotas, nil
}

func (d *Dialer) dialWithinQuota(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Quota == nil {
		return d.dialWithinFileLimit(ctx, network, address)
	}
	if !d.Quota.TryAcquire(1) {
		return nil, errTooManyConnections
	}
	releaseSocket := sync.OnceFunc(func() { d.Quota.Release(1) })
	connection, err := d.dialWithinFileLimit(ctx, network, address)
	if err != nil {
		releaseSocket()
		return nil, err
	}
	return &countedConnection{connection, releaseSocket}, nil
}

type countedConnection struct {
	net.Conn
	releaseSocket func()
}

func (c *countedConnection) Close() error {
	defer c.releaseSocket()
	return c.Conn.Close()
}
