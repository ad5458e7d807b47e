package listener

import (
	"net"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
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

// ReportClusterOverload adds publicapi.OverloadHeader if response refuses a read while the whole cluster is overloaded.
func (response *Response) ReportClusterOverload(shedder *admission.Shedder) {
	if shedder.IsClusterOverloaded.Load() && slices.Contains(response.ExtraHeaders, Header{Name: publicapi.ProblemHeader, Value: publicapi.ErrOverloaded.Type}) {
		response.ExtraHeaders = append(slices.Clip(response.ExtraHeaders), Header{Name: publicapi.OverloadHeader, Value: publicapi.ClusterOverload})
	}
}

// refuseHandshake closes socket, to which nothing has been written.
func (table *ConnectionTable) refuseHandshake(socket net.Conn) {
	table.countDrop(&table.refusedHandshakeCount, getClientAddress(socket))
	if message := table.getHandshakeRefusal(); message != nil {
		_, _ = socket.Write(message)
	}
	_ = socket.Close()
}
