package integration

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

var (
	watchNodeCount     = flag.Int("watch.nodes", 0, "run TestMeasureWatchCost with this many nodes")
	watchFollowerCount = flag.Int("watch.followers", 490, "the followers of each node")
	watchProtocol      = flag.String("watch.protocol", "http", "http, https or h2")
	watchStreamCount   = flag.Int("watch.streams", 1, "the followers of each h2 connection")
	watchMemoryLimit   = flag.String("watch.memory", "1 GiB", "the memory_limit of each node")
	watchPhaseDuration = flag.Duration("watch.phase", 10*time.Second, "the duration of each phase")
)

// watchCostRun has apps with a connection of their own, which first poll one key and then follow it.
type watchCostRun struct {
	t          *testing.T
	token      string
	processes  []procfs.Proc
	urls       []string
	transports []*http.Transport
	// answerCount counts the polls or the deliveries, and failureCount the errors and the streams that have ended.
	answerCount, failureCount atomic.Int64
}

func startWatchCostRun(t *testing.T) *watchCostRun {
	const basePort = 26000
	c, template, settings := createClusterAt(t, basePort, *watchNodeCount), &http.Transport{Protocols: new(http.Protocols)}, "\nmemory_limit: "+*watchMemoryLimit+"\n"
	r, scheme := &watchCostRun{t: t, token: c.token}, "http"
	if *watchProtocol != "http" {
		files := apitest.WriteCertificate(t, c.directory)
		scheme, template.TLSClientConfig = "https", apitest.NewClientTLSConfig(t, files)
		settings += fmt.Sprintf("public_tls: {certificate_file: %s, key_file: %s}\n", files.CertificateFile, files.KeyFile)
	}
	template.Protocols.SetHTTP1(*watchProtocol != "h2")
	template.Protocols.SetHTTP2(*watchProtocol == "h2")
	for slot := range *watchNodeCount {
		path := c.writeFile(fmt.Sprintf("node-%d/config.yaml", slot), c.readFile(c.getNodePath(slot, "config.yaml"))+settings)
		process, err := procfs.NewProc(startProcess(t, "serve", "--config", path).command.Process.Pid)
		requireNoError(t, err)
		r.processes, r.urls = append(r.processes, process), append(r.urls, strings.Replace(c.getURL(slot), "http", scheme, 1))
	}
	for range *watchNodeCount * *watchFollowerCount / *watchStreamCount {
		r.transports = append(r.transports, template.Clone())
	}
	for _, url := range r.urls {
		waitUntil(t, "the node is ready", func() bool { return r.sendRequest(template, http.MethodGet, url+"/readyz", "") == http.StatusOK })
	}
	// Each write has a new value of 1 KiB, and is a little later in the second than the one before.
	go repeatEvery(t.Context(), 1007*time.Millisecond, func() {
		r.sendRequest(template, http.MethodPut, r.urls[0]+"/v1/kv/popular", fmt.Sprintf("%01024d", time.Now().UnixNano()))
	})
	return r
}

func repeatEvery(ctx context.Context, interval time.Duration, action func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
		action()
	}
}

// sendRequest returns the status 0 if there is no response.
func (r *watchCostRun) sendRequest(transport *http.Transport, method, url, body string) (status int) {
	request, _ := http.NewRequestWithContext(r.t.Context(), method, url, strings.NewReader(body))
	if method == http.MethodPut {
		request.Header.Set("Authorization", "Bearer "+r.token)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	return response.StatusCode
}

// followKeys reconnects until ctx ends, and calls onCurrent once.
func (r *watchCostRun) followKeys(ctx context.Context, transport *http.Transport, url string, onCurrent func()) {
	repeatEvery(ctx, time.Second, func() {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if response, err := transport.RoundTrip(request); err == nil {
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				if string(lines.Bytes()) == "event: change" {
					r.answerCount.Add(1)
				} else if string(lines.Bytes()) == "event: current" {
					onCurrent()
				}
			}
			_ = response.Body.Close()
		}
		r.failureCount.Add(1)
	})
}

