// Package exchange lets the machines of a run download each other's data files over HTTP.
//
// A machine serves only what it has published under a name, and only to GET. Nothing that it receives is executed,
// and the caller of a download chooses where the bytes go.
package exchange

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// RetryInterval separates the attempts of a download.
	RetryInterval = time.Second
	// headerTimeout ends an attempt at a machine that does not answer, and attemptTimeout one that stalls later.
	headerTimeout  = 5 * time.Second
	attemptTimeout = 2 * time.Minute
	// maxValueSize bounds the JSON of one value.
	maxValueSize = 256 << 20
)

// Exchange is one machine's server, and its client for the others. It is safe for concurrent use.
type Exchange struct {
	runID    string
	machines []netip.AddrPort
	server   *http.Server
	client   *http.Client
	// handlers maps each published name to its http.HandlerFunc.
	handlers sync.Map
}

// Listen serves on machines[machineIndex]. Names are scoped by runID, so a process of another run is never read.
func Listen(runID string, machines []netip.AddrPort, machineIndex int) (*Exchange, error) {
	listener, err := net.Listen("tcp", machines[machineIndex].String())
	if err != nil {
		return nil, fmt.Errorf("listen on the address of machine %d: %w", machineIndex, err)
	}
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: headerTimeout}).DialContext, ResponseHeaderTimeout: headerTimeout}
	e := &Exchange{runID: runID, machines: machines, client: &http.Client{
		Transport: transport, Timeout: attemptTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /"+runID+"/{name...}", func(writer http.ResponseWriter, request *http.Request) {
		if handler, isPublished := e.handlers.Load(request.PathValue("name")); isPublished {
			handler.(http.HandlerFunc)(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	})
	e.server = &http.Server{Handler: routes, ReadHeaderTimeout: headerTimeout}
	go func() { _ = e.server.Serve(listener) }() // A failure shows as the other machines' timeouts.
	return e, nil
}

// Close stops serving.
func (e *Exchange) Close() error {
	e.client.CloseIdleConnections()
	return e.server.Close()
}

// GetMachineCount returns the number of machines of the run.
func (e *Exchange) GetMachineCount() int { return len(e.machines) }

// PublishFile serves the file at path, which must not change afterwards.
func (e *Exchange) PublishFile(name, path string) {
	e.handlers.Store(name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, path) }))
}

// PublishValue serves value as JSON, in place of any earlier one of that name.
func (e *Exchange) PublishValue(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	e.handlers.Store(name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	}))
	return nil
}

// download makes one attempt. The body that consume reads fails if it is truncated.
func (e *Exchange) download(ctx context.Context, machineIndex int, name string, consume func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/%s/%s", e.machines[machineIndex], e.runID, name), nil)
	if err != nil {
		return err
	}
	response, err := e.client.Do(request)
	if err == nil {
		defer func() { _ = response.Body.Close() }() // The body was only read.
		if err = fmt.Errorf("status %d", response.StatusCode); response.StatusCode == http.StatusOK {
			err = consume(response.Body)
		}
	}
	if err != nil {
		return fmt.Errorf("download %s from machine %d: %w", name, machineIndex, err)
	}
	return nil
}

// GetValue makes one attempt to decode a published value into destination.
func (e *Exchange) GetValue(ctx context.Context, machineIndex int, name string, destination any) error {
	return e.download(ctx, machineIndex, name, func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxValueSize)).Decode(destination)
	})
}

// WaitForValue repeats GetValue until it succeeds or ctx ends.
func (e *Exchange) WaitForValue(ctx context.Context, machineIndex int, name string, destination any) error {
	return timing.RetryUntilSuccess(ctx, RetryInterval, func() error { return e.GetValue(ctx, machineIndex, name, destination) })
}

// WaitForFile repeats the download of a published file to path until it succeeds or ctx ends.
func (e *Exchange) WaitForFile(ctx context.Context, machineIndex int, name, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return timing.RetryUntilSuccess(ctx, RetryInterval, func() error {
		return e.download(ctx, machineIndex, name, func(body io.Reader) error {
			file, err := os.Create(path)
			if err != nil {
				return err
			}
			_, err = io.Copy(file, body)
			return errors.Join(err, file.Close())
		})
	})
}
