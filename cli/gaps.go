package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func newExportGapsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-gaps FILE",
		Short: "Save the gaps of a forced recovery and their aborted writes, as JSON Lines",
		Long: "Write the gaps of all shards to the new file FILE, with the writes of the intents that were aborted within\n" +
			"them. A gap is an interval of commit timestamps whose transactions may be partly installed.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client := remote.newAdminClient()
		counts, err := writeExport(ctx, client, arguments[0], func(ctx context.Context, visit func(*adminv1.ExportedItem) error) ([]uint64, error) {
			return client.ExportGaps(ctx, nil, visit)
		})
		if err != nil {
			return err
		}
		return PrintResult(command, counts, fmt.Sprintf("Wrote %d gaps and %d aborted writes to %s.",
			counts["gaps"], counts["intents"], arguments[0]))
	}
	return command
}

func discardGaps(ctx context.Context, command *cobra.Command, client *admin.Client, request *adminv1.DiscardGapsRequest) error {
	response, err := client.DiscardGaps(ctx, request)
	switch {
	case err != nil:
		return err
	case len(response.Gaps) == 0:
		return PrintResult(command, response, "The cluster has no gaps.")
	case request.AcceptLoss:
		return PrintResult(command, response, fmt.Sprintf("Discarded %d gaps.", len(response.Gaps)))
	}
	err = PrintResult(command, response, fmt.Sprintf("To discard: %d gaps.", len(response.Gaps)))
	return errors.Join(err, errors.New("nothing was deleted; run export-gaps, and repeat with --accept-loss"))
}
