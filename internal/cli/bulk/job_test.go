package bulk

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestJobRecordOnlyGrows(t *testing.T) {
	latest := time.Date(2200, 1, 1, 0, 0, 0, 0, time.Local)
	started := Job{Command: math.MaxUint64, Source: Source{math.MaxUint32, math.MaxUint32}, StartedAt: latest}
	read := started
	read.InputDigest, read.Instant = math.MaxUint64, latest
	stored := read
	stored.IsStored = true
	previous := ""
	for _, job := range []Job{{}, started, read, stored} {
		record := job.String()
		if ParseJob(record) != job || !strings.HasPrefix(record, previous) || !job.IsStored && len(record) > publicapi.MaxRestoreIDSize {
			t.Errorf("%+v has the record %q after %q, which is parsed as %+v", job, record, previous, ParseJob(record))
		}
		previous = record
	}
	for _, record := range []string{partsBegun, "0123456789abcdef-1-true", "1.2.", "1.2.3.4.", "1.2.3.4.5.6.7.", "1.?.3."} {
		if job := ParseJob(record); job != (Job{}) {
			t.Errorf("%q is parsed as %+v", record, job)
		}
	}
}

func TestLateRepetitionOfACompleteJobFails(t *testing.T) {
	job := NewJob(Source{}, "command")
	for delay, expected := range map[time.Duration]bool{time.Hour: true, 24 * time.Hour: false} {
		err := job.NewRepetitionError(job.StartedAt.Add(delay), "")
		if _, isSuccess := errors.AsType[CompleteJobError](err); isSuccess != expected {
			t.Errorf("after %v, got %v", delay, err)
		}
	}
}
