// Package processtest has the helpers that the tests on real processes share. Each suite starts its nodes itself.
package processtest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	// WaitTimeout bounds every wait for something that has no promised time limit.
	WaitTimeout = time.Minute
	// PollInterval is the time between two checks of a condition.
	PollInterval = 20 * time.Millisecond
	// RaceDetectorVariable makes a child process exit at its first data race.
	RaceDetectorVariable = "GORACE=halt_on_error=1 atexit_sleep_ms=0"
)

// NewCommand returns a command of executable that ignores the developer's FENCETX_ variables.
func NewCommand(ctx context.Context, executable string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "FENCETX_") })
	command.Env = append(command.Env, RaceDetectorVariable)
	return command
}

// NewWaitContext returns a context that ends after WaitTimeout, or with the test.
func NewWaitContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls check until it returns nil, and fails with its last error after WaitTimeout.
func WaitUntil(t *testing.T, check func() error) {
	t.Helper()
	WaitWithTimeout(t, WaitTimeout, check)
}

// WaitWithTimeout is WaitUntil with another timeout.
func WaitWithTimeout(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
		time.Sleep(PollInterval)
	}
}

// RequireNoError ends the test unless err is nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// CheckContains reports each of expectedParts that text lacks.
func CheckContains(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%.10000s", expected, text)
		}
	}
}

// ReadFile returns the content of the file at path, or ends the test.
func ReadFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	RequireNoError(t, err)
	return string(content)
}
