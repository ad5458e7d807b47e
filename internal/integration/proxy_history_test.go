package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// javaScriptDriverVariable names the compiled sdk/js/test/support/driver.ts. "npm test" runs the history test with it.
const javaScriptDriverVariable = "SHIFTKV_TEST_JS_DRIVER"

type driverCall struct {
	Method    string `json:"method"`
	Key       string `json:"key"`
	Value     []byte `json:"value"`
	IfAbsent  bool   `json:"ifAbsent"`
	IfVersion uint64 `json:"ifVersion,string,omitempty"`
}

// driverResult has the outcome of a write, "conflict", "found" or "absent". Any other outcome is an error.
type driverResult struct {
	Outcome string `json:"outcome"`
	Value   []byte `json:"value"`
	Version uint64 `json:"version,string"`
}

type driver func(driverCall) driverResult

// startGoDriver takes a comma-separated list of endpoints.
func startGoDriver(t *testing.T, endpoints, token string) driver {
	store, err := client.New(client.Config{Endpoints: strings.Split(endpoints, ","), Token: token})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return func(call driverCall) driverResult {
		var options []client.WriteOption
		if call.IfAbsent {
			options = append(options, client.IfAbsent())
		} else if call.IfVersion != 0 {
			options = append(options, client.IfVersion(call.IfVersion))
		}
		var result client.WriteResult
		var err error
		switch call.Method {
		case http.MethodPut:
			result, err = store.Put(t.Context(), call.Key, call.Value, options...)
		case http.MethodDelete:
			result, err = store.Delete(t.Context(), call.Key, options...)
		default:
			var item client.Item
			if item, err = store.Get(t.Context(), call.Key); err == nil {
				return driverResult{Outcome: "found", Value: item.Value, Version: item.Version}
			}
		}
		switch {
		case errors.Is(err, client.ErrNotFound):
			return driverResult{Outcome: "absent"}
		case errors.Is(err, client.ErrConflict) && result.Outcome == client.OutcomeFailed:
			return driverResult{Outcome: "conflict"}
		default:
			return driverResult{Outcome: string(result.Outcome), Version: result.Version}
		}
	}
}

// startHTTPDriver sends each call once, with no write ID.
func startHTTPDriver(t *testing.T, endpoint, token string) driver {
	return func(call driverCall) (result driverResult) {
		request, _ := http.NewRequestWithContext(t.Context(), call.Method, endpoint+"/v1/kv/"+call.Key, bytes.NewReader(call.Value))
		request.Header.Set("Authorization", "Bearer "+token)
		if call.IfAbsent {
			request.Header.Set("If-None-Match", "*")
		} else if call.IfVersion != 0 {
			request.Header.Set("If-Match", string(publicapi.AppendETag(nil, call.IfVersion)))
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return result
		}
		defer func() { _ = response.Body.Close() }()
		switch body, _ := io.ReadAll(response.Body); {
		case response.Header.Get(publicapi.SizeHeader) != strconv.Itoa(len(body)):
		case response.StatusCode == http.StatusNotFound:
			result.Outcome = "absent"
		case call.Method == http.MethodGet && response.StatusCode == http.StatusOK:
			return driverResult{Outcome: "found", Value: body, Version: publicapi.ParseETag([]byte(response.Header.Get("ETag")))}
		case json.Unmarshal(body, &result) == nil && result.Outcome == publicapi.OutcomeFailed && response.StatusCode == http.StatusPreconditionFailed:
			result.Outcome = "conflict"
		}
		return result
	}
}

func startJavaScriptDriver(t *testing.T, endpoint, token string) driver {
	command := exec.CommandContext(t.Context(), "node", os.Getenv(javaScriptDriverVariable), endpoint)
	command.Env, command.Stderr = append(os.Environ(), "SHIFTKV_TOKEN="+token), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	decoder := json.NewDecoder(output)
	return func(call driverCall) (result driverResult) {
		if err := errors.Join(json.NewEncoder(input).Encode(call), decoder.Decode(&result)); err != nil {
			t.Errorf("the JavaScript driver failed: %v", err)
		}
		return result
	}
}

