package freightcli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive --older-than DURATION [--before-window NUMBER] [--departed SITE:VOYAGE]... DIRECTORY",
		Short: "Write finished bookings to verified files, and free their space and past windows",
		Long: `Write finished bookings to files in DIRECTORY, verify the files, and then free the bookings' space and the past
windows, while bookings go on. Repeat the command after an interruption.

A booking is finished if it is cancelled or expired, if all its windows are below --before-window, or if it has
no windows and all its voyages are --departed. It must also be --older-than the given age, which only an ID that is
a UUIDv7 shows. A booking with any other ID stays and is counted, unless the age is 0. It then keeps a tombstone.

Nothing reopens a freed window or an expired ID, so try --dry-run first.`,
		Args: cobra.ExactArgs(1),
	}
	var horizon freight.Horizon
	flags := cli.AddRetentionFlags(command)
	command.Flags().Int64Var(&horizon.BeforeWindow, "before-window", 0, "the windows below this number are past")
	departed := command.Flags().StringArray("departed", nil, "a voyage that has departed, as SITE:VOYAGE; repeatable")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for _, value := range *departed {
			site, id, err := parseRecord("departed", value)
			if err != nil {
				return err
			}
			horizon.DepartedVoyages = append(horizon.DepartedVoyages, freight.Record{Site: site, ID: id})
		}
		return flags.RunRequest(command, func(ctx context.Context, client *fencetx.Client, request fencetx.RetentionRequest) (any, string, error) {
			request.Directory = arguments[0]
			summary, err := freight.NewClient(client).Archive(ctx, request, horizon)
			return summary, fmt.Sprintf("bookings: %s\nwindows: %s", summary.Bookings, summary.Windows), err
		})
	}
	return command
}
