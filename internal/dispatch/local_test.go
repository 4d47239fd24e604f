package dispatch

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestTimeoutIsNotReportedAsCancellation(t *testing.T) {
	const wait = " while waiting for a leader"
	answer := protocol.Response{Err: txerror.New(txerror.Canceled, "%s%s", protocol.ErrRequestCanceled.Message, wait)}
	for name, test := range map[string]struct {
		kind                  protocol.RequestKind
		isAnswered, isTimeout bool
	}{
		"answered write":   {protocol.RequestRun, true, true},
		"unanswered write": {protocol.RequestRun, false, true},
		"read":             {protocol.RequestRunSnapshot, false, true},
		"cancellation":     {protocol.RequestRun, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if !test.isTimeout {
				cancel()
			}
			w := &waiter{responses: make(chan protocol.Response, 1)}
			err := w.awaitResponse(ctx, test.kind, func() {
				if test.isAnswered {
					w.responses <- answer
				}
			}).Err
			if errors.Is(err, context.DeadlineExceeded) != test.isTimeout ||
				strings.Contains(err.Message, "canceled") == test.isTimeout || strings.HasSuffix(err.Message, wait) != test.isAnswered {
				t.Errorf("%s: the error is %v with the reason %q", name, err, err.Reason)
			}
		})
	}
}
