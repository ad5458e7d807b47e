package listener

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math"
	"net/http"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

const (
	// Each quantum takes one processor a millisecond or two.
	requestQuantum = 64
	pacedInputSize = 16 << 10
	eventQuantum   = 8
	refusalQuantum = 128
	// A round ends as soon as one processor is idle. A handshake for each would then queue ahead of the next reads.
	processorsPerHandshake = 4

	maxBurstWait    = 500 * time.Millisecond
	maxOverloadWait = 100 * time.Millisecond
	// negligibleAge is too small a part of any timeout to be worth a system call.
	negligibleAge = 20 * time.Millisecond
)

var errHandshakeRefused = errors.New("the node has no processor time for a TLS handshake")

// pacers admit the work of a listener's clients when a processor has nothing else to do, so peers and requests in
// progress come first. Each kind of work has its own queue, so a flood of one kind leaves the others their turns.
type pacers struct {
	handshakes, anonymousRequests, tokenRequests, input *admission.Pacer[ClientAddress]
	// The others refuse nothing, and serve their clients strictly in turn. firstStreams admits the first HTTP/2 stream of
	// each input from a socket, so that a reader waits for no burst, and furtherFrames admits the rest.
	events, firstStreams, furtherFrames *admission.Pacer[ClientAddress]
}

// newPacers calls reclaimMemory before each round of streams.
func newPacers(yield, reclaimMemory func(), memoryLimit int64) *pacers {
	processorCount := runtime.GOMAXPROCS(0)
	newPacer := func(quantum int) *admission.Pacer[ClientAddress] {
		return admission.NewPacer[ClientAddress](admission.PacerConfig{
			Yield: yield, Quantum: quantum, MaxWait: maxBurstWait, OverloadWait: maxOverloadWait, MaxRefusals: refusalQuantum * processorCount,
		})
	}
	frameConfig := admission.PacerConfig{
		Quantum: min(requestQuantum*processorCount, GetRequestMemorySize(memoryLimit)/streamRoundDivisor/(2*maxStreamSize)), OverloadWait: math.MaxInt64,
		Yield: func() {
			yield()
			reclaimMemory()
		},
	}
	return &pacers{
		handshakes:        newPacer(countShares(processorCount, processorsPerHandshake)),
		anonymousRequests: newPacer(requestQuantum * processorCount), tokenRequests: newPacer(requestQuantum * processorCount), input: newPacer(processorCount),
		events:       admission.NewPacer[ClientAddress](admission.PacerConfig{Yield: yield, Quantum: eventQuantum * processorCount, OverloadWait: math.MaxInt64}),
		firstStreams: admission.NewPacer[ClientAddress](frameConfig), furtherFrames: admission.NewPacer[ClientAddress](frameConfig),
	}
}

// countShares returns the number of shares of up to shareSize that make up totalCount.
func countShares(totalCount, shareSize int) int {
	return (totalCount + shareSize - 1) / shareSize
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs after the ClientHello has arrived and before any
// public-key operation. Admitting at the accept would let idle connections start their handshakes together later.
func admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	connection := getConnection(hello.Conn)
	arrivedAt := time.Now().Add(-getInputAge(connection.Conn))
	if time.Since(arrivedAt) >= maxBurstWait || !connection.table.pacers.handshakes.Admit(connection.Client, 1) || time.Since(arrivedAt) >= maxBurstWait {
		// The close keeps crypto/tls from sending an alert of its own.
		connection.table.refuseHandshake(connection)
		return nil, errHandshakeRefused
	}
	connection.hasHandshake, connection.handshakeDelay = true, time.Since(arrivedAt)
	return nil, nil //nolint:nilnil // A nil configuration keeps the listener's own.
}

// hasHandshakeTurn reports that the next request was admitted with its handshake. Refusing it would waste that.
func (connection *Connection) hasHandshakeTurn() bool {
	return connection.hasHandshake && !connection.hasHadRequest.Load()
}

// IsKeyRead reports whether the request reads one key or a batch.
func (request *Request) IsKeyRead() bool {
	return (request.Method == http.MethodGet || request.Method == http.MethodHead) && isReadTarget(request.Target)
}

