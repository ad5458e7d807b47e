package admin

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// openRunBackend keeps the open runs of one shard, and refuses every abort while refusesAborts is set.
type openRunBackend struct {
	api.Operations
	openJobs      map[wire.WriteID]string
	refusesAborts bool
}

func (backend *openRunBackend) Submit(task func(api.Operations)) { task(backend) }

func (*openRunBackend) MeasureClusterTime(done func(wire.Timestamp, error)) { done(1, nil) }

func (backend *openRunBackend) ListOpenImports(_ []wire.ShardID, done func([]api.OpenImport, error)) {
	var runs []api.OpenImport
	for id, job := range backend.openJobs {
		runs = append(runs, api.OpenImport{ID: id, Job: job})
	}
	done(runs, nil)
}

func (backend *openRunBackend) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	var err error
	switch command := request.Command; {
	case command.Action == wire.ImportStart:
		backend.openJobs[command.ID] = command.Job
	case backend.refusesAborts:
		err = api.ErrUnavailable
	default:
		delete(backend.openJobs, command.ID)
	}
	done(api.ImportRunResult{}, err)
}

func TestRepeatedTokenImportLeavesNoOpenRun(t *testing.T) {
	backend := &openRunBackend{openJobs: map[wire.WriteID]string{}, refusesAborts: true}
	service, jobs := &Service{Backend: backend, Genesis: wire.Genesis{ShardCount: 1}}, []publicapi.JobRecord{{Job: []byte("job")}}
	if err := service.recordPredecessorJobs(t.Context(), jobs); err == nil {
		t.Fatal("the interrupted attempt has succeeded")
	}
	backend.refusesAborts = false
	if err := service.recordPredecessorJobs(t.Context(), jobs); err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(backend.openJobs) > 0 {
		violation = fmt.Errorf("%d runs are open after the repetition", len(backend.openJobs))
	}
	knownbug.ExpectFailure(t, "bug-token-import-leaves-open-runs", violation)
}
