package integration

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/root"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
)

// runMainVariable makes the test binary act as shiftkv. The children of "shiftkv dev" inherit it.
const runMainVariable = "SHIFTKV_TEST_RUN_MAIN"

const testTimeout = time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		root.Run()
		return
	}
	keyDirectory, err := os.MkdirTemp("", "shiftkv-key-")
	if err == nil {
		err = os.Setenv(signing.KeyVariable, filepath.Join(keyDirectory, "backup.key"))
	}
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(keyDirectory) }()
	m.Run()
}

// outputBuffer may be read while a process writes to it.
type outputBuffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.Write(data)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.String()
}

// process is one run of shiftkv. Its output is complete once exited is closed.
type process struct {
	command        *exec.Cmd
	stdout, stderr outputBuffer
	exited         chan struct{}
}

func startProcess(t *testing.T, arguments ...string) *process {
	t.Helper()
	return startConfiguredProcess(t, func(*exec.Cmd) {}, arguments...)
}

func startConfiguredProcess(t *testing.T, configure func(*exec.Cmd), arguments ...string) *process {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	started := &process{command: exec.Command(executable, arguments...), exited: make(chan struct{})}
	started.command.Env = append(os.Environ(), runMainVariable+"=1")
	started.command.Stdout, started.command.Stderr = &started.stdout, &started.stderr
	configure(started.command)
	requireNoError(t, started.command.Start())
	go func() {
		_ = started.command.Wait() // requireExit reads ProcessState.
		close(started.exited)
	}()
	t.Cleanup(func() {
		_ = started.command.Process.Signal(syscall.SIGTERM) // It fails only for a process that has exited.
		<-started.exited
		if t.Failed() {
			t.Logf("shiftkv %s:\n%s", strings.Join(arguments, " "), &started.stderr)
		}
	})
	return started
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// requireExit waits for the exit code and for message on standard error, and returns the standard output.
func (p *process) requireExit(t *testing.T, exitCode int, message string) string {
	t.Helper()
	waitUntil(t, "the process exits", p.hasExited)
	if p.command.ProcessState.ExitCode() != exitCode || !strings.Contains(p.stderr.String(), message) {
		t.Fatalf("%v: got %v, expected exit code %d and a message that contains %q", p.command.Args[1:], p.command.ProcessState, exitCode, message)
	}
	return p.stdout.String()
}

func (p *process) stop(t *testing.T) {
	t.Helper()
	requireNoError(t, p.command.Process.Signal(syscall.SIGTERM))
	p.requireExit(t, 0, "")
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", testTimeout, description)
		}
	}
}

func getLoopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func arePortsFree(basePort, count int) bool {
	for offset := range count {
		listener, err := net.Listen("tcp", getLoopbackAddress(basePort+offset))
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

// reservedBasePorts holds the port blocks of running tests, whose nodes may be stopped or not started yet.
var reservedBasePorts sync.Map

// findFreePorts reserves count consecutive free ports below the ephemeral range until t ends, and returns the first.
func findFreePorts(t *testing.T, count int) (basePort int) {
	t.Helper()
	const firstPort, blockSize, blockCount = 21000, 30, 64
	if count > blockSize {
		t.Fatalf("count is %d, expected at most %d", count, blockSize)
	}
	waitUntil(t, "a range of ports is free", func() bool {
		basePort = firstPort + blockSize*rand.IntN(blockCount)
		if _, isReserved := reservedBasePorts.LoadOrStore(basePort, true); isReserved {
			return false
		}
		isFree := arePortsFree(basePort, count)
		if !isFree {
			reservedBasePorts.Delete(basePort)
		}
		return isFree
	})
	t.Cleanup(func() { reservedBasePorts.Delete(basePort) })
	return basePort
}

// sendRequest returns the status 0 if there is no response.
func sendRequest(method, url, token, body string) (status int, responseBody string) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Close = true
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	content, readErr := io.ReadAll(response.Body)
	if err := errors.Join(readErr, response.Body.Close()); err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func requirePut(t *testing.T, baseURL, token, key, value string) {
	t.Helper()
	if status, body := sendRequest(http.MethodPut, baseURL+"/v1/kv/"+key, token, value); status/100 != 2 {
		t.Fatalf("PUT %s at %s returned %d: %s", key, baseURL, status, body)
	}
}

func requireValue(t *testing.T, baseURL, key, expected string) {
	t.Helper()
	if status, body := sendRequest(http.MethodGet, baseURL+"/v1/kv/"+key, "", ""); status != http.StatusOK || body != expected {
		t.Fatalf("GET %s at %s returned %d and %.200q, expected 200 and %.200q", key, baseURL, status, body, expected)
	}
}
