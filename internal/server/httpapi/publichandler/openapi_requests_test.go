package publichandler

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// exampleRequest is a request to a fixture that has the key "newsroom/a". It succeeds unless a fault has changed it.
type exampleRequest struct {
	*fixture
	method, target, body string
	headers              map[string]string
	isChunked            bool
	sendCount            int
}

func newExampleRequest(t *testing.T, method, path string) *exampleRequest {
	f, id := startFixture(t, fixtureConfig{}), publicapi.NewWriteID().String()
	f.Send("PUT", "/v1/kv/newsroom/a", "value", apitest.AdminAuthorization).ExpectStatus(http.StatusOK)
	request := &exampleRequest{fixture: f, method: method, sendCount: 1, headers: map[string]string{
		"Authorization": "Bearer " + fakebackend.AdminSecret, publicapi.RequestIDHeader: "sample",
	}}
	query := map[string]string{
		publicapi.KeyValuePath: "key=newsroom/a", publicapi.BatchPath: "key=newsroom/a&key=b", publicapi.EndpointsPath: "format=compact",
		publicapi.WatchPath: "key=newsroom/a",
		publicapi.ScanPath:  "shard=1", publicapi.VersionPath: "shard=1", publicapi.SalvagePath: "shard=1", publicapi.GenerationPath: "shard=1",
		publicapi.RunPath: "shards=1&run=" + id, publicapi.OpenRunsPath: "shards=1", publicapi.ImportPath: "key=newsroom/a&id=" + id,
	}[path]
	generationQuery := fmt.Sprintf("&generation=1&time=%d", time.Now().UnixMilli())
	switch {
	case method == http.MethodPut:
		request.body = "value"
	case method != http.MethodPost:
	case path == publicapi.ResolvePath:
		request.body = `{"key": "newsroom/a", "write_id": "` + id + `"}`
	case path == publicapi.ChangesPath:
		request.body = `{"prefix": "newsroom/"}`
	case path == publicapi.ImportPath:
		request.body, request.headers["Content-Type"] = "value", publicapi.EntriesContentType
	case path == publicapi.RunPath:
		query += "&action=renew"
	case path == publicapi.RestorePath:
		query = "id=a&phase=1&previous=" + publicapi.RestoreRun{}.GetRevision() + generationQuery
	default:
		query += generationQuery
	}
	request.target = strings.TrimSuffix(strings.Replace(path, "{key}", "newsroom/a", 1)+"?"+query, "?")
	return request
}

func (request *exampleRequest) sendRequest() apitest.Response {
	var headers []string
	for name, value := range request.headers {
		headers = append(headers, name+": "+value)
	}
	var body io.Reader = strings.NewReader(request.body)
	if request.isChunked {
		body = io.MultiReader(body)
	}
	return request.SendStream(request.method, request.target, body, headers...)
}

type requestFault func(*exampleRequest)

func setHeader(name, value string) requestFault {
	return func(request *exampleRequest) { request.headers[name] = value }
}

func replaceInTarget(pattern, replacement string) requestFault {
	return func(request *exampleRequest) {
		request.target = regexp.MustCompile(pattern).ReplaceAllString(request.target, replacement)
	}
}

func changeBackend(change func(*fakebackend.Backend)) requestFault {
	return func(request *exampleRequest) { request.ConfigureBackend(func() { change(request.Backend) }) }
}

func failWrites(outcome api.Outcome, err error) requestFault {
	return changeBackend(func(backend *fakebackend.Backend) {
		backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: outcome}, err)
		}
	})
}

func failEveryOperation(err error) requestFault {
	return func(request *exampleRequest) {
		failWrites(api.OutcomeNotAttempted, err)(request)
		request.ConfigureBackend(func() {
			backend := request.Backend
			backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) { done(api.ReadResult{}, err) }
			backend.ConfirmationErrors = map[api.TokenSource]error{api.SourceAnyShard: err, api.SourceSystemShard: err}
			backend.OnWatch = func(api.WatchRequest) (func(), error) { return nil, err }
			backend.ResolveError = err
		})
	}
}

