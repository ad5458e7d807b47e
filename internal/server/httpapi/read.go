package httpapi

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const valueContentType = "application/octet-stream"

// keyRead is the read of one key, alone or in a batch.
type keyRead struct {
	key       string
	condition wire.Condition
	omitValue bool
	result    api.ReadResult
	err       error
}

// serveRead handles GET and HEAD of a key.
func (handler *publicHandler) serveRead(request *request, pathSuffix, query []byte) response {
	if request.isRefused {
		return newProblemResponse(publicapi.ErrOverloaded)
	}
	key, problem := parseKey(pathSuffix, query)
	if problem != nil {
		return newProblemResponse(problem)
	}
	condition, problem := parseCondition(request.headers)
	if problem != nil {
		return newProblemResponse(problem)
	}
	reads := []keyRead{{key: key, condition: condition, omitValue: request.method == http.MethodHead}}
	if err := handler.reader.lookUpKeys(request.origin, reads, func(*keyRead) {}); err != nil {
		return newProblemResponse(getProblem(err))
	}
	release, err := handler.reader.fetchValues(request.origin, reads, 1)
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	read := &reads[0]
	var encoded response
	switch problem := read.getProblem(); {
	case problem != nil:
		encoded = newProblemResponse(problem)
	case read.isUnchanged():
		encoded = response{status: http.StatusNotModified, version: read.result.Version}
	default:
		encoded = response{status: http.StatusOK, contentType: valueContentType, version: read.result.Version, body: read.result.Value}
		if read.omitValue {
			encoded.omittedBodySize = read.result.Size
		}
	}
	encoded.onSent = release
	return encoded
}

func (read *keyRead) newRequest(origin api.Origin) api.ReadRequest {
	request := api.ReadRequest{Key: read.key, OmitValue: read.omitValue || read.condition.IfNoneMatch.IsWildcard, DeferLargeValue: true, Origin: origin}
	if versions := read.condition.IfNoneMatch.Versions; len(versions) > 0 {
		request.KnownVersion = versions[len(versions)-1]
	}
	return request
}

// getProblem and then isUnchanged evaluate the condition, in the order of RFC 9110, section 13.2.
func (read *keyRead) getProblem() *publicapi.Problem {
	switch {
	case read.err != nil:
		return getProblem(read.err)
	case read.result.Version == 0:
		return publicapi.ErrKeyNotFound
	case read.condition.IfMatch.IsPresent && !read.condition.IfMatch.Contains(read.result.Version):
		return publicapi.ErrPreconditionFailed
	default:
		return nil
	}
}

func (read *keyRead) isUnchanged() bool {
	return read.condition.IfNoneMatch.Contains(read.result.Version)
}

// getFetchSize returns the size of the value that the response still needs, or zero.
func (read *keyRead) getFetchSize() int {
	if read.result.FetchValue == nil || read.getProblem() != nil || read.isUnchanged() {
		return 0
	}
	return read.result.Size
}
