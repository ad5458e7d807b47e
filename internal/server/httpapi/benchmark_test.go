package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// The benchmarks run the server in a child process with one core, so its CPU time and memory are its own.
const serverOptionsVariable = "SHIFTKV_BENCHMARK_SERVER"

type serverOptions struct {
	UseNetHTTP bool
	TLS        listener.TLSFiles
	ValueSize  int
	// ReadCost is the CPU time of a read on a separate event loop. Zero answers on the caller's goroutine.
	ReadCost      time.Duration
	HasNoFreeSlot bool
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(serverOptionsVariable); encoded != "" {
		if err := runBenchmarkServer(encoded); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
		return
	}
	m.Run()
}

// runBenchmarkServer prints its address, and serves until its standard input is closed.
func runBenchmarkServer(encoded string) error {
	var options serverOptions
	if err := json.Unmarshal([]byte(encoded), &options); err != nil {
		return err
	}
	backend, result := fakebackend.New(), api.ReadResult{Version: 1, Value: make([]byte, options.ValueSize)}
	if options.HasNoFreeSlot {
		backend.FreeReadSlotCount = 0
	}
	queue := make(chan func(), apitest.MaxHeldReads)
	backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
		if options.ReadCost == 0 {
			done(result, nil)
			return
		}
		queue <- func() { done(result, nil) }
	}
	go func() {
		for completeRead := range queue {
			for startedAt := time.Now(); time.Since(startedAt) < options.ReadCost; {
			}
			backend.Submit(func(api.Operations) { completeRead() })
		}
	}()
	server, err := Start(Config{
		Backend: backend, PublicListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0", PublicTLS: options.TLS, UseNetHTTP: options.UseNetHTTP,
	})
	if err != nil {
		return err
	}
	fmt.Println(server.GetPublicAddress())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// startBenchmarkServer returns the server's URL, and a function that reports CPU time and peak memory.
func startBenchmarkServer(b *testing.B, options serverOptions) (string, func(readCount int)) {
	encoded, err := json.Marshal(options)
	apitest.RequireNoError(b, err)
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), serverOptionsVariable+"="+string(encoded), "GOMAXPROCS=1"), os.Stderr
	input, err := command.StdinPipe()
	apitest.RequireNoError(b, err)
	output, err := command.StdoutPipe()
	apitest.RequireNoError(b, err)
	apitest.RequireNoError(b, command.Start())
	address, _, err := bufio.NewReader(output).ReadLine()
	apitest.RequireNoError(b, err)
	url := "http://" + string(address)
	if options.TLS != (listener.TLSFiles{}) {
		url = "https://" + string(address)
	}
	clientCPUBefore := getOwnCPUTime(b)
	return url, func(readCount int) {
		process, err := procfs.NewProc(command.Process.Pid)
		apitest.RequireNoError(b, err)
		status, err := process.NewStatus()
		apitest.RequireNoError(b, err)
		apitest.RequireNoError(b, input.Close())
		apitest.RequireNoError(b, command.Wait())
		serverCPU := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		b.ReportMetric(float64(serverCPU.Microseconds())/float64(readCount), "server-µs/read")
		b.ReportMetric(float64((getOwnCPUTime(b)-clientCPUBefore).Microseconds())/float64(readCount), "client-µs/read")
		b.ReportMetric(float64(status.VmHWM>>20), "server-MiB")
		b.ReportMetric(0, "ns/op")
	}
}

func getOwnCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	apitest.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newBenchmarkReader(b *testing.B, config client.Config) func() error {
	reader, err := client.New(config)
	apitest.RequireNoError(b, err)
	b.Cleanup(reader.Close)
	return func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		_, err := reader.Get(ctx, "https://newsroom.example/manifest/12345")
		return err
	}
}

func newNetHTTPReader(b *testing.B, config client.Config) func() error {
	transport := &http.Transport{TLSClientConfig: config.TLSConfig, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 256}
	b.Cleanup(transport.CloseIdleConnections)
	return func() error {
		response, err := (&http.Client{Transport: transport}).Get(config.Endpoints[0] + "/v1/kv/https://newsroom.example/manifest/12345")
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d", response.StatusCode)
		}
		_, err = io.ReadAll(response.Body)
		return err
	}
}

