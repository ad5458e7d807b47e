package listener

import (
	"net"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// overloadAlertRecord is a plaintext TLS record of 2 bytes with a fatal alert (RFC 8446, section 5.1).
var overloadAlertRecord = []byte{21, 3, 3, 0, 2, 2, publicapi.OverloadAlert}

// getHandshakeRefusal returns what a refused client receives before the close, which is nothing unless the cluster is overloaded.
func (table *ConnectionTable) getHandshakeRefusal() []byte {
	if table.shedder.IsClusterOverloaded.Load() {
		return overloadAlertRecord
	}
	return nil
}

// refuseHandshake closes socket, to which nothing has been written.
func (table *ConnectionTable) refuseHandshake(socket net.Conn) {
	table.countDrop(&table.refusedHandshakeCount, getClientAddress(socket))
	if message := table.getHandshakeRefusal(); message != nil {
		_, _ = socket.Write(message)
	}
	_ = socket.Close()
}

// refuseQueuedHandshakes empties the accept queue while no read slot is free. The queue is long whenever the cost matters.
func (listener *Listener) refuseQueuedHandshakes() {
	socket, err := listener.socket.(syscall.Conn).SyscallConn()
	table := listener.connections
	for err == nil && table.shedder.IsFull(time.Now()) {
		client, wasQueued := refuseQueuedConnection(socket, table.getHandshakeRefusal())
		if !wasQueued {
			return
		}
		table.shedder.CountRefusal()
		table.countDrop(&table.refusedHandshakeCount, client)
	}
}
