// Package refusal measures the CPU time of a bare server's cheapest refusal, which sets the ideal goodput of A9.
package refusal

import (
	"errors"
	"io"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The server finds batchSize requests waiting, as under overload, so it never sleeps.
	batchSize, batchCount = 64, 32

	request  = "GET /v1/kv?key=newsroom-00000000/article-0000000000-s1 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
	response = "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n"
)

// Costs are CPU times of one refusal.
type Costs struct {
	// Response reads a request from an open connection, and writes a 503.
	Response time.Duration
	// Close accepts a connection, and closes it.
	Close time.Duration
}

// MeasureCosts returns the least costs of several batches, on a loopback listener of its own.
func MeasureCosts() (least Costs, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Costs{}, err
	}
	least = Costs{time.Hour, time.Hour}
	for index := 0; index < batchCount && err == nil; index++ {
		var costs Costs
		costs, err = measureBatch(listener)
		least = Costs{min(least.Response, costs.Response), min(least.Close, costs.Close)}
	}
	return least, errors.Join(err, listener.Close())
}

type connectionPair struct{ client, server net.Conn }

func measureBatch(listener net.Listener) (costs Costs, err error) {
	var pairs [batchSize]connectionPair
	// measureStep returns the mean CPU time of step. It does nothing after an error.
	measureStep := func(step func(*connectionPair) error) time.Duration {
		var start, end unix.Timespec
		err = errors.Join(err, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		for index := 0; index < batchSize && err == nil; index++ {
			err = step(&pairs[index])
		}
		err = errors.Join(err, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
		return time.Duration(end.Nano()-start.Nano()) / batchSize
	}
	measureStep(func(pair *connectionPair) (err error) {
		pair.client, err = net.Dial("tcp", listener.Addr().String())
		return err
	})
	costs.Close = measureStep(func(pair *connectionPair) (err error) {
		pair.server, err = listener.Accept()
		return err
	})
	measureStep(func(pair *connectionPair) error {
		_, err := io.WriteString(pair.client, request)
		return err
	})
	requestBuffer, responseBytes := make([]byte, len(request)), []byte(response)
	costs.Response = measureStep(func(pair *connectionPair) error {
		_, readErr := io.ReadFull(pair.server, requestBuffer)
		_, writeErr := pair.server.Write(responseBytes)
		return errors.Join(readErr, writeErr)
	})
	costs.Close += measureStep(func(pair *connectionPair) error { return pair.server.Close() })
	measureStep(func(pair *connectionPair) error { return pair.client.Close() })
	return costs, err
}