func isReadTarget(target []byte) bool {
	return bytes.HasPrefix(target, []byte(publicapi.KeyValuePath)) || bytes.HasPrefix(target, []byte(publicapi.BatchPath))
}

// CountKeys returns the number of keys of a batch, and 1 for any other request. It does not validate them.
func (request *Request) CountKeys() int {
	return min(1+bytes.Count(request.Target, []byte("&key=")), publicapi.MaxBatchKeys)
}

// AdmitRequest moves ArrivedAt back to when the request reached the machine, waits for a turn, and sets IsRefused.
// It does nothing for a request with OnReady, which has had its turn.
func (request *Request) AdmitRequest() {
	if request.OnReady != nil {
		return
	}
	if pacer, cost := request.startAdmission(); pacer != nil && !pacer.Admit(request.Connection.Client, cost) {
		request.IsRefused = true
	}
}

// startAdmission is AdmitRequest without the wait. The request must then get a turn of cost from pacer, unless that is nil.
func (request *Request) startAdmission() (pacer *admission.Pacer[ClientAddress], cost int) {
	connection, table := request.Connection, request.Connection.table
	hasTurn := connection.hasHandshakeTurn()
	isFirst := !connection.hasHadRequest.Load() && !connection.hasHadRequest.Swap(true)
	// The slot precedes the wait. While it stays free, every other read is queued too.
	if !hasTurn && request.IsKeyRead() && !table.shedder.TryTakeSlot(request.ArrivedAt) {
		if request.IsRefused = true; table.shedder.GetRefusalCount() > refusalQuantum {
			// This is a flood. Only the wait matters, which lets the work of peers go first.
			return table.pacers.anonymousRequests, 1
		}
		return nil, 0
	}
	request.kernelWait = connection.measureRequestAge(request.ArrivedAt, isFirst)
	request.ArrivedAt = request.ArrivedAt.Add(-request.kernelWait)
	pacer, maxAge := table.pacers.anonymousRequests, MaxReadAge
	if _, hasToken := request.Headers.GetHeader("Authorization"); hasToken {
		pacer, maxAge = table.pacers.tokenRequests, MaxWriteAge
	}
	if request.IsRefused = request.kernelWait >= maxAge; request.IsRefused || hasTurn {
		return nil, 0
	}
	return pacer, request.CountKeys()
}

// GetReadTime returns when the listener read the header, which AdmitRequest does not change.
func (request *Request) GetReadTime() time.Time { return request.ArrivedAt.Add(request.kernelWait) }

// measureRequestAge returns how long the request that was read at now has waited on this machine.
func (connection *Connection) measureRequestAge(now time.Time, isFirst bool) time.Duration {
	if isFirst {
		return getInputAge(connection.Conn) + connection.handshakeDelay
	}
	// A pipelined request starts when the one before it ends.
	maxAge := connection.getTimeSince(&connection.idleSince, now)
	if maxAge < negligibleAge {
		return 0
	}
	return min(getInputAge(connection.Conn), maxAge)
}

// pollerYielder lets every goroutine run that is ready, or whose socket is. runtime.Gosched does not: the runtime
// polls the network only when a processor is idle, or after 10 ms. So this waits for the poller itself, on a pipe,
// whose event queues behind those of the sockets.
type pollerYielder struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
	// turn is a lock that serves its waiters in order.
	turn chan struct{}
}

func newPollerYielder() (*pollerYielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	rawReader, err := reader.SyscallConn()
	return &pollerYielder{reader: reader, writer: writer, rawReader: rawReader, turn: make(chan struct{}, 1)}, err
}

// yieldToPoller returns at once after closePipe, which causes the only errors.
func (yielder *pollerYielder) yieldToPoller() {
	yielder.turn <- struct{}{}
	defer func() { <-yielder.turn }()
	var message [1]byte
	hasWritten := false
	_ = yielder.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if hasWritten {
			_, _ = syscall.Read(int(descriptor), message[:])
			return true
		}
		hasWritten = true
		_, err := yielder.writer.Write(message[:])
		return err != nil
	})
}

func (yielder *pollerYielder) closePipe() {
	_, _ = yielder.reader.Close(), yielder.writer.Close()
}
