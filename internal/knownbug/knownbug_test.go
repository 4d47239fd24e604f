package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	*testing.T
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectedFailureFailsOnceTheBugIsGone(t *testing.T) {
	for _, violation := range []error{nil, errors.New("wrong answer")} {
		recorder := &failureRecorder{T: t}
		ExpectFailure(recorder, "example", violation)
		if recorder.hasFailed != (violation == nil) {
			t.Errorf("with violation %v, hasFailed is %t", violation, recorder.hasFailed)
		}
	}
}
