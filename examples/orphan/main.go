// Orphan shows that an orphan cannot read half-released state.
//
// A booking holds a berth at two sites, and every commit changes both records together. A quote reads
// the first berth as held, and then its coordinator crashes, which makes the quote an orphan. A
// cancellation frees both berths. If the orphan could now read the second berth, it would see one
// berth held and the other free, a state that never existed. fencetx refuses that read.
//
// Run it with: go run ./examples/orphan
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

var (
	firstBerth  = fencetx.Key{Site: "site-02", Name: "berth/B1"}
	secondBerth = fencetx.Key{Site: "site-03", Name: "berth/B7"}

	quoteBerths = fencetx.NewProcedure[struct{}, struct{}]("quote_berths")
	readBerths  = fencetx.NewProcedure[struct{}, struct{}]("read_berths")
)

// reading is the result of one read of the quote.
type reading struct {
	state string
	err   error
}

// newRegistry returns the quote's procedures. They report each read on readings, and pause between
// the two reads until resume is closed.
func newRegistry(readings chan<- reading, resume <-chan struct{}) *fencetx.Registry {
	registry := fencetx.NewRegistry()
	quoteBerths.Register(registry, func(ctx context.Context, tx *fencetx.Tx, none struct{}) (struct{}, error) {
		return readBerths.Call(ctx, tx, firstBerth, none)
	})
	readBerths.Register(registry, func(ctx context.Context, tx *fencetx.Tx, none struct{}) (struct{}, error) {
		// This procedure ignores the cancellation of its context. Safety does not depend on it.
		ctx = context.WithoutCancel(ctx)
		state, firstErr := tx.Get(ctx, firstBerth)
		readings <- reading{string(state), firstErr}
		<-resume
		state, secondErr := tx.Get(ctx, secondBerth)
		readings <- reading{string(state), secondErr}
		return none, errors.Join(firstErr, secondErr)
	})
	return registry
}

func setBerths(ctx context.Context, client *fencetx.Client, state string) error {
	return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Put(ctx, firstBerth, []byte(state)); err != nil {
			return err
		}
		return tx.Put(ctx, secondBerth, []byte(state))
	})
}

// runExample passes each step to report. It fails if the orphan receives the second berth's state.
func runExample(ctx context.Context, host fencetxtest.TB, report func(step string)) error {
	readings, resume := make(chan reading, 2), make(chan struct{})
	resumeQuote := sync.OnceFunc(func() { close(resume) })
	defer resumeQuote()
	// The log level keeps the nodes' logs from hiding the example's output.
	options := fencetxtest.Options{FixedPlacement: true, LogLevel: slog.LevelError}
	cluster := fencetxtest.Start(host, fencetx.Application{Registry: newRegistry(readings, resume)}, options)
	coordinator, survivor := cluster.GetClient(0), cluster.GetClient(2)

	if err := setBerths(ctx, survivor, "held by bk-1"); err != nil {
		return err
	}
	report("1. Booking bk-1 holds a berth at site-02 and a berth at site-03.")

	quoteErrors := make(chan error, 1)
	go func() {
		_, err := quoteBerths.Run(ctx, coordinator, struct{}{}, fencetx.WithMaxAttempts(1))
		quoteErrors <- err
	}()
	select {
	case first := <-readings:
		if first.err != nil {
			return first.err
		}
		report(fmt.Sprintf("2. A quote, coordinated by site-01, reads the berth at site-02: %q.", first.state))
	case err := <-quoteErrors:
		return fmt.Errorf("the quote ended before its first read: %w", err)
	}

	cluster.StopNode(0)
	report("3. site-01 crashes. The quote's call at site-02 keeps running as an orphan.")

	if err := setBerths(ctx, survivor, "free"); err != nil {
		return err
	}
	report("4. The orphan's lock is released, and the cancellation of bk-1 frees both berths.")

	resumeQuote()
	second := <-readings
	refusal, isRefused := errors.AsType[*fencetx.Error](second.err)
	if !isRefused {
		return fmt.Errorf("the orphan read %q at site-03, with error %v", second.state, second.err)
	}
	report(fmt.Sprintf("5. The orphan reads the berth at site-03 and is refused (%s): %v", refusal.Code, refusal))
	report("It never sees one berth held and the other free.")
	return nil
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	host := &programHost{}
	defer host.runCleanups()
	if err := runExample(ctx, host, func(step string) { fmt.Println(step) }); err != nil {
		host.Fatalf("%v", err)
	}
}
