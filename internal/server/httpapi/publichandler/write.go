package publichandler

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// serveWrite handles PUT and DELETE of a key.
func (handler *Handler) serveWrite(request *listener.Request, pathSuffix, query []byte) listener.Response {
	id, problem := parseWriteIDHeader(request)
	if problem != nil {
		return newWriteProblemResponse(problem, getEchoedWriteID(request), api.OutcomeFailed)
	}
	write, token, problem := handler.checkWrite(request, pathSuffix, query)
	problem = cmp.Or(problem, checkWriteIDIsPresent(request, id))
	if problem == nil && request.IsBodyWithheld {
		return listener.Response{Status: http.StatusContinue}
	}
	var result api.WriteResult
	if write.ID = id; problem == nil {
		result, problem = handler.submitWrite(request, write, token)
	}
	switch {
	case result.Outcome == api.OutcomeSaved:
		saved := newOutcomeResponse(id, result)
		saved.Version = result.Version
		return saved
	case id == wire.WriteID{} && isRefusedByEveryNode(problem):
		return newWriteProblemResponse(problem, "", api.OutcomeFailed)
	default:
		marked := *problem
		marked.MayPredecessorSave = result.MayPredecessorSave
		return newWriteProblemResponse(&marked, formatWriteID(id), cmp.Or(result.Outcome, api.OutcomeNotAttempted))
	}
}

// isRefusedByEveryNode reports whether problem depends only on the request, and so applies to each copy of it.
func isRefusedByEveryNode(problem *publicapi.Problem) bool {
	switch problem.Type {
	case publicapi.ErrInvalidKey.Type, publicapi.ErrInvalidCondition.Type, publicapi.ErrBodyTooLarge.Type, publicapi.ErrUnsupportedCoding.Type:
		return true
	default:
		return false
	}
}

// checkWrite does every check that needs no body. Its result lacks ID and Value.
func (handler *Handler) checkWrite(request *listener.Request, pathSuffix, query []byte) (api.WriteRequest, wire.Token, *publicapi.Problem) {
	write := api.WriteRequest{IsDelete: request.Method == http.MethodDelete}
	token, problem := handler.authorizer.AuthorizeWrite(request)
	if problem != nil {
		return write, token, problem
	}
	write.TokenHash = token.Hash
	if write.Key, problem = parseKey(pathSuffix, query); problem != nil {
		return write, token, problem
	}
	if !token.CoversKey(write.Key) {
		return write, token, publicapi.ErrForbidden
	}
	if write.Condition, problem = parseCondition(request.Headers); problem != nil {
		return write, token, problem
	}
	if requestID, _ := request.Headers.GetHeader(publicapi.RequestIDHeader); write.Condition.IsUnconditional() && bytes.HasPrefix(requestID, []byte(publicapi.ConditionalRequestIDPrefix)) {
		return write, token, publicapi.ErrInvalidCondition.WithDetail("the request ID announces a precondition, but none has arrived: a proxy must forward If-Match and If-None-Match")
	}
	if token.IsCreateOnly {
		if write.IsDelete || write.Condition.IfMatch.IsPresent {
			return write, token, publicapi.ErrForbidden.WithDetail("the token is create-only, so it cannot delete or overwrite a key")
		}
		write.Condition.IfNoneMatch = wire.VersionSet{IsPresent: true, IsWildcard: true}
	}
	if write.IsDelete {
		value, _ := request.Headers.GetHeader(publicapi.AllowRecreationHeader)
		write.AllowsRecreation = string(value) == "true"
		return write, token, nil
	}
	return write, token, checkValueHeaders(request)
}

// checkValueHeaders refuses a body that is not the whole value, unencoded (RFC 9110, sections 8.4 and 14.5).
func checkValueHeaders(request *listener.Request) *publicapi.Problem {
	if _, isPresent := request.Headers.GetHeader("Content-Range"); isPresent {
		return publicapi.ErrMalformedRequest.WithDetail("PUT replaces the whole value, so it takes no Content-Range")
	}
	if coding, _ := request.Headers.GetHeader("Content-Encoding"); len(coding) > 0 && !bytes.EqualFold(coding, []byte("identity")) {
		return publicapi.ErrUnsupportedCoding
	}
	if request.ContentLength > wire.MaxValueSize {
		return listener.NewBodyTooLargeProblem(wire.MaxValueSize)
	}
	return request.CheckLengthIsDeclared()
}

// submitWrite admits the write, reads its value and runs it. The outcome is empty if it was not submitted.
func (handler *Handler) submitWrite(request *listener.Request, write api.WriteRequest, token wire.Token) (api.WriteResult, *publicapi.Problem) {
	size, bodyLimit := request.ContentLength, wire.MaxValueSize
	if write.IsDelete {
		size, bodyLimit = 0, maxIgnoredBodySize
	} else if size < 0 {
		size = wire.MaxValueSize
	}
	charge, problem := handler.admitWrite(request, token, write.Key, size)
	if problem != nil {
		return api.WriteResult{}, problem
	}
	defer charge.reduceSize(0)
	body, problem := request.ReadBody(bodyLimit)
	if problem != nil {
		return api.WriteResult{}, problem
	}
	charge.reduceSize(max(len(body), maxSmallWriteSize))
	if !write.IsDelete && len(body) > 0 {
		write.Value = body
	}
	result, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.WriteResult, error)) {
		write.Origin = request.GetAPIOrigin()
		operations.Write(write, done)
	})
	switch result.Outcome {
	case api.OutcomeSaved:
		return result, nil
	case api.OutcomeFailed, api.OutcomeNotAttempted, api.OutcomeExpired:
		if token.IsCreateOnly && errors.Is(err, api.ErrPreconditionFailed) {
			return result, publicapi.ErrPreconditionFailed.WithDetail("the key exists, and the token is create-only")
		}
		if protected, isProtected := errors.AsType[*api.ProtectedKeyError](err); isProtected {
			return result, publicapi.ErrForbidden.WithDetail(`%v: overwrite it instead, or permit that with --allow-recreation or the header "%s: true"`,
				protected, publicapi.AllowRecreationHeader)
		}
		return result, nodeaccess.GetProblem(err)
	}
	return api.WriteResult{Outcome: api.OutcomeUnknown}, getUnknownOutcomeProblem(err)
}

