package client

import (
	"cmp"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// A duplicate of a response of up to maxDuplicateSize bytes would fill a slow link before it can be compared. A probe of another
// node comes first: on a full link, its response waits behind the download's packets.
const (
	// A download causes a probe after linkProbeDelay. A client sends at most one in linkProbeInterval.
	linkProbeDelay, linkProbeInterval = 600 * time.Millisecond, time.Second
	fullPacketSize                    = 1400
	// Up to maxDistanceDelay of the time before a download counts as distance, which delays the probe too.
	maxDistanceDelay = 300 * time.Millisecond
)

func (reader *downloadReader) reviewLink() {
	call, client, now := reader.call, reader.call.client, reader.receivedAt
	if now-reader.startedAt < linkProbeDelay || reader.size > maxDuplicateSize || call.class == nil || call.isStopped() {
		return
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if now < client.nextLinkProbeAt {
		return
	}
	client.nextLinkProbeAt = now + linkProbeInterval
	url, _ := client.selector.DrawNode(now, func(url string) bool { return url != reader.url })
	packetDuration := (now - reader.startedAt) * fullPacketSize / time.Duration(reader.size)
	distanceDelay := min(max(reader.startedAt-reader.requestedAt-packetDuration, 0), maxDistanceDelay)
	go call.probeLink(client.getEndpoint(cmp.Or(url, reader.url)), now+distanceDelay+packetDuration/2)
}

func (call *call) probeLink(endpoint *endpoint, deadline time.Duration) {
	probe := &reply{request: &request{method: http.MethodHead, target: publicapi.LivenessPath}, endpoint: endpoint}
	endpoint.send(call, probe, hedging.ProbeTimeout)
	if probe.status == http.StatusOK && call.client.getTime() < deadline {
		call.download.recordIdleLink()
	}
}
