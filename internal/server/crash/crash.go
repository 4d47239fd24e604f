// Package crash ends the calling process without any cleanup and starts its command again, to emulate a kill and a restart.
//
// Invariant: only a process that has called Allow crashes, so a node never ends a program that embeds it.
package crash

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

const (
	// startDelay lets the caller answer its request.
	startDelay  = 50 * time.Millisecond
	maxDowntime = time.Hour
)

var isAllowed atomic.Bool

// Allow declares that the process only runs one node.
func Allow() { isAllowed.Store(true) }

// IsAllowed reports whether the process has called Allow.
func IsAllowed() bool { return isAllowed.Load() }

// Schedule replaces the process with a shell, which runs the same command after downtime. The process ID stays.
// The kernel closes every file and socket, as it does after SIGKILL.
func Schedule(downtime time.Duration) error {
	if downtime < 0 || downtime > maxDowntime {
		return fmt.Errorf("downtime %s is outside the range 0s to %s", downtime, maxDowntime)
	}
	if !isAllowed.Load() {
		return errors.New("a crash needs a process of the node command")
	}
	shellPath, shellErr := exec.LookPath("sh")
	executablePath, executableErr := os.Executable()
	if err := errors.Join(shellErr, executableErr); err != nil {
		return err
	}
	script := fmt.Sprintf(`sleep %.3f; exec "$0" "$@"`, downtime.Seconds())
	arguments := slices.Concat([]string{shellPath, "-c", script, executablePath}, os.Args[1:])
	time.AfterFunc(startDelay, func() {
		err := syscall.Exec(shellPath, arguments, os.Environ())
		invariant.Fail("the injected crash cannot execute %s: %v", shellPath, err)
	})
	return nil
}
