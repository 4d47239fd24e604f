package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

const (
	// commandVariable makes the test binary run as the command.
	commandVariable = "BILLING_TEST_COMMAND"
	testTimeout     = 5 * time.Minute
	initialBalance  = 1 << 40
	workerCount     = 4
)

var account = freight.Record{Site: "site-01", ID: "C1"}

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// superviseCommand restarts the command whenever it ends, until ctx does. Each value from kills sends it SIGKILL.
func superviseCommand(ctx context.Context, kills <-chan struct{}, arguments ...string) {
	for ctx.Err() == nil {
		processContext, kill := context.WithCancel(ctx)
		go func() {
			select {
			case <-kills:
				kill()
			case <-processContext.Done():
			}
		}()
		command := exec.CommandContext(processContext, os.Args[0], arguments...)
		command.Env, command.Stderr = append(os.Environ(), commandVariable+"=1"), os.Stderr
		_ = command.Run() // It was killed, or started while the database was down.
		kill()
		time.Sleep(retryDelay)
	}
}

// runBookings books, amends and cancels until isStopping, and adds the lines that billing must write to lineCount.
func runBookings(ctx context.Context, client *freight.Client, worker int, isStopping *atomic.Bool, lineCount *atomic.Int64) error {
	for index := 0; !isStopping.Load(); index++ {
		booking := freight.Booking{ID: fmt.Sprintf("bk\x00%d-%d", worker, index),
			Payment: freight.Payment{Site: account.Site, Account: account.ID, Amount: int64(index + 1)}}
		amended := booking
		amended.Payment.Amount += 1000
		steps := []struct {
			lineCount   int64
			sendRequest func() (freight.Result, error)
		}{
			{1, func() (freight.Result, error) { return client.Book(ctx, booking) }},
			{2, func() (freight.Result, error) { return client.Amend(ctx, booking.ID, amended) }},
			{1, func() (freight.Result, error) { return client.Cancel(ctx, booking.ID) }},
		}
		for _, step := range steps[:1+index%len(steps)] {
			_, err := step.sendRequest()
			for fencetx.GetRetryClass(err) != fencetx.RetryNever && ctx.Err() == nil {
				_, err = step.sendRequest()
			}
			if err != nil {
				return err
			}
			lineCount.Add(step.lineCount)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func TestEachPaymentIsBilledOnceUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("the test runs a database and restarts nodes")
	}
	postgres := startServer(t)
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{LogLevel: slog.LevelError, FixedPlacement: true})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var supervisors, workers errgroup.Group
	defer func() {
		cancel()
		_, _ = supervisors.Wait(), workers.Wait()
	}()
	client := freight.NewClient(cluster.Dial(0, 1, 2))
	_, err := client.AdjustInventory(ctx, "credit", []freight.Item{{Kind: freight.KindAccount, Site: account.Site, ID: account.ID, Quantity: initialBalance}})
	requireNoError(t, err)
	database, err := pgxpool.New(ctx, postgres.getURL())
	requireNoError(t, err)
	defer database.Close()

	// Two copies compete for every page.
	kills := make(chan struct{})
	for range 2 {
		supervisors.Go(func() error {
			urls := strings.Join([]string{cluster.GetURL(0), cluster.GetURL(1), cluster.GetURL(2)}, ",")
			superviseCommand(ctx, kills, "-url", urls, "-database", postgres.getURL(), "-partitions", "2")
			return nil
		})
	}
	var isStopping atomic.Bool
	var expectedCount atomic.Int64
	for worker := range workerCount {
		workers.Go(func() error { return runBookings(ctx, client, worker, &isStopping, &expectedCount) })
	}
	var lineCount, total int64
	waitForLines := func(minCount int64) {
		t.Helper()
		for {
			err := database.QueryRow(ctx, "SELECT count(*), coalesce(sum(amount), 0) FROM invoice_line").Scan(&lineCount, &total)
			if err == nil && lineCount >= minCount {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("the database has %d lines, expected %d; errors: %v, %v", lineCount, minCount, err, workers.Wait())
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	killCommand := func() { kills <- struct{}{} }
	crashDatabase := func() {
		postgres.crashProcess()
		postgres.startProcess()
	}
	restartNode := func(index int) func() {
		return func() {
			cluster.RestartNode(index)
			cluster.WaitReady()
		}
	}
	for _, injectFault := range []func(){
		killCommand, crashDatabase, func() { cluster.StopNode(0) }, killCommand, restartNode(0), func() { cluster.IsolateNode(1) },
		crashDatabase, cluster.HealLinks, killCommand, func() { cluster.WipeNode(2) }, restartNode(2), killCommand,
	} {
		waitForLines(expectedCount.Load() + 30)
		injectFault()
	}
	isStopping.Store(true)
	requireNoError(t, workers.Wait())
	waitForLines(expectedCount.Load())

	quote, err := client.Quote(ctx, freight.Query{Accounts: []freight.Record{account}})
	requireNoError(t, err)
	if paid := initialBalance - quote.Accounts[0]; lineCount != expectedCount.Load() || total != paid {
		t.Errorf("the database has %d lines with the total %d, expected %d with %d", lineCount, total, expectedCount.Load(), paid)
	}
	if createSchema(ctx, database, 3) == nil {
		t.Error("another partition count was accepted")
	}
}

func TestReplacedClusterEndsConsumer(t *testing.T) {
	postgres := startServer(t)
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{LogLevel: slog.LevelError})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	database, err := pgxpool.New(ctx, postgres.getURL())
	requireNoError(t, err)
	defer database.Close()
	requireNoError(t, createSchema(ctx, database, 1))
	c := consumer{client: freight.NewClient(cluster.Dial(0)), database: database, partitionCount: 1}
	for _, changeNode := range []func(int){cluster.WipeNode, cluster.RestartNode} {
		for index := range 3 {
			changeNode(index)
		}
	}
	if err := c.consumeFeed(ctx); !errors.Is(err, fencetx.ErrUnauthenticated) {
		t.Errorf("consumeFeed returned %v, expected ErrUnauthenticated", err)
	}
}
