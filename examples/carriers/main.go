// Carriers asks three carriers for slots in parallel, and books with the first that has them.
//
// It imports only public packages, so a copy of this directory builds in any module.
//
//	go run ./examples/carriers dev --sites 3
//	go run ./examples/carriers book --slots 2
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
)

const commandTimeout = 15 * time.Second

func main() {
	root := cli.NewCommand("carriers", newApplication(), cli.Options{
		Short: "Book slots with the first of three carriers that answers",
		Seed: func(ctx context.Context, _ *cobra.Command, cluster cli.DevCluster) error {
			_, err := createSlots.Run(ctx, cluster.Client, struct{}{}, fencetx.WithIdempotencyKey("carriers/create"))
			return err
		},
	})
	root.AddCommand(newBookCommand())
	os.Exit(cli.Execute(root))
}

func newBookCommand() *cobra.Command {
	command := &cobra.Command{Use: "book", Short: "Book slots with exactly one carrier", Args: cobra.NoArgs}
	slotCount, remote := command.Flags().Int64("slots", 1, "number of slots"), cli.AddRemoteFlags(command, commandTimeout)
	command.RunE = func(*cobra.Command, []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		start := time.Now()
		site, err := bookSlots.Run(ctx, client, *slotCount)
		if err == nil {
			err = cli.PrintResult(command, site, fmt.Sprintf("booked at %s in %d ms", site, time.Since(start).Milliseconds()))
		}
		return errors.Join(err, client.Close())
	}
	return command
}
