package publichandler

import (
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/google/go-cmp/cmp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

// transportHeaders are the response headers of HTTP itself and of browsers, which the description omits.
var transportHeaders = []string{
	"Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Connection", "Content-Length", "Content-Type", "Date", "X-Content-Type-Options",
}

func loadDescription(t *testing.T) *openapi3.T {
	description, err := openapi3.NewLoader().LoadFromFile("../../../../docs/openapi.yaml")
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, description.Validate(t.Context()))
	return description
}

// findContractStrings returns the first group of each match of pattern in the source of publicapi.
func findContractStrings(t *testing.T, pattern string) (texts []string) {
	files, err := filepath.Glob("../../../contract/publicapi/*.go")
	apitest.RequireNoError(t, err)
	for _, file := range files {
		source, err := os.ReadFile(file)
		apitest.RequireNoError(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(source, -1) {
			texts = append(texts, string(match[1]))
		}
	}
	return texts
}

func expectSameSet(t *testing.T, subject string, described, served []string) {
	t.Helper()
	normalize := func(texts []string) []string { return slices.Compact(slices.Sorted(slices.Values(texts))) }
	if difference := cmp.Diff(normalize(described), normalize(served)); difference != "" {
		t.Errorf("%s differ (- only in openapi.yaml, + only in the server):\n%s", subject, difference)
	}
}

func listParameters(item *openapi3.PathItem, operation *openapi3.Operation, location string) (names []string) {
	for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
		if parameter.Value.In == location {
			names = append(names, parameter.Value.Name)
		}
	}
	return names
}

func TestOpenAPIHasTheServedRoutes(t *testing.T) {
	description, f := loadDescription(t), startFixture(t, fixtureConfig{})
	var described, served []string
	for path, item := range description.Paths.Map() {
		for method, operation := range item.Operations() {
			described = append(described, method+" "+path)
			if route, isBulk := bulkRoutes[path][method]; isBulk {
				expectSameSet(t, "the parameters of "+operation.OperationID, listParameters(item, operation, openapi3.ParameterInQuery), route.parameters)
			}
		}
	}
	for _, path := range slices.Concat(findContractStrings(t, `Path\s+= "(/.*)"`), description.Paths.InMatchingOrder()) {
		for _, method := range []string{"GET", "HEAD", "PUT", "DELETE", "POST", "PATCH"} {
			problemType := f.Send(method, strings.Replace(path, "{key}", "a", 1), "").Header.Get(publicapi.ProblemHeader)
			if problemType != publicapi.ErrUnknownPath.Type && problemType != publicapi.ErrMethodNotAllowed.Type {
				served = append(served, method+" "+path)
			}
		}
	}
	expectSameSet(t, "the routes", described, served)
}

func TestOpenAPIHasTheNamesOfTheContract(t *testing.T) {
	components := loadDescription(t).Components
	var problemNames, headers []string
	for _, problemType := range components.Schemas["ProblemType"].Value.Enum {
		problemNames = append(problemNames, strings.TrimPrefix(problemType.(string), "urn:shiftkv:problem:"))
	}
	expectSameSet(t, "the problems", problemNames, findContractStrings(t, `newProblem\("(.*?)"`))

	for _, parameter := range components.Parameters {
		headers = append(headers, parameter.Value.Name)
	}
	for _, response := range components.Responses {
		headers = slices.AppendSeq(headers, maps.Keys(response.Value.Headers))
	}
	headers = slices.DeleteFunc(headers, func(name string) bool { return !strings.HasPrefix(name, "Shiftkv-") })
	expectSameSet(t, "the headers", headers, findContractStrings(t, `Header\s+= "(Shiftkv-.*)"`))

	for name, document := range map[string]any{
		"Problem": publicapi.Problem{}, "WriteResult": publicapi.WriteResponse{}, "ResolveRequest": publicapi.ResolveRequest{},
		"Key": publicapi.JSONKey{}, "Batch": publicapi.BatchResponse{}, "BatchResult": publicapi.BatchResult{},
		"Keys": publicapi.KeysResponse{}, "ListedKey": publicapi.ListedKey{}, "Endpoints": publicapi.EndpointsResponse{},
		"EndpointList": publicapi.EndpointList{}, "Shards": publicapi.ShardsResponse{}, "ShardVersion": publicapi.VersionResponse{},
		"Run": publicapi.RunResponse{}, "OpenRuns": publicapi.OpenRunsResponse{}, "OpenRun": publicapi.OpenRun{},
		"Imported": publicapi.ImportResponse{}, "SalvagePage": publicapi.SalvageResponse{}, "Salvage": publicapi.Salvage{},
		"KeyRange": publicapi.KeyRange{}, "Generation": publicapi.GenerationResponse{}, "Restore": publicapi.RestoreResponse{},
		"RestoreRun": publicapi.RestoreRun{}, "ReplacedRestore": wire.ReplacedRestore{},
	} {
		var fieldNames []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(document)) {
			if fieldName, _, _ := strings.Cut(field.Tag.Get("json"), ","); fieldName != "" && fieldName != "-" {
				fieldNames = append(fieldNames, fieldName)
			}
		}
		expectSameSet(t, "the fields of "+name, slices.Collect(maps.Keys(components.Schemas[name].Value.Properties)), fieldNames)
	}
}

// Every operation meets every fault. It must return exactly its described statuses, not counting "default". Operations
// share responses, so each described header must appear in that response of at least one of them.
func TestOpenAPIHasTheServedStatusesAndHeaders(t *testing.T) {
	description := loadDescription(t)
	var describedHeaders, servedHeaders []string
	for path, item := range description.Paths.Map() {
		for method, operation := range item.Operations() {
			route := &routers.Route{Spec: description, Path: path, PathItem: item, Method: method, Operation: operation}
			servedStatuses := []string{"default"}
			for _, response := range collectResponses(t, method, path) {
				servedStatuses = append(servedStatuses, strconv.Itoa(response.Status))
				described := operation.Responses.Status(response.Status)
				if described == nil {
					continue
				}
				validateResponse(t, route, response)
				for name := range described.Value.Headers {
					describedHeaders = append(describedHeaders, described.Ref+" "+http.CanonicalHeaderKey(name))
				}
				for name := range response.Header {
					if !slices.Contains(transportHeaders, name) {
						servedHeaders = append(servedHeaders, described.Ref+" "+name)
					}
				}
			}
			expectSameSet(t, "the statuses of "+operation.OperationID, slices.Collect(maps.Keys(operation.Responses.Map())), servedStatuses)
		}
	}
	expectSameSet(t, "the response headers", describedHeaders, servedHeaders)
}

func validateResponse(t *testing.T, route *routers.Route, response apitest.Response) {
	// The validator skips responses to HEAD, and has no decoder for a scan or a watch.
	hasNoDecodableBody := route.Method == http.MethodHead || slices.Contains([]string{publicapi.ScanContentType, publicapi.WatchContentType}, response.Header.Get("Content-Type"))
	err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: &http.Request{Method: http.MethodGet}, Route: route},
		Status:                 response.Status, Header: response.Header, Body: io.NopCloser(strings.NewReader(response.Body)),
		Options: &openapi3filter.Options{ExcludeResponseBody: hasNoDecodableBody},
	})
	if err != nil {
		t.Errorf("the response of %s with status %d: %v", route.Operation.OperationID, response.Status, err)
	}
}
