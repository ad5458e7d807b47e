// Package clocksync measures the difference between the clocks of two machines.
package clocksync

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// A probe and its reply have the same size: a nonce, then the server's time in Unix nanoseconds.
const (
	nonceSize    = 8
	packetSize   = nonceSize + 8
	probeCount   = 8
	probeTimeout = 250 * time.Millisecond
)

// Measurement says that the server's clock was between Offset-RoundTrip/2 and Offset+RoundTrip/2 ahead.
type Measurement struct {
	Offset    time.Duration `json:"offset_ns"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// GetMaxError returns the greatest clock difference that the measurement allows.
func (m Measurement) GetMaxError() time.Duration { return m.Offset.Abs() + m.RoundTrip/2 }

// ServeTime answers probes with the current time until connection is closed.
func ServeTime(connection net.PacketConn) {
	packet := make([]byte, packetSize)
	for {
		size, sender, err := connection.ReadFrom(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && size == packetSize {
			binary.BigEndian.PutUint64(packet[nonceSize:], uint64(time.Now().UnixNano()))
			_, _ = connection.WriteTo(packet, sender) // The sender treats a failure as a lost probe.
		}
	}
}

// MeasureOffset probes server several times, and returns the probe with the shortest round trip.
func MeasureOffset(ctx context.Context, server netip.AddrPort) (Measurement, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", server.String())
	if err != nil {
		return Measurement{}, fmt.Errorf("probe the clock of %v: %w", server, err)
	}
	defer func() { _ = connection.Close() }()
	var best Measurement
	for range probeCount {
		var measurement Measurement
		if measurement, err = sendProbe(connection, probeTimeout); err == nil && (best.RoundTrip == 0 || measurement.RoundTrip < best.RoundTrip) {
			best = measurement
		}
	}
	if best.RoundTrip == 0 {
		return Measurement{}, fmt.Errorf("probe the clock of %v: %w", server, err)
	}
	return best, nil
}

// MeasureRoundTrip sends one probe to server.
func MeasureRoundTrip(ctx context.Context, server netip.AddrPort, timeout time.Duration) (time.Duration, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", server.String())
	if err != nil {
		return 0, err
	}
	measurement, err := sendProbe(connection, timeout)
	return measurement.RoundTrip, errors.Join(err, connection.Close())
}

func sendProbe(connection net.Conn, timeout time.Duration) (Measurement, error) {
	probe, reply := make([]byte, packetSize), make([]byte, packetSize)
	_, _ = rand.Read(probe[:nonceSize]) // It never returns an error.
	sentAt := time.Now()
	if err := connection.SetDeadline(sentAt.Add(timeout)); err != nil {
		return Measurement{}, err
	}
	if _, err := connection.Write(probe); err != nil {
		return Measurement{}, err
	}
	for !bytes.Equal(reply[:nonceSize], probe[:nonceSize]) {
		if _, err := connection.Read(reply); err != nil {
			return Measurement{}, err
		}
	}
	roundTrip := time.Since(sentAt)
	serverTime := time.Unix(0, int64(binary.BigEndian.Uint64(reply[nonceSize:])))
	return Measurement{Offset: serverTime.Sub(sentAt.Add(roundTrip / 2)), RoundTrip: roundTrip}, nil
}
