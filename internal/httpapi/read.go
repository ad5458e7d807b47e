package httpapi

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/api"
	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

// serveRead handles GET and HEAD of a key.
func (handler *publicHandler) serveRead(request *request, pathSuffix, query []byte) response {
	key, problem := parseKey(pathSuffix, query)
	if problem != nil {
		return newProblemResponse(problem)
	}
	condition, problem := parseCondition(request.headers)
	if problem != nil {
		return newProblemResponse(problem)
	}
	read := api.ReadRequest{Key: key, OmitValue: request.method == http.MethodHead || condition.IfNoneMatch.IsWildcard}
	if versions := condition.IfNoneMatch.Versions; len(versions) > 0 {
		read.KnownVersion = versions[len(versions)-1]
	}
	client := request.connection.client
	result := handler.readKey(client, read, condition)
	size := len(result.body)
	if size <= maxUncountedResponseSize {
		return result
	}
	if !handler.responses.TryAcquire(client, size) {
		// Waiting with the value would hold the memory that the limit protects, so it is read again.
		if !handler.responses.Acquire(client, size) {
			return newProblemResponse(protocol.ErrOverloaded)
		}
		result = handler.readKey(client, read, condition)
		if len(result.body) > size {
			result = newProblemResponse(protocol.ErrOverloaded)
		}
	}
	result.onSent = func() { handler.responses.Release(client, size) }
	return result
}

// readKey evaluates condition in the order of RFC 9110, section 13.2. It starts no timer: the operation
// has its own timeout.
func (handler *publicHandler) readKey(client clientAddress, read api.ReadRequest, condition wire.Condition) response {
	if !handler.reads.Acquire(client, 1) {
		return newProblemResponse(protocol.ErrOverloaded)
	}
	result, err := api.Call(handler.node.lifetime, handler.node.backend, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(read, done)
	})
	handler.reads.Release(client, 1)
	switch {
	case err != nil:
		return newProblemResponse(getProblem(err))
	case result.Version == 0:
		return newProblemResponse(protocol.ErrKeyNotFound)
	case condition.IfMatch.IsPresent && !condition.IfMatch.Contains(result.Version):
		return newProblemResponse(protocol.ErrPreconditionFailed)
	case condition.IfNoneMatch.Contains(result.Version):
		return response{status: http.StatusNotModified, version: result.Version}
	case read.OmitValue:
		return response{status: http.StatusOK, contentType: valueContentType, version: result.Version, omittedBodySize: result.Size}
	default:
		return response{status: http.StatusOK, contentType: valueContentType, version: result.Version, body: result.Value}
	}
}

const valueContentType = "application/octet-stream"
