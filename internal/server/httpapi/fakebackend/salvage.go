package fakebackend

import "github.com/jorvik-press/shiftkv/internal/protocol/api"

// SalvagePage implements api.Operations. The fake has no pages, so none is lost.
func (backend *Backend) SalvagePage(_ api.SalvageRequest, done func(api.SalvageResult, error)) {
	done(api.SalvageResult{IsComplete: true}, nil)
}