// BenchmarkRead reads a 1 KB value in a closed loop for 3 s. Run it with -benchtime 1x.
func BenchmarkRead(b *testing.B) {
	files := apitest.WriteCertificate(b, b.TempDir())
	for _, test := range []struct {
		name              string
		options           serverOptions
		newReader         func(*testing.B, client.Config) func() error
		disableKeepAlives bool
	}{
		{"fasthttp", serverOptions{}, newBenchmarkReader, false},
		{"nethttp", serverOptions{UseNetHTTP: true}, newBenchmarkReader, false},
		{"fasthttp-nethttp-client", serverOptions{}, newNetHTTPReader, false},
		{"fasthttp-tls", serverOptions{TLS: files}, newBenchmarkReader, false},
		{"http2-nethttp-client", serverOptions{TLS: files}, newNetHTTPReader, false},
		{"fasthttp-reconnect", serverOptions{}, newBenchmarkReader, true},
		{"fasthttp-tls-reconnect", serverOptions{TLS: files}, newBenchmarkReader, true},
	} {
		b.Run(test.name, func(b *testing.B) {
			test.options.ValueSize = 1000
			url, reportUsage := startBenchmarkServer(b, test.options)
			read := test.newReader(b, client.Config{Endpoints: []string{url}, TLSConfig: apitest.NewClientTLSConfig(b, files), DisableKeepAlives: test.disableKeepAlives})
			var readCount atomic.Int64
			var readers sync.WaitGroup
			endAt := time.Now().Add(3 * time.Second)
			for range 64 {
				readers.Go(func() {
					for ; time.Now().Before(endAt); readCount.Add(1) {
						if err := read(); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			readers.Wait()
			reportUsage(int(readCount.Load()))
			b.ReportMetric(float64(readCount.Load())/3, "reads/s")
		})
	}
}

const overloadDuration = 5 * time.Second

// runOpenLoop returns the sorted latencies of the successful reads, and how many ended within the run.
func runOpenLoop(rate int, read func() error) (latencies []time.Duration, timelyCount int) {
	var mutex sync.Mutex
	var readers sync.WaitGroup
	startedAt := time.Now()
	for offset := time.Duration(0); offset < overloadDuration; offset += time.Second / time.Duration(rate) {
		time.Sleep(time.Until(startedAt.Add(offset)))
		readers.Go(func() {
			if read() == nil {
				elapsed := time.Since(startedAt)
				mutex.Lock()
				defer mutex.Unlock()
				if latencies = append(latencies, elapsed-offset); elapsed < overloadDuration {
					timelyCount++
				}
			}
		})
	}
	readers.Wait()
	slices.Sort(latencies)
	return latencies, timelyCount
}

// BenchmarkOverload floods a node whose reads cost 100 µs from one address, while a second address sends
// 100 reads/s. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	files := apitest.WriteCertificate(b, b.TempDir())
	for _, test := range []struct {
		rate, valueSize int
		tls             listener.TLSFiles
	}{
		{6000, 1000, listener.TLSFiles{}}, {7000, 1000, listener.TLSFiles{}}, {14000, 1000, listener.TLSFiles{}}, {28000, 1000, listener.TLSFiles{}},
		{14000, 1000, files},
	} {
		b.Run(fmt.Sprintf("rate=%d,size=%d,tls=%t", test.rate, test.valueSize, test.tls == files), func(b *testing.B) {
			url, reportUsage := startBenchmarkServer(b, serverOptions{ValueSize: test.valueSize, ReadCost: 100 * time.Microsecond, TLS: test.tls})
			config := client.Config{Endpoints: []string{url}, TLSConfig: apitest.NewClientTLSConfig(b, files)}
			floodRead := newBenchmarkReader(b, config)
			config.LocalAddress = netip.MustParseAddr("127.0.0.2")
			otherRead := newBenchmarkReader(b, config)
			var flood sync.WaitGroup
			var floodCount int
			flood.Go(func() { _, floodCount = runOpenLoop(test.rate, floodRead) })
			latencies, otherCount := runOpenLoop(100, otherRead)
			flood.Wait()
			reportUsage(floodCount + otherCount)
			b.ReportMetric(float64(floodCount+otherCount)/overloadDuration.Seconds(), "goodput/s")
			b.ReportMetric(100*overloadDuration.Seconds()-float64(len(latencies)), "other-misses")
			if len(latencies) > 0 {
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "other-p99-ms")
			}
		})
	}
}

// BenchmarkRefusal compares an answer with a refusal for lack of read slots, on keep-alive connections whose clients
// repeat at once. Run it with -benchtime 1x.
func BenchmarkRefusal(b *testing.B) {
	for name, isFull := range map[string]bool{"answered": false, "refused": true} {
		b.Run(name, func(b *testing.B) {
			url, reportUsage := startBenchmarkServer(b, serverOptions{ValueSize: 1000, HasNoFreeSlot: isFull})
			dialer := &apitest.Client{TB: b, Address: strings.TrimPrefix(url, "http://")}
			var readCount atomic.Int64
			var readers sync.WaitGroup
			endAt := time.Now().Add(3 * time.Second)
			for range 256 {
				connection := dialer.DialRaw()
				readers.Go(func() {
					for ; time.Now().Before(endAt); readCount.Add(1) {
						connection.Write(apitest.RawGet).ReadResponse()
					}
				})
			}
			readers.Wait()
			reportUsage(int(readCount.Load()))
		})
	}
}
