package clocksync

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"
)

// skewedConnection makes the server's clock appear to be ahead by skew.
type skewedConnection struct {
	net.PacketConn
	skew time.Duration
}

func (c skewedConnection) WriteTo(packet []byte, address net.Addr) (int, error) {
	binary.BigEndian.PutUint64(packet[nonceSize:], binary.BigEndian.Uint64(packet[nonceSize:])+uint64(c.skew))
	return c.PacketConn.WriteTo(packet, address)
}

func TestMeasurementBoundsTheSkew(t *testing.T) {
	for _, skew := range []time.Duration{0, 3 * time.Second, -3 * time.Second} {
		connection, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		go ServeTime(skewedConnection{connection, skew})
		measurement, err := MeasureOffset(t.Context(), netip.MustParseAddrPort(connection.LocalAddr().String()))
		if bound := measurement.GetMaxError(); err != nil || bound < skew.Abs() || bound > skew.Abs()+probeTimeout {
			t.Errorf("skew %v was measured as %+v, %v", skew, measurement, err)
		}
	}
}
