package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

func newDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "discard",
		Short: "Delete the data that a forced recovery has left on a node",
		Long: "Delete the set-aside replicas of the node at --url. If a forced recovery has continued without that node, also\n" +
			"empty its data directory, after which it rejoins. The data may be an only copy, so the command refuses\n" +
			"what no complete export-replicas has saved. With --gaps, delete the gaps of all shards instead, which export-gaps saves.",
		Args: cobra.NoArgs,
	}
	remote := AddRemoteFlags(command, adminTimeout)
	acceptsLoss := command.Flags().Bool("accept-loss", false, "delete the data; without this flag the command only lists it")
	waivesExport := command.Flags().Bool("without-export", false, "with --accept-loss, also delete data that no complete export has")
	selectsGaps := command.Flags().Bool("gaps", false, "select the gaps of the whole cluster instead of the node's replicas")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		if *selectsGaps {
			return discardGaps(ctx, command, remote.newAdminClient(), &adminv1.DiscardGapsRequest{AcceptLoss: *acceptsLoss, WithoutExport: *waivesExport})
		}
		response, err := remote.newAdminClient().Discard(ctx, &adminv1.DiscardRequest{AcceptLoss: *acceptsLoss, WithoutExport: *waivesExport})
		if err != nil {
			return err
		}
		items := strings.Join(describeDiscardedData(response), "; ")
		switch {
		case items == "":
			return PrintResult(command, response, fmt.Sprintf("Node %s has nothing to discard.", response.Node))
		case *acceptsLoss:
			return PrintResult(command, response, fmt.Sprintf("Discarded on %s: %s.", response.Node, items))
		}
		err = PrintResult(command, response, fmt.Sprintf("To discard on %s: %s.", response.Node, items))
		return errors.Join(err, errors.New("nothing was deleted; run export-replicas, and repeat with --accept-loss"))
	}
	return command
}

func describeDiscardedData(response *adminv1.DiscardResponse) (items []string) {
	if response.EmptiesDirectory {
		items = append(items, "all replicas of the data directory")
	}
	for _, replica := range response.SetAsideReplicas {
		items = append(items, fmt.Sprintf("the set-aside replica of %s up to entry %d", replica.Group, replica.LastIndex))
	}
	return items
}

func newExportReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-replicas FILE",
		Short: "Save the data that discard would delete, as JSON Lines",
		Long: "Write the records, intents and retained commit decisions of the set-aside replicas of the node at --url to the\n" +
			"new file FILE. On a frozen or stopped node it also writes those of the other replicas.\n" +
			"If any part is unreadable, the command fails, and FILE.partial has the rest.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		path, client := arguments[0], remote.newAdminClient()
		counts, err := writeExport(ctx, client, path, client.ExportReplicas)
		if err != nil {
			return err
		}
		return PrintResult(command, counts, fmt.Sprintf("Wrote %d records, %d intents and %d decisions to %s.",
			counts["records"], counts["intents"], counts["decisions"], path))
	}
	return command
}

// exportFunc passes the items of an export to visit.
type exportFunc func(ctx context.Context, visit func(*adminv1.ExportedItem) error) (receipts []uint64, _ error)

// writeExport writes the items of export to the new file path, and confirms a complete one to the node of client. It
// returns the counts of the items by the plural of their kind.
func writeExport(ctx context.Context, client *admin.Client, path string, export exportFunc) (map[string]int, error) {
	partialPath := path + ".partial"
	if _, err := os.Lstat(path); err == nil {
		return nil, WithExitCode(fmt.Errorf("%s already exists", path), ExitUsage)
	}
	counts := map[string]int{}
	var receipts []uint64
	var exportErr error
	err := durablefile.Replace(path, 0o600, func(file io.Writer) error {
		output := bufio.NewWriter(file)
		receipts, exportErr = export(ctx, func(item *adminv1.ExportedItem) error {
			counts[item.Kind+"s"]++
			line, err := protojson.Marshal(item)
			_, writeErr := output.Write(append(line, '\n'))
			return errors.Join(err, writeErr)
		})
		if len(counts) == 0 {
			return exportErr
		}
		return output.Flush()
	})
	if err != nil {
		return nil, err
	}
	if exportErr != nil {
		return nil, errors.Join(fmt.Errorf("%w; %s has what was read", exportErr, partialPath), os.Rename(path, partialPath))
	}
	if len(receipts) > 0 {
		if err := client.ConfirmExport(ctx, receipts); err != nil {
			return nil, fmt.Errorf("%s is complete, but discard needs another export, because the node has not learned that: %w", path, err)
		}
	}
	return counts, nil
}