// startLargeBody sends only the start of a body, because a node closes the connection without reading the rest.
func (request *exampleRequest) startLargeBody() apitest.Response {
	connection := request.DialRaw().Write(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: test\r\nShiftkv-Request-Id: large\r\n%s\r\nContent-Length: %d\r\n\r\n%s",
		request.method, request.target, apitest.AdminAuthorization, 2*publicapi.MaxImportBodySize, strings.Repeat("x", 32<<10)))
	return connection.ReadResponse()
}

func probePendingUpload(request *exampleRequest) {
	if request.target == publicapi.LivenessPath {
		request.handler.uploads.bodies.Store("pending", &countedBody{})
		request.target += "?upload=pending"
	}
}

var requestFaults = []requestFault{
	setHeader("Authorization", "Bearer unknown"),
	setHeader("Authorization", "Bearer "+fakebackend.MetricsSecret),
	setHeader(publicapi.ClusterIDHeader, strings.Repeat("f", 32)),
	setHeader(publicapi.WriteIDHeader, publicapi.NewWriteID().String()),
	setHeader(publicapi.SizeHeader, "1000"),
	setHeader("Padding", strings.Repeat("x", 9<<10)),
	setHeader("If-None-Match", "*"),
	setHeader("If-None-Match", "malformed"),
	setHeader("If-Match", `"999"`),
	setHeader("Content-Encoding", "gzip"),
	replaceInTarget(`newsroom/a`, "newsroom/absent"),
	replaceInTarget(`\?.*|$`, "?unknown=1"),
	replaceInTarget(`previous=[^&]*`, "previous=9.9"),
	replaceInTarget(`/generation\?`, "${0}restore=finish&"),
	failWrites(api.OutcomeFailed, api.ErrWriteCancelled),
	failWrites(api.OutcomeExpired, api.ErrWriteIDExpired),
	failWrites(api.OutcomeNotAttempted, api.ErrWriteIDReused),
	failWrites(api.OutcomeUnknown, api.ErrWriteIDRequired),
	failWrites(api.OutcomeUnknown, api.ErrUnavailable),
	failEveryOperation(api.ErrUnavailable),
	func(request *exampleRequest) { // The node learns of the cluster's overload during the first read.
		failEveryOperation(api.ErrOverloaded)(request)
		request.ConfigureBackend(func() { request.Backend.IsClusterOverloaded = true })
		request.sendCount = 2
	},
	changeBackend(func(backend *fakebackend.Backend) { backend.ImportError = api.ErrUnavailable }),
	changeBackend(func(backend *fakebackend.Backend) { backend.RunError = api.ErrImportRefused }),
	changeBackend(func(backend *fakebackend.Backend) { backend.Status.IsReady, backend.Status.Nodes = false, nil }),
	func(request *exampleRequest) {
		request.headers[publicapi.AttemptHeader] = "hedge"
		request.ConfigureBackend(func() { request.Backend.IsCongested = true })
	},
	changeBackend(func(backend *fakebackend.Backend) {
		backend.OnReadChanges = func(api.ChangesRequest, wire.ShardCursor) api.ShardChanges {
			return api.ShardChanges{Err: api.ErrCursorTooOld}
		}
	}),
	probePendingUpload,
	func(request *exampleRequest) { request.isChunked = request.body != "" },
	func(request *exampleRequest) { // The token's rate limit is 2 writes a second.
		request.headers["Authorization"], request.sendCount = "Bearer "+fakebackend.NewsroomSecret, 30
	},
}

// collectResponses sends the example request of an operation without a fault and with each, to a new server every time.
func collectResponses(t *testing.T, method, path string) (responses []apitest.Response) {
	t.Run(method+" "+path, func(t *testing.T) {
		responses = append(responses, newExampleRequest(t, method, path).sendRequest().ExpectStatus(http.StatusOK))
		if method != http.MethodGet && method != http.MethodHead {
			responses = append(responses, newExampleRequest(t, method, path).startLargeBody())
		}
		for _, applyFault := range requestFaults {
			request := newExampleRequest(t, method, path)
			applyFault(request)
			for range request.sendCount {
				responses = append(responses, request.sendRequest())
			}
		}
	})
	return responses
}
