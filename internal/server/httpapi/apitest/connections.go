package apitest

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// RawConnection sends bytes that net/http would not.
type RawConnection struct {
	testing.TB
	Socket *net.TCPConn
	Stream net.Conn
	Reader *bufio.Reader
}

func (client *Client) DialRaw() RawConnection {
	socket, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(client.Address)))
	RequireNoError(client, err)
	RequireNoError(client, socket.SetDeadline(time.Now().Add(Timeout)))
	client.Cleanup(func() { _ = socket.Close() })
	return RawConnection{TB: client, Socket: socket, Stream: socket, Reader: bufio.NewReader(socket)}
}

func (c RawConnection) Write(text string) RawConnection {
	c.Helper()
	_, err := io.WriteString(c.Stream, text)
	RequireNoError(c, err)
	return c
}

func (c RawConnection) ReadResponse() Response {
	c.Helper()
	response, err := http.ReadResponse(c.Reader, nil)
	RequireNoError(c, err)
	defer func() { _ = response.Body.Close() }()
	return DecodeResponse(c, response)
}

// FakeSocket has a chosen remote address, and no network behind it.
type FakeSocket struct {
	net.Conn
	Remote   string
	IsClosed bool
}

func (socket *FakeSocket) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(socket.Remote), 1))
}

func (socket *FakeSocket) Close() error {
	socket.IsClosed = true
	return nil
}

// RawHTTP2Connection sends frames that net/http would not.
type RawHTTP2Connection struct {
	testing.TB
	*http2.Framer
}

func (client *Client) DialRawHTTP2(settings ...http2.Setting) RawHTTP2Connection {
	config := client.Transport.TLSClientConfig.Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	stream, err := (&tls.Dialer{Config: config}).DialContext(client.Context(), "tcp", client.Address)
	RequireNoError(client, err)
	client.Cleanup(func() { _ = stream.Close() })
	RequireNoError(client, stream.SetDeadline(time.Now().Add(Timeout)))
	_, err = stream.Write([]byte(http2.ClientPreface))
	RequireNoError(client, err)
	connection := RawHTTP2Connection{client, http2.NewFramer(stream, stream)}
	RequireNoError(client, connection.WriteSettings(settings...))
	return connection
}

// SendHeaders takes fields as alternating names and values.
func (c RawHTTP2Connection) SendHeaders(streamID uint32, method, target string, isEnd bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", method, ":scheme", "https", ":authority", "test", ":path", target}, fields...)
	for index := 0; index < len(fields); index += 2 {
		RequireNoError(c, encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1], Sensitive: true}))
	}
	RequireNoError(c, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnd}))
}
