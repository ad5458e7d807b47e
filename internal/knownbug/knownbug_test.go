package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("stale read")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("with violation %v, hasFailed is %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
