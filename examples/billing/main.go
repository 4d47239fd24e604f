// Command billing writes an invoice line to PostgreSQL for each payment and refund in the change feed, exactly once.
//
// Invariant: one database transaction has the lines of a page and the compare-and-set of its cursor. So the command
// may be killed at any time, and several copies may run at once.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

const maxPartitionCount = 256

func main() {
	urls := flag.String("url", "http://127.0.0.1:7400", "client URLs of nodes, separated by commas")
	databaseURL := flag.String("database", "", "PostgreSQL connection string (default: the PG* environment variables)")
	partitionCount := flag.Uint("partitions", 4, "number of parallel consumers; it cannot change after the first run")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBilling(ctx, strings.Split(*urls, ","), *databaseURL, *partitionCount)
	isInterrupted := ctx.Err() != nil
	stop()
	if !isInterrupted {
		fmt.Fprintln(os.Stderr, "billing:", err)
		os.Exit(1)
	}
}

// runBilling returns when ctx ends, or with an error that no retry resolves.
func runBilling(ctx context.Context, urls []string, databaseURL string, partitionCount uint) error {
	if partitionCount < 1 || partitionCount > maxPartitionCount {
		return fmt.Errorf("-partitions %d is outside 1 to %d", partitionCount, maxPartitionCount)
	}
	database, err := pgxpool.New(ctx, databaseURL)
	if err != nil {
		return err
	}
	defer database.Close()
	if err := createSchema(ctx, database, uint32(partitionCount)); err != nil {
		return err
	}
	cluster, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: urls})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }() // The client has no open transaction.
	consumers, ctx := errgroup.WithContext(ctx)
	for partition := range uint32(partitionCount) {
		c := consumer{client: freight.NewClient(cluster), database: database, partition: partition, partitionCount: uint32(partitionCount)}
		consumers.Go(func() error { return c.consumeFeed(ctx) })
	}
	return consumers.Wait()
}
