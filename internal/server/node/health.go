package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/contract/release"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// probeTimeout is the time that a core.Probe may take.
const probeTimeout = time.Second

// runProbe calls done on the event loop, after probeTimeout or once start has called complete there.
// complete runs apply only before that timeout.
func runProbe(clock env.Clock, done func(), start func(complete func(apply func()))) {
	isExpired := false
	timer := clock.RunAfter(probeTimeout, func() {
		isExpired = true
		done()
	})
	start(func(apply func()) {
		if !isExpired {
			timer.Stop()
			apply()
			done()
		}
	})
}

// probeDisk makes a synced write, because a node whose disk hangs still answers its peers.
func (n *Node) probeDisk(report *wire.NodeReport, done func()) {
	if report.IsDiskStalled = true; n.store.IsStalled() {
		done()
		return
	}
	runProbe(n.loop, done, func(complete func(func())) {
		n.store.Probe(func() { complete(func() { report.IsDiskStalled = false }) })
	})
}

// probeTables lets the report of a small data directory show the damage that it has now.
func (n *Node) probeTables(_ *wire.NodeReport, done func()) {
	runProbe(n.loop, done, func(complete func(func())) {
		n.store.ScrubIfSmall(func() { complete(func() {}) })
	})
}

// reportProcess adds what the node knows without a probe.
func (n *Node) reportProcess(report *wire.NodeReport) {
	report.SoftwareVersion = release.GetVersion()
	report.IsDiskStalled = report.IsDiskStalled || n.store.IsStalled()
	report.IsDiskFull = !report.IsDiskStalled && n.store.GetSpaceLevel() != env.SpaceSufficient
}

func (n *Node) getTrafficReport() (report wire.TrafficReport) {
	if n.isListening.Load() {
		report = n.server.GetTrafficReport()
	}
	if probe := n.publicMonitor.latest.Load(); probe != nil {
		report.HasProbe, report.ProbedPeer, report.IsProbedPeerServing = true, probe.peer, probe.isServing
	}
	return report
}

func (n *Node) probeCertificates(report *wire.NodeReport, done func()) {
	runProbe(n.loop, done, func(complete func(func())) {
		go func() {
			expiry := n.getCertificateExpiry()
			n.loop.Run(func() { complete(func() { report.CertificateExpiresAt = expiry }) })
		}()
	})
}

// getCertificateExpiry returns zero without TLS. It blocks, so it is not for the event loop.
func (n *Node) getCertificateExpiry() wire.Timestamp {
	if !n.isListening.Load() {
		return 0
	}
	expiry, err := n.server.GetCertificateExpiry()
	if err != nil {
		n.logger.Warn("the TLS certificate chain is invalid", "error", err)
	}
	if expiry.IsZero() {
		return 0
	}
	return wire.NewTimestamp(expiry)
}

func (n *Node) collectProcessMetrics(metrics chan<- prometheus.Metric) {
	sink := metricSink(metrics)
	sink.addMetric(prometheus.GaugeValue, "build_info", "1, with the software version as a label.", 1, prometheus.Labels{"version": release.GetVersion()})
	sink.addGauge("certificate_expiry_timestamp_seconds", "Earliest expiry of the listeners' TLS certificates, or 0 without TLS.",
		float64(n.getCertificateExpiry().ToTime().Unix()))
}
