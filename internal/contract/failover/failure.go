package failover

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// IsRejection reports whether every other node would answer with problem too. Any other failure justifies another
// attempt: a node's own error, a network error, and whatever a proxy answers.
func IsRejection(problem *publicapi.Problem, status int) bool {
	return problem != nil && status/100 == 4 && status != http.StatusRequestTimeout &&
		status != http.StatusTooManyRequests && status != http.StatusMisdirectedRequest &&
		!errors.Is(problem, publicapi.ErrUnknownPath) && !errors.Is(problem, publicapi.ErrSizeMismatch)
}

// UnexpectedResponseError is a response that no node sends, such as the error page of a proxy.
type UnexpectedResponseError struct{ Status int }

func (err UnexpectedResponseError) Error() string {
	return fmt.Sprintf("unexpected response with HTTP status %d", err.Status)
}

// transientProxyStatuses are the client errors that proxies also send during a reload, a timeout or a rate limit.
var transientProxyStatuses = []int{
	http.StatusForbidden, http.StatusNotFound, http.StatusRequestTimeout, http.StatusMisdirectedRequest, http.StatusTooManyRequests,
}

// IsMisconfiguration reports whether err suggests a wrong URL, certificate authority or proxy setting, so that only another node can do better.
func IsMisconfiguration(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintextPort := errors.AsType[tls.RecordHeaderError](err)
	response, _ := errors.AsType[UnexpectedResponseError](err)
	isRefusedByProxy := response.Status/100 == 4 && !slices.Contains(transientProxyStatuses, response.Status)
	return isUntrusted || isPlaintextPort || isRefusedByProxy || errors.Is(err, publicapi.ErrUnknownPath)
}

// SelectError returns the first of errs among those that say most about the cause, or nil if all are nil.
func SelectError(errs ...error) error {
	return slices.MaxFunc(errs, func(first, second error) int { return rankError(first) - rankError(second) })
}

func rankError(err error) int {
	problem, isProblem := errors.AsType[*publicapi.Problem](err)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return 1
	case IsMisconfiguration(err):
		return 3
	case !isProblem:
		return 2
	case !IsRejection(problem, problem.Status):
		return 4
	default:
		return 5
	}
}
