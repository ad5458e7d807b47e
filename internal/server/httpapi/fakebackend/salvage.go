package fakebackend

import "github.com/jorvik-press/shiftkv/internal/protocol/api"

// SalvagePage implements api.Operations. The fake has no pages, so none is lost.
func (backend *Backend) SalvagePage(_ api.SalvageRequest, done func(api.SalvageResult, error)) {
	done(api.SalvageResult{IsComplete: true}, nil)
}

// ScanSurvivors implements api.Operations. The fake has no survivors.
func (backend *Backend) ScanSurvivors(_ api.SurvivorScanRequest, done func(api.SurvivorScanResult, error)) {
	done(api.SurvivorScanResult{}, nil)
}
