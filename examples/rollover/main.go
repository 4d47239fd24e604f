// Rollover moves all bookings of a cancelled voyage to another one, in transactions that call the freight
// procedures as their children. It imports only public packages, so a copy of this directory builds in any module.
//
//	go run ./examples/rollover dev --sites 3
//	go run ./examples/rollover book --slot site-02:V1:2
//	go run ./examples/rollover roll-over site-02 V1 site-03 V2
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightcli"
)

func main() {
	root := cli.NewCommand("rollover", newApplication(), cli.Options{Short: "Move the bookings of a voyage to another", Seed: freightcli.SeedInventory})
	root.AddCommand(append(freightcli.NewCommands(), newRollOverCommand())...)
	os.Exit(cli.Execute(root))
}

func newRollOverCommand() *cobra.Command {
	command := &cobra.Command{Use: "roll-over SITE VOYAGE TARGET_SITE TARGET_VOYAGE", Short: "Move a voyage's bookings", Args: cobra.ExactArgs(4)}
	remote := cli.AddRemoteFlags(command, 10*time.Minute)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, client.Close()) }()
		input := Rollover{Source: freight.Record{Site: arguments[0], ID: arguments[1]}, Target: freight.Record{Site: arguments[2], ID: arguments[3]}}
		input.BookingIDs, err = listBookingIDs(ctx, freight.NewClient(client), input.Source)
		if err != nil {
			return err
		}
		start := time.Now()
		report, err := rollOverInBatches(ctx, client, input)
		if err != nil {
			return err
		}
		return cli.PrintResult(command, report, fmt.Sprintf("moved %d bookings in %s; %d did not fit",
			len(report.MovedIDs), time.Since(start).Round(time.Millisecond), len(report.RejectedIDs)))
	}
	return command
}

// rollOverInBatches runs one transaction for each batch. After an error, another call moves the remaining bookings.
func rollOverInBatches(ctx context.Context, client *fencetx.Client, input Rollover) (total Report, _ error) {
	batches, err := planBatches(ctx, freight.NewClient(client), input.BookingIDs)
	if err != nil {
		return total, err
	}
	for _, planned := range batches {
		input.BookingIDs = planned.bookingIDs
		report, err := rollOver.Run(ctx, client, input, fencetx.WithIdempotencyKey("rollover/"+rand.Text()))
		if err != nil {
			return total, err
		}
		total.MovedIDs, total.RejectedIDs = append(total.MovedIDs, report.MovedIDs...), append(total.RejectedIDs, report.RejectedIDs...)
	}
	return total, nil
}

func listBookingIDs(ctx context.Context, client *freight.Client, voyage freight.Record) (bookingIDs []string, _ error) {
	query := freight.BookingQuery{Voyage: voyage, Limit: freight.MaxListedBookings}
	for hasMore := true; hasMore; hasMore = query.Cursor != "" {
		page, err := client.ListBookings(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, stored := range page.Bookings {
			if stored.Status.IsActive() {
				bookingIDs = append(bookingIDs, stored.Booking.ID)
			}
		}
		query.Cursor = page.Cursor
	}
	return bookingIDs, nil
}
