package publichandler

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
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
func (handler *Handler) serveRead(request *listener.Request, pathSuffix, query []byte) listener.Response {
	if request.IsRefused {
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	key, problem := parseKey(pathSuffix, query)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	condition, problem := parseCondition(request.Headers)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	call := handler.newReadCall(request)
	call.single[0] = keyRead{key: key, condition: condition, omitValue: request.Method == http.MethodHead}
	call.reads = call.single[:]
	return listener.Response{Pending: call}
}

// encodeRead takes the one read of a request, after its lookup. It blocks only if the value is deferred.
func (handler *Handler) encodeRead(origin listener.Origin, reads []keyRead) listener.Response {
	release, err := handler.reader.fetchValues(origin, reads, 1)
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	read := &reads[0]
	var encoded listener.Response
	switch problem := read.getProblem(); {
	case problem != nil && problem.Type == publicapi.ErrUnavailable.Type:
		named := *problem
		named.Shard = int(wire.GetShard(read.key, handler.reader.shardCount))
		encoded = listener.NewProblemResponse(&named)
	case problem != nil:
		encoded = listener.NewProblemResponse(problem)
	case read.isUnchanged():
		encoded = listener.Response{Status: http.StatusNotModified, Version: read.result.Version}
	default:
		encoded = listener.Response{Status: http.StatusOK, ContentType: valueContentType, Version: read.result.Version, Body: read.result.Value}
		if read.omitValue {
			encoded.OmittedBodySize = read.result.Size
		}
	}
	encoded.OnSent = release
	return encoded
}

func (read *keyRead) newRequest(origin api.Origin) api.ReadRequest {
	request := api.ReadRequest{Key: read.key, OmitValue: read.omitValue || read.condition.IfNoneMatch.IsWildcard, DeferLargeValue: true, Origin: origin}
	if versions := read.condition.IfNoneMatch.Versions; len(versions) > 0 {
		request.KnownVersion = versions[len(versions)-1]
	}
	return request
}

// GetProblem and then isUnchanged evaluate the condition, in the order of RFC 9110, section 13.2.
func (read *keyRead) getProblem() *publicapi.Problem {
	switch {
	case read.err != nil:
		return nodeaccess.GetProblem(read.err)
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
