package client

import (
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// measureRoundTrip times the second of two probes of endpoint, which needs no handshake.
func (client *Client) measureRoundTrip(endpoint *endpoint) {
	call := client.newCall(client.lifetime)
	defer call.stop()
	var sentAt time.Duration
	isAnswered := true
	for count := 0; count < 2 && isAnswered; count++ {
		sentAt = client.getTime()
		isAnswered = call.sendProbe(endpoint, "").status == http.StatusOK
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if now := client.getTime(); isAnswered {
		client.selector.RecordRoundTrip(endpoint.url, now-sentAt, now)
	} else {
		client.selector.RecordLoss(endpoint.url, sentAt)
	}
}

// sendProbe waits for the response to a liveness request with query, which is empty or starts with "?".
func (call *call) sendProbe(endpoint *endpoint, query string) *reply {
	probe := &reply{request: &request{method: http.MethodHead, target: publicapi.LivenessPath + query}, endpoint: endpoint}
	endpoint.send(call, probe, hedging.ProbeTimeout)
	return probe
}
