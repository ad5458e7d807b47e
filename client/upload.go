package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// reviewUploads keeps the duplicates of a large body from sharing a slow link. The caller holds client.mutex.
func (call *call) reviewUploads(now time.Duration) {
	probedIndexes, abortedIndexes := call.policy.ReviewUploads(now)
	for _, index := range probedIndexes {
		go call.probeUpload(call.attempts[index], call.attempts[index].endpoint)
	}
	for _, index := range abortedIndexes {
		call.attempts[index].abortUpload()
	}
}

func (call *call) probeUpload(attempt *reply, endpoint *endpoint) {
	probe := call.sendProbe(endpoint, "?upload="+attempt.uploadID)
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	if probe.status == http.StatusOK && call.isCurrentAttempt(attempt) {
		call.policy.RecordProbeAnswer(attempt.index, probe.receivedSize, call.client.getTime())
	}
}

func (reply *reply) enableAbort() {
	if len(reply.request.body) >= hedging.MinUploadSize {
		reply.upload, reply.abortUpload = context.WithCancel(context.Background())
		reply.uploadID = reply.request.newID()
	}
}

func (reply *reply) isAborted() bool { return reply.upload != nil && reply.upload.Err() != nil }

// closeOnAbort makes abortUpload close connection, until stop is called. stop returns false if that has happened.
func (reply *reply) closeOnAbort(connection net.Conn) (stop func() bool) {
	if reply.upload == nil {
		return func() bool { return true }
	}
	// The closing alert of TLS would wait behind the buffered body.
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	return context.AfterFunc(reply.upload, func() { _ = connection.Close() })
}
