package fakebackend

import "github.com/jorvik-press/shiftkv/internal/protocol/api"

// Watch implements api.Operations. Without OnWatch, the watch ends at once.
func (backend *Backend) Watch(request api.WatchRequest) (stop func(), err error) {
	if backend.OnWatch != nil {
		return backend.OnWatch(request)
	}
	request.Follower.HandleEnd(api.ErrMaxWatchAge, 0)
	return func() {}, nil
}