// startApps spreads the starts of run over duration, and returns once each has called onReady.
func (r *watchCostRun) startApps(duration time.Duration, run func(ctx context.Context, index int, transport *http.Transport, url string, onReady func())) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	var readyCount atomic.Int64
	count := len(r.transports) * *watchStreamCount
	for index := range count {
		running.Go(func() {
			time.Sleep(duration / time.Duration(count) * time.Duration(index))
			connectionIndex := index % len(r.transports)
			run(ctx, index, r.transports[connectionIndex], r.urls[connectionIndex%len(r.urls)], sync.OnceFunc(func() { readyCount.Add(1) }))
		})
	}
	waitUntil(r.t, "every app has an answer", func() bool { return int(readyCount.Load()) == count })
	return func() {
		cancel()
		running.Wait()
		for _, transport := range r.transports {
			transport.CloseIdleConnections()
		}
	}
}

func (r *watchCostRun) sumCPUTime() (sum time.Duration) {
	for _, process := range r.processes {
		statistics, err := process.Stat()
		requireNoError(r.t, err)
		sum += time.Duration(statistics.CPUTime() * float64(time.Second))
	}
	return sum
}

// measurePhase logs the CPU time of all nodes beyond idleTime, and the memory of the first.
func (r *watchCostRun) measurePhase(name string, idleTime time.Duration) (cpuTime time.Duration) {
	time.Sleep(2 * time.Second)
	startTime := r.sumCPUTime()
	r.answerCount.Store(0)
	r.failureCount.Store(0)
	time.Sleep(*watchPhaseDuration)
	cpuTime, answerCount := r.sumCPUTime()-startTime-idleTime, r.answerCount.Load()
	status, err := r.processes[0].NewStatus()
	requireNoError(r.t, err)
	r.t.Logf("%s: CPU %v, %d answers at %v each, %d failures, resident %d MiB, peak %d MiB",
		name, cpuTime.Round(time.Millisecond), answerCount, cpuTime/time.Duration(max(1, answerCount)), r.failureCount.Load(), status.VmRSS>>20, status.VmHWM>>20)
	return cpuTime
}

// TestMeasureWatchCost prints the figures of docs/performance.md. An app polls once a second, or follows, a key that changes that often.
func TestMeasureWatchCost(t *testing.T) {
	if *watchNodeCount == 0 {
		t.Skip("-watch.nodes is not set")
	}
	const rampDuration = 10 * time.Second
	r := startWatchCostRun(t)
	time.Sleep(rampDuration)
	idleTime := r.measurePhase("no apps", 0)

	// Each idle follower has five keys of its own.
	stop := r.startApps(rampDuration, func(ctx context.Context, index int, transport *http.Transport, url string, onReady func()) {
		r.followKeys(ctx, transport, fmt.Sprintf("%s/v1/watch?key=a%[2]d&key=b%[2]d&key=c%[2]d&key=d%[2]d&key=e%[2]d", url, index), onReady)
	})
	r.measurePhase("idle followers", idleTime)
	stop()

	stop = r.startApps(rampDuration, func(ctx context.Context, _ int, transport *http.Transport, url string, onReady func()) {
		repeatEvery(ctx, time.Second, func() {
			if r.sendRequest(transport, http.MethodGet, url+"/v1/kv/popular", "") == http.StatusOK {
				r.answerCount.Add(1)
				onReady()
			} else {
				r.failureCount.Add(1)
			}
		})
	})
	r.measurePhase("polls", idleTime)
	stop()

	stop = r.startApps(rampDuration, func(ctx context.Context, _ int, transport *http.Transport, url string, onReady func()) {
		r.followKeys(ctx, transport, url+"/v1/watch?key=popular", onReady)
	})
	r.measurePhase("deliveries", idleTime)
	stop()
}
