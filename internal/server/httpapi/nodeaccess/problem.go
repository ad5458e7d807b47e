package nodeaccess

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// GetProblem translates an error of api.Operations. It drops the error's text, which could name a node.
func GetProblem(err error) *publicapi.Problem {
	switch {
	case errors.Is(err, api.ErrOverloaded):
		return publicapi.ErrOverloaded
	case errors.Is(err, api.ErrShardFull):
		return publicapi.ErrShardFull
	case errors.Is(err, api.ErrDiskFull):
		return publicapi.ErrDiskFull
	case errors.Is(err, api.ErrUnauthenticated):
		return publicapi.ErrUnauthenticated
	case errors.Is(err, api.ErrForbidden):
		return publicapi.ErrForbidden
	case errors.Is(err, api.ErrPreconditionFailed):
		return publicapi.ErrPreconditionFailed
	case errors.Is(err, api.ErrWriteCancelled):
		return publicapi.ErrWriteCancelled
	case errors.Is(err, api.ErrWriteIDReused):
		return publicapi.ErrWriteIDReused
	case errors.Is(err, api.ErrWriteIDExpired):
		if refusal, isBeforeHorizon := errors.AsType[*api.HorizonError](err); isBeforeHorizon {
			return publicapi.ErrWriteIDExpired.WithDetail("%v", refusal)
		}
		return publicapi.ErrWriteIDExpired
	case errors.Is(err, api.ErrWriteIDInFuture):
		return publicapi.ErrInvalidWriteID.WithDetail("%v", api.ErrWriteIDInFuture)
	case errors.Is(err, api.ErrRestoring):
		return publicapi.ErrUnavailable.WithDetail("a restore of the shard is not complete")
	case errors.Is(err, api.ErrFrozen):
		return publicapi.ErrUnavailable.WithDetail("the cluster is frozen for a move between clusters, and accepts no writes")
	case errors.Is(err, api.ErrImportRefused):
		return publicapi.ErrImportEnded.WithDetail("%v", err)
	case errors.Is(err, api.ErrImportLimit):
		return publicapi.ErrTooManyImports.WithDetail(`"shiftkv import status" lists them, and "shiftkv import abort" ends one`)
	case errors.Is(err, api.ErrCursorExpired):
		return publicapi.ErrCursorExpired.WithDetail("%v", err)
	case errors.Is(err, api.ErrRestoreEnded):
		return publicapi.ErrPreconditionFailed.WithDetail("%v", api.ErrRestoreEnded)
	default:
		return getUnavailableProblem(err)
	}
}

func getUnavailableProblem(err error) *publicapi.Problem {
	if mismatch, isMismatch := errors.AsType[*wire.FormatError](err); isMismatch {
		return publicapi.ErrFormatMismatch.WithDetail("%v", mismatch)
	}
	if mismatch, isMismatch := errors.AsType[*api.PeerFormatError](err); isMismatch {
		return publicapi.ErrUnavailable.WithDetail("%v", mismatch)
	}
	if errors.Is(err, api.ErrNoClusterTime) {
		return publicapi.ErrUnavailable.WithDetail("no majority of the nodes reported the same time: check their clocks and connections")
	}
	return publicapi.ErrUnavailable
}

// ToProblem is GetProblem for an error that may already be a problem.
func ToProblem(err error) *publicapi.Problem {
	if problem, isProblem := errors.AsType[*publicapi.Problem](err); isProblem {
		return problem
	}
	return GetProblem(err)
}

// NewResultResponse returns result as JSON, or the problem for err.
func NewResultResponse(result any, err error) listener.Response {
	if err != nil {
		return listener.NewProblemResponse(ToProblem(err))
	}
	return listener.NewJSONResponse(result)
}
