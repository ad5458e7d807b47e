package httpapi

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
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
	result, err := handler.readWithinBudget(client, read)
	encoded := newReadResponse(result.ReadResult, err, condition)
	if request.method == http.MethodHead && encoded.status == http.StatusOK {
		encoded.omittedBodySize = result.Size
	}
	if chargedSize := result.chargedSize; chargedSize > 0 {
		encoded.onSent = func() { handler.responses.Release(client, chargedSize) }
	}
	return encoded
}

// chargedResult is the result of a read, and its share of publicHandler.responses.
type chargedResult struct {
	api.ReadResult
	chargedSize int
	// droppedSize is the size of a value that did not fit. Waiting with the value would hold the memory that
	// the limit protects, so the caller waits without it, and reads again.
	droppedSize int
}

// readWithinBudget returns a large value only once it is charged to handler.responses.
func (handler *publicHandler) readWithinBudget(client clientAddress, read api.ReadRequest) (chargedResult, error) {
	// A client that already waits for its share would only make the node fetch another value to drop.
	first := read
	first.OmitValue = read.OmitValue || handler.responses.IsWaiting(client)
	result, err := handler.readKey(client, first, 0)
	size := result.droppedSize
	if first != read && err == nil && result.Version != 0 && result.Version != read.KnownVersion {
		size = result.Size
	}
	if size == 0 {
		return result, err
	}
	if size <= maxUncountedResponseSize {
		size = 0
	} else if !handler.responses.Acquire(client, size) {
		return chargedResult{}, api.ErrOverloaded
	}
	if result, err = handler.readKey(client, read, size); result.droppedSize > 0 {
		return result, api.ErrOverloaded
	}
	return result, err
}

// readKey runs one read, for which chargedSize bytes are already charged. It starts no timer: the operation
// has its own timeout.
func (handler *publicHandler) readKey(client clientAddress, read api.ReadRequest, chargedSize int) (chargedResult, error) {
	if !handler.reads.Acquire(client, 1) {
		return chargedResult{chargedSize: chargedSize}, api.ErrOverloaded
	}
	defer handler.reads.Release(client, 1)
	return api.Call(handler.node.lifetime, handler.node.backend, func(operations api.Operations, done func(chargedResult, error)) {
		// The charge is made on the event loop, because values would accumulate while their goroutines
		// wait for a core.
		operations.Read(read, func(result api.ReadResult, err error) {
			switch size := len(result.Value); {
			case size <= max(chargedSize, maxUncountedResponseSize):
				done(chargedResult{ReadResult: result, chargedSize: chargedSize}, err)
			case handler.responses.TryAcquire(client, size-chargedSize):
				done(chargedResult{ReadResult: result, chargedSize: size}, err)
			default:
				done(chargedResult{chargedSize: chargedSize, droppedSize: size}, err)
			}
		})
	})
}

// newReadResponse evaluates condition in the order of RFC 9110, section 13.2.
func newReadResponse(result api.ReadResult, err error, condition wire.Condition) response {
	switch {
	case err != nil:
		return newProblemResponse(getProblem(err))
	case result.Version == 0:
		return newProblemResponse(publicapi.ErrKeyNotFound)
	case condition.IfMatch.IsPresent && !condition.IfMatch.Contains(result.Version):
		return newProblemResponse(publicapi.ErrPreconditionFailed)
	case condition.IfNoneMatch.Contains(result.Version):
		return response{status: http.StatusNotModified, version: result.Version}
	default:
		return response{status: http.StatusOK, contentType: valueContentType, version: result.Version, body: result.Value}
	}
}

const valueContentType = "application/octet-stream"
