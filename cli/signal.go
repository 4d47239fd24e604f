package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// errTerminated is the cause of a command's context after SIGTERM, as opposed to SIGINT.
var errTerminated = fmt.Errorf("received SIGTERM: %w", context.Canceled)

// newSignalContext ignores a repeated SIGTERM, because supervisors send one to the process and another to its group.
func newSignalContext() (context.Context, func()) {
	if virtualtime.IsActive() {
		// The runtime delivers signals from outside the bubble.
		return context.WithCancel(context.Background())
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	interrupts, terminations := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(interrupts, syscall.SIGINT)
	signal.Notify(terminations, syscall.SIGTERM)
	go func() {
		defer signal.Stop(interrupts)
		select {
		case <-interrupts:
			cancel(nil)
		case <-terminations:
			cancel(errTerminated)
		case <-ctx.Done():
		}
	}()
	return ctx, func() {
		cancel(nil)
		signal.Stop(terminations)
	}
}

// discardSignals keeps signals from ending the process until restore is called. Unlike signal.Ignore, it does not
// affect child processes.
func discardSignals(signals ...os.Signal) (restore func()) {
	discarded := make(chan os.Signal, 1)
	signal.Notify(discarded, signals...)
	return func() { signal.Stop(discarded) }
}
