package publicapi

import (
	"fmt"
	"net/http"
)

// ProblemContentType is the media type of every error response (RFC 9457).
const ProblemContentType = "application/problem+json"

// Problem is the body of an error response. It never reveals placement or a secret.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail,omitempty"`
	// Shard is that of the key of a read that is unavailable. It lets a client limit its retries for each shard.
	Shard int `json:"shard,omitempty"`
	// WriteID and Outcome are set in the response to a write.
	WriteID string `json:"write_id,omitempty"`
	Outcome string `json:"outcome,omitempty"`
	// MayPredecessorSave limits the Outcome of a conflict to this cluster: a predecessor that has received WriteID may have saved it.
	MayPredecessorSave bool `json:"may_predecessor_save,omitempty"`
}

// Error quotes the text that came from the network, so that it is safe in a terminal or a log.
func (problem *Problem) Error() string {
	if problem.Detail == "" {
		return fmt.Sprintf("HTTP %d: %q", problem.Status, problem.Title)
	}
	return fmt.Sprintf("HTTP %d: %q", problem.Status, problem.Title+": "+problem.Detail)
}

// Is reports whether target is a problem of the same type.
func (problem *Problem) Is(target error) bool {
	other, isProblem := target.(*Problem)
	return isProblem && other.Type == problem.Type
}

// WithDetail returns a copy of problem that explains one occurrence.
func (problem *Problem) WithDetail(format string, arguments ...any) *Problem {
	detailed := *problem
	detailed.Detail = fmt.Sprintf(format, arguments...)
	return &detailed
}

// The catalogue of problems. A type and its status never change. The values must not be modified.
var (
	ErrMalformedRequest   = newProblem("malformed-request", http.StatusBadRequest, "The request is malformed")
	ErrSizeMismatch       = newProblem("size-mismatch", http.StatusBadRequest, "The body does not have the length in "+SizeHeader)
	ErrInvalidKey         = newProblem("invalid-key", http.StatusBadRequest, "The key is invalid")
	ErrInvalidCondition   = newProblem("invalid-precondition", http.StatusBadRequest, "The precondition is invalid")
	ErrInvalidWriteID     = newProblem("invalid-write-id", http.StatusBadRequest, "The write ID is invalid")
	ErrInvalidCursor      = newProblem("invalid-cursor", http.StatusBadRequest, "The cursor is invalid")
	ErrUnauthenticated    = newProblem("unauthenticated", http.StatusUnauthorized, "The token is missing, unknown, revoked or expired")
	ErrForbidden          = newProblem("forbidden", http.StatusForbidden, "The token's roles or key prefix do not allow this request")
	ErrPlaintextToken     = newProblem("plaintext-token", http.StatusForbidden, "A token needs TLS or a loopback connection")
	ErrKeyNotFound        = newProblem("not-found", http.StatusNotFound, "The key does not exist")
	ErrUnknownPath        = newProblem("unknown-path", http.StatusNotFound, "The path is not part of the API")
	ErrMethodNotAllowed   = newProblem("method-not-allowed", http.StatusMethodNotAllowed, "The path does not support this method")
	ErrRequestTimeout     = newProblem("request-timeout", http.StatusRequestTimeout, "The request did not arrive before the timeout")
	ErrWriteCancelled     = newProblem("write-cancelled", http.StatusConflict, "The write ID was resolved as failed")
	ErrWriteIDExpired     = newProblem("write-id-expired", http.StatusGone, "The write ID is older than the results that the shard keeps")
	ErrCursorExpired      = newProblem("cursor-expired", http.StatusGone, "The cursor has expired")
	ErrLengthRequired     = newProblem("length-required", http.StatusLengthRequired, "The body has no declared length")
	ErrPreconditionFailed = newProblem("precondition-failed", http.StatusPreconditionFailed, "The current version does not satisfy the precondition")
	ErrBodyTooLarge       = newProblem("body-too-large", http.StatusRequestEntityTooLarge, "The request body is too large")
	ErrUnsupportedCoding  = newProblem("unsupported-encoding", http.StatusUnsupportedMediaType, "Content-Encoding is not supported")
	ErrWrongCluster       = newProblem("wrong-cluster", http.StatusMisdirectedRequest, "The request is for another cluster")
	ErrWriteIDReused      = newProblem("write-id-reused", http.StatusUnprocessableEntity, "The write ID was used for a different request on this key")
	ErrWriteIDRequired    = newProblem("write-id-required", http.StatusPreconditionRequired, "The request needs a write ID")
	ErrRateLimited        = newProblem("rate-limited", http.StatusTooManyRequests, "The token's rate limit is exceeded")
	ErrTooManyImports     = newProblem("too-many-imports", http.StatusTooManyRequests, "The token has too many open imports")
	ErrHeaderTooLarge     = newProblem("header-too-large", http.StatusRequestHeaderFieldsTooLarge, "The request line and headers are too large")
	ErrInternal           = newProblem("internal", http.StatusInternalServerError, "The node had an internal error")
	ErrOverloaded         = newProblem("overloaded", http.StatusServiceUnavailable, "The node has too many requests in progress")
	ErrHedgeDeclined      = newProblem("hedge-declined", http.StatusServiceUnavailable, "The cluster is too congested for a hedge")
	ErrShardFull          = newProblem("shard-full", http.StatusServiceUnavailable, "The shard's write buffer is full")
	ErrDiskFull           = newProblem("disk-full", http.StatusServiceUnavailable, "Too few nodes have free disk space")
	ErrUnavailable        = newProblem("unavailable", http.StatusServiceUnavailable, "The cluster did not answer before the timeout")
	ErrFormatMismatch     = newProblem("format-mismatch", http.StatusServiceUnavailable, "The node's program does not run the format of its cluster")
	ErrNotReady           = newProblem("not-ready", http.StatusServiceUnavailable, "The node is starting, stopping or disconnected")
	ErrOutcomeUnknown     = newProblem("outcome-unknown", http.StatusGatewayTimeout, "The write may or may not take effect")
)

func newProblem(name string, status int, title string) *Problem {
	return &Problem{Type: "urn:shiftkv:problem:" + name, Title: title, Status: status}
}
