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
	// A download causes a probe after linkProbeDelay. A client sends on average at most one in linkProbeInterval.
	linkProbeDelay, linkProbeInterval = 600 * time.Millisecond, time.Second
	// A probe may be early by maxLinkProbeAdvance if an earlier one of its call has caused a duplicate that is slow too.
	maxLinkProbeAdvance = 600 * time.Millisecond
	fullPacketSize      = 1400
	// Up to maxDistanceDelay of the time before a download counts as distance, which delays the probe too.
	maxDistanceDelay = 300 * time.Millisecond
)

func (reader *downloadReader) reviewLink() {
	call, client, now := reader.call, reader.call.client, reader.receivedAt
	if now-reader.startedAt < linkProbeDelay || call.class == nil || call.isStopped() {
		return
	}
	number, hasRaisedRate := call.download.getProbeTarget()
	if reader.size > maxDuplicateSize && !hasRaisedRate {
		return
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	dueAt := client.nextLinkProbeAt
	if hasRaisedRate && call.download.hasFoundIdleLink() {
		dueAt -= maxLinkProbeAdvance
	}
	if now < dueAt {
		return
	}
	client.nextLinkProbeAt = max(now, client.nextLinkProbeAt) + linkProbeInterval
	url, _ := client.selector.DrawNode(now, func(url string) bool { return url != reader.url })
	packetDuration := (now - reader.startedAt) * fullPacketSize / time.Duration(reader.size)
	distanceDelay := min(max(reader.startedAt-reader.requestedAt-packetDuration, 0), maxDistanceDelay)
	endpoint := client.getEndpoint(cmp.Or(url, reader.url))
	go func() {
		if call.probeLink(endpoint, now+distanceDelay+packetDuration/2) && (number == 1 || hasRaisedRate) {
			call.download.recordIdleLink(number)
		}
	}()
}

// probeLink reports whether endpoint answers before deadline.
func (call *call) probeLink(endpoint *endpoint, deadline time.Duration) bool {
	probe := &reply{request: &request{method: http.MethodHead, target: publicapi.LivenessPath}, endpoint: endpoint}
	endpoint.send(call, probe, hedging.ProbeTimeout)
	return probe.status == http.StatusOK && call.client.getTime() < deadline
}