// recordOperation runs operation, and completes it with its result and its times from clock.
func (run driver) recordOperation(operation history.Operation, clock *atomic.Int64) history.Operation {
	call := driverCall{
		Method: []string{http.MethodGet, http.MethodPut, http.MethodDelete}[operation.Kind], Key: strconv.Itoa(int(operation.Key)),
		IfAbsent: operation.Condition == history.ConditionIfAbsent, IfVersion: uint64(operation.ExpectedVersion),
	}
	if operation.Call = history.Time(clock.Add(1)); operation.Kind == history.KindPut {
		operation.Value = history.ValueID(operation.Call)
		call.Value = history.GenerateValue(operation.Key, operation.Value, 100)
	}
	result := run(call)
	operation.Return, operation.Version = history.Time(clock.Add(1)), wire.Version(result.Version)
	operation.Outcome = map[string]history.Outcome{
		"saved": history.OutcomeSaved, "failed": history.OutcomeFailed, "conflict": history.OutcomeConflict, "found": history.OutcomeOK, "absent": history.OutcomeNotFound,
	}[result.Outcome]
	switch {
	case operation.Kind == history.KindDelete:
		// Consecutive deletes without a write ID share a version.
		operation.Version = 0
	case operation.Outcome == history.OutcomeOK:
		if operation.Value, _ = history.VerifyValue(operation.Key, result.Value); operation.Value == 0 {
			operation.Outcome = history.OutcomeCorrupt
		}
	case operation.Kind == history.KindGet && operation.Outcome == history.OutcomeUnknown:
		operation.Outcome = history.OutcomeError
	}
	return operation
}

const proxyTestKeyCount = 4

func (run driver) recordWorkload(seed uint64, clock *atomic.Int64) (operations []history.Operation) {
	random, versions := rand.New(rand.NewPCG(seed, 1)), [proxyTestKeyCount]wire.Version{}
	for range 50 {
		kind := []history.Kind{history.KindGet, history.KindGet, history.KindPut, history.KindPut, history.KindPut, history.KindDelete}[random.IntN(6)]
		operation := history.Operation{Kind: kind, Key: history.KeyIndex(random.IntN(proxyTestKeyCount))}
		if operation.IsWrite() && random.IntN(3) == 0 {
			if operation.Condition, operation.ExpectedVersion = history.ConditionIfAbsent, versions[operation.Key]; operation.ExpectedVersion != 0 {
				operation.Condition = history.ConditionIfVersion
			}
		}
		operation = run.recordOperation(operation, clock)
		operations, versions[operation.Key] = append(operations, operation), operation.Version
	}
	return operations
}

func TestHistoryBehindFaultyProxy(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t, 3), new(faultyProxy)
	defer proxy.transport.CloseIdleConnections()
	for node := range 3 {
		nodeURL, err := url.Parse(cluster.getURL(node))
		requireNoError(t, err)
		proxy.nodes = append(proxy.nodes, nodeURL)
	}
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: proxy, ErrorLog: log.New(io.Discard, "", 0)})
	defer server.Close()
	var drivers []driver
	for range 3 {
		drivers = append(drivers, startGoDriver(t, server.URL, cluster.token), startHTTPDriver(t, server.URL, cluster.token))
		if os.Getenv(javaScriptDriverVariable) != "" {
			drivers = append(drivers, startJavaScriptDriver(t, server.URL, cluster.token))
		}
	}
	var clock atomic.Int64
	var workers sync.WaitGroup
	histories := make([][]history.Operation, len(drivers))
	for index, run := range drivers {
		workers.Go(func() {
			histories[index] = run.recordWorkload(uint64(index), &clock)
			if !slices.ContainsFunc(histories[index], func(operation history.Operation) bool { return operation.Outcome == history.OutcomeSaved }) {
				t.Errorf("driver %d saved no write", index)
			}
		})
	}
	workers.Wait()
	proxy.deliverDelayedCopies(0)
	operations, direct := slices.Concat(histories...), startGoDriver(t, cluster.getURL(0), cluster.token)
	for key := range history.KeyIndex(proxyTestKeyCount) {
		operations = append(operations, direct.recordOperation(history.Operation{Key: key}, &clock))
	}
	if result := history.Check(operations, history.Options{}); result.GetError() != nil {
		t.Error(result.GetError())
	}
	t.Logf("checked %d operations of %d drivers", len(operations), len(drivers))
}
