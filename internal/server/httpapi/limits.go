package httpapi

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

// Together these limits bound the memory of the listeners. docs/http-api.md lists them for users.
const (
	defaultMemoryLimit  = 256 << 20
	memoryPerConnection = 40 << 10
	maxAdminConnections = 128
	// maxStreams limits the HTTP/2 requests in progress on all connections of a listener.
	maxStreams              = 768
	maxStreamsPerConnection = 32

	// maxHeaderSize includes the request line, in which a key takes up to 3 KiB.
	maxHeaderSize      = 8 << 10
	maxResolveBodySize = 8 << 10
	// maxIgnoredBodySize applies to a request that changes something and needs no body, such as DELETE.
	maxIgnoredBodySize = 8 << 10
	// minWriteCost makes the byte limit on writes a limit of 256 on their number too.
	minWriteCost = 32 << 10
	// maxUncountedResponseSize is the largest body that only the limit on connections accounts for.
	maxUncountedResponseSize = 8 << 10

	handshakeTimeout = 5 * time.Second
	// transferTimeout applies to receiving a whole request, and to sending a whole response.
	transferTimeout = 15 * time.Second
	idleTimeout     = 60 * time.Second
	// backendTimeout is longer than the timeout of any operation. It expires only if the event loop stalls.
	backendTimeout = 15 * time.Second
)

var (
	// readAdmission counts requests, by client address.
	readAdmission = admission.Config{Capacity: 512, Reserve: 128, ReserveThreshold: 8, MaxWait: 100 * time.Millisecond}
	// authorizationAdmission counts token checks, by client address. An unknown token costs a remote read.
	authorizationAdmission = admission.Config{Capacity: 64, Reserve: 32, ReserveThreshold: 2, MaxWait: 500 * time.Millisecond}
	// writeAdmission counts request body bytes, by token.
	writeAdmission = admission.Config{
		Capacity: 8 << 20, Reserve: 2 * wire.MaxValueSize, ReserveThreshold: 4 * minWriteCost, MaxWait: time.Second,
	}
	// importAdmission counts import requests, by token. Each holds its body, and the copies that it sends.
	importAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
	// scanAdmission counts list and scan requests until their responses are sent, by token.
	scanAdmission = admission.Config{Capacity: 2, Reserve: 1, ReserveThreshold: 1, MaxWait: 3 * time.Second}
	// responseAdmission counts the bytes of large responses until they are sent, by client address.
	responseAdmission = admission.Config{Capacity: 8 << 20, Reserve: 4 * wire.MaxValueSize, ReserveThreshold: 1, MaxWait: time.Second}
)

// GetDefaultMaxConnections returns the number of public connections that memoryLimit allows.
func GetDefaultMaxConnections(memoryLimit int64) int { return int(memoryLimit / memoryPerConnection) }
