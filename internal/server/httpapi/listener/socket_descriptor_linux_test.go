package listener

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestAcceptedSocketHasThePeerAddressAndNoDelay(t *testing.T) {
	// The wildcard accepts both address families on one socket.
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		clientSocket, serverSocket := openSocketPairAt(t, address)
		if actual, expected := serverSocket.RemoteAddr().String(), clientSocket.LocalAddr().String(); actual != expected {
			t.Errorf("RemoteAddr is %s at %q, expected %s", actual, address, expected)
		}
		if noDelay, err := unix.GetsockoptInt(int(serverSocket.(*rawSocket).descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY); noDelay == 0 || err != nil {
			t.Errorf("TCP_NODELAY is %d with error %v, expected 1", noDelay, err)
		}
	}
}

func TestNonblockingSocketStaysOutOfTheRuntimePoller(t *testing.T) {
	clientSocket, serverSocket := openSocketPair(t)
	socket := serverSocket.(*rawSocket)
	socket.setNonblocking(true)
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, errWouldBlock) {
		t.Errorf("Read returned %v, expected %v", err, errWouldBlock)
	}
	_, err := socket.Write([]byte("response"))
	apitest.RequireNoError(t, errors.Join(err, socket.Close()))
	if received, err := io.ReadAll(clientSocket); string(received) != "response" || err != nil || socket.file != nil {
		t.Errorf("the client received %q with error %v, and file is %v; expected the response and no file", received, err, socket.file)
	}
}

func TestBlockingReadEndsAtItsDeadline(t *testing.T) {
	_, socket := openSocketPair(t)
	apitest.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	if netErr, isNetErr := errors.AsType[net.Error](err); !errors.Is(err, os.ErrDeadlineExceeded) || !isNetErr || !netErr.Timeout() {
		t.Errorf("Read returned %v, expected a timeout", err)
	}
}

// Close races with the first blocking call, which passes the descriptor to a file.
func TestClosedSocketFailsEveryCall(t *testing.T) {
	for range 50 {
		clientSocket, socket := openSocketPair(t)
		readErrors := make(chan error)
		go func() {
			_, err := socket.Read(make([]byte, 1))
			readErrors <- err
		}()
		_, err := socket.Write([]byte{0})
		apitest.RequireNoError(t, errors.Join(err, socket.Close()))
		_, writeErr := socket.Write([]byte{0})
		for name, err := range map[string]error{"Read": <-readErrors, "Write": writeErr, "SetDeadline": socket.SetDeadline(time.Time{}), "Close": socket.Close()} {
			if !errors.Is(err, net.ErrClosed) {
				t.Fatalf("%s returned %v, expected %v", name, err, net.ErrClosed)
			}
		}
		if received, err := io.ReadAll(clientSocket); len(received) != 1 || err != nil {
			t.Fatalf("the client received %d bytes with error %v, expected 1 and the end of the stream", len(received), err)
		}
	}
}
