package workload

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// probedKeyIndex is a key that is read often enough to be in every member's cache, but too rarely to make its
// shard hot.
const probedKeyIndex = 10

// ProbeReader sends the attacker's timed reads of one key. It is safe for concurrent use.
type ProbeReader struct {
	generator *Generator
	// clients is indexed by node ID. Each has one endpoint, so the attacker chooses the coordinator.
	clients clientSet
	// Key is the name of the key that is read.
	Key      string
	keyIndex history.KeyIndex
}

// NewProbeReader returns a reader that the caller must close.
func (g *Generator) NewProbeReader() *ProbeReader {
	keyIndex := history.KeyIndex(min(probedKeyIndex, g.keys.PreloadedCount-1))
	reader := &ProbeReader{generator: g, Key: g.keys.GetName(keyIndex), keyIndex: keyIndex}
	dialer := g.config.newDialer(g.config.AttackerAddresses)
	for _, endpoint := range g.config.Endpoints {
		reader.clients = append(reader.clients, zonedClient{Client: mustCreateClient(client.Config{
			Endpoints: []string{endpoint}, TLSConfig: g.config.TLSConfig, DialContext: dialer.DialContext,
		})})
	}
	return reader
}

// MeasureLatency reads the key through coordinator, and records the read. A failed read takes timeout.
func (p *ProbeReader) MeasureLatency(ctx context.Context, coordinator wire.NodeID, timeout time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	if p.generator.readKey(ctx, p.clients[coordinator], p.keyIndex, history.PhaseFlood, start) != nil {
		return timeout
	}
	return time.Since(start)
}

// Close closes all connections.
func (p *ProbeReader) Close() { p.clients.close() }
