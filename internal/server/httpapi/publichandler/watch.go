package publichandler

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// watchHeaders keep nginx from buffering the events.
var watchHeaders = []listener.Header{{Name: "X-Accel-Buffering", Value: "no"}}

// serveWatch handles GET /v1/watch.
func (handler *Handler) serveWatch(request *listener.Request, query []byte) listener.Response {
	switch {
	case request.IsRefused:
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	case request.Connection.IsDraining():
		return listener.NewProblemResponse(publicapi.ErrNotReady)
	}
	watch, problem := parseWatchQuery(query, request.CountKeys())
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	origin, stream := request.Origin, newWatchStream(handler, request.Connection, len(watch.Keys))
	watch.Follower, watch.ConnectionSize = stream, request.Connection.GetEventStreamSize()
	// A timeout would leave a follower without an owner.
	_, err := api.Call(handler.node.Lifetime, handler.node.Backend, func(operations api.Operations, done func(struct{}, error)) {
		var err error
		watch.Client, stream.startedAt = origin.GetAPIOrigin().Client, time.Now()
		stream.stop, err = operations.Watch(watch)
		done(struct{}{}, err)
	})
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	return listener.Response{Status: http.StatusOK, ContentType: publicapi.WatchContentType, ExtraHeaders: watchHeaders, Events: stream}
}

// parseWatchQuery keeps the first of a repeated key.
func parseWatchQuery(query []byte, keyCount int) (watch api.WatchRequest, _ *publicapi.Problem) {
	query, resume, _ := bytes.Cut(query, []byte("&"+publicapi.WatchResumeParameter+"="))
	if len(resume) > publicapi.MaxWatchResumeSize || bytes.IndexByte(resume, '&') >= 0 {
		return watch, publicapi.ErrMalformedRequest.WithDetail(`"%s" must be the last parameter, and have at most %d bytes`, publicapi.WatchResumeParameter, publicapi.MaxWatchResumeSize)
	}
	// An invalid value is ignored like an old one. What precedes the error has checksums of its own.
	watch.Resume, _ = base64.RawURLEncoding.AppendDecode(nil, resume)
	reads, problem := parseBatchQuery(query, keyCount)
	for index := range reads {
		watched, known := api.WatchedKey{Key: reads[index].key}, reads[index].condition.IfNoneMatch
		if known.IsPresent {
			watched.KnownVersion, watched.HasKnownVersion = known.Versions[0], true
		}
		if !slices.ContainsFunc(watch.Keys, func(other api.WatchedKey) bool { return other.Key == watched.Key }) {
			watch.Keys = append(watch.Keys, watched)
		}
	}
	return watch, problem
}
