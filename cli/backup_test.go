package cli

import (
	"io"
	"testing"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
)

func TestRetryLostSnapshot(t *testing.T) {
	command := &cobra.Command{}
	command.SetErr(io.Discard)
	for _, test := range []struct {
		failure                                      error
		failureCount, expectedAttempts, expectedCode int
	}{{fencetx.ErrSnapshotLost, 2, 3, 0}, {fencetx.ErrSnapshotLost, 9, maxSnapshotAttempts, ExitUnreachable}, {io.ErrShortWrite, 2, 1, ExitFailure}} {
		attemptCount := 0
		code := GetExitCode(RetryLostSnapshot(command, func() error {
			if attemptCount++; attemptCount > test.failureCount {
				return nil
			}
			return test.failure
		}))
		if attemptCount != test.expectedAttempts || code != test.expectedCode {
			t.Errorf("%+v: %d attempts and exit code %d", test, attemptCount, code)
		}
	}
}