// getUnknownOutcomeProblem names the causes that a client can act on. Their outcome is still unknown, because another copy
// of the request, or a duplicate of the rejected proposal, may be saved.
func getUnknownOutcomeProblem(err error) *publicapi.Problem {
	const format = "%v, and this one may be a proxy's copy of it; %s"
	switch {
	case errors.Is(err, api.ErrWriteIDRequired):
		return publicapi.ErrWriteIDRequired.WithDetail(format, api.ErrWriteIDRequired, "add the condition If-Match with the key's version, or "+writeIDAdvice)
	case errors.Is(err, api.ErrPreconditionFailed):
		return publicapi.ErrPreconditionFailed.WithDetail(format, api.ErrWriteIDRequired, writeIDAdvice)
	case errors.Is(err, api.ErrShardFull), errors.Is(err, api.ErrDiskFull), errors.Is(err, api.ErrRestoring), errors.Is(err, api.ErrFrozen):
		return nodeaccess.GetProblem(err)
	default:
		return publicapi.ErrOutcomeUnknown
	}
}

// writeCharge is the memory that is reserved for one write.
type writeCharge struct {
	pool  *admission.Pool[wire.Digest, wire.ShardID]
	token wire.Digest
	shard wire.ShardID
	size  int
}

func (charge *writeCharge) reduceSize(size int) {
	charge.pool.Release(charge.token, charge.shard, charge.size-size)
	charge.size = size
}

// admitWrite takes a permit, and reserves memory for a value of size bytes.
func (handler *Handler) admitWrite(request *listener.Request, token wire.Token, key string, size int) (*writeCharge, *publicapi.Problem) {
	if _, problem := handler.takePermits(request, token, 1, 0); problem != nil {
		return nil, problem
	}
	pool, shard := handler.largeWrites, wire.GetShard(key, handler.reader.shardCount)
	if size <= maxSmallWriteSize {
		pool, size = handler.smallWrites, maxSmallWriteSize
	}
	if maxWait := listener.MaxWriteAge - request.GetAge(); maxWait <= 0 || !pool.Acquire(token.Hash, shard, size, maxWait) {
		return nil, publicapi.ErrOverloaded
	}
	return &writeCharge{pool: pool, token: token.Hash, shard: shard, size: size}, nil
}

// serveResolve handles POST /v1/resolve. A refusal says nothing about the write, so its outcome is unknown.
func (handler *Handler) serveResolve(request *listener.Request) listener.Response {
	token, problem := handler.authorizer.AuthorizeRequest(request, wire.RoleWrite)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	if request.IsBodyWithheld {
		return listener.Response{Status: http.StatusContinue}
	}
	body, problem := request.ReadBody(maxResolveBodySize)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	key, id, problem := parseResolveBody(body)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	result, problem := handler.submitResolve(request, api.ResolveRequest{ID: id, Key: key, TokenHash: token.Hash}, token)
	if problem != nil {
		return newWriteProblemResponse(problem, formatWriteID(id), api.OutcomeUnknown)
	}
	return newOutcomeResponse(id, result)
}

func (handler *Handler) submitResolve(request *listener.Request, resolve api.ResolveRequest, token wire.Token) (api.WriteResult, *publicapi.Problem) {
	if !token.CoversKey(resolve.Key) {
		return api.WriteResult{}, publicapi.ErrForbidden
	}
	charge, problem := handler.admitWrite(request, token, resolve.Key, 0)
	if problem != nil {
		return api.WriteResult{}, problem
	}
	defer charge.reduceSize(0)
	result, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.WriteResult, error)) {
		resolve.Origin = request.GetAPIOrigin()
		operations.Resolve(resolve, done)
	})
	if err == nil {
		return result, nil
	}
	if problem := nodeaccess.GetProblem(err); problem != publicapi.ErrUnavailable {
		return result, problem
	}
	return result, publicapi.ErrOutcomeUnknown
}

func newOutcomeResponse(id wire.WriteID, result api.WriteResult) listener.Response {
	return listener.NewJSONResponse(publicapi.WriteResponse{Outcome: string(result.Outcome), Version: uint64(result.Version), WriteID: formatWriteID(id), IsConflict: result.IsConflict})
}

func newWriteProblemResponse(problem *publicapi.Problem, writeID string, outcome api.Outcome) listener.Response {
	extended := *problem
	extended.WriteID, extended.Outcome = writeID, string(outcome)
	return listener.NewProblemResponse(&extended)
}
