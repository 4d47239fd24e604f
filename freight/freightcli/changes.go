package freightcli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

const (
	// followWaitMs is how long a node waits for a change with --follow.
	followWaitMs     = 5000
	followRetryDelay = 200 * time.Millisecond
	timeLayout       = "2006-01-02T15:04:05.000Z07:00"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print the changes of bookings in commit order",
		Long: `Print the changes of bookings in commit order, up to the end of the feed. Each page ends with the cursor that continues after it.

With --json, each line is one response of the ReadChanges method. An expired or invalid cursor exits with code 2.
--timeout applies to each page.`,
		Example: "  fencetx changes --follow --json",
		Args:    cobra.NoArgs,
	}
	remote, flags, request := cli.AddRemoteFlags(command, requestTimeout), command.Flags(), &freightv1.ReadChangesRequest{}
	flags.StringVar(&request.Cursor, "cursor", "", "continue after the page with this `cursor` (default: the oldest retained change)")
	flags.Int64Var(&request.AfterTimestamp, "after-timestamp", 0, "start after the commits up to this `timestamp`")
	flags.Uint32Var(&request.Partition, "partition", 0, "the partition to read, from 0")
	flags.Uint32Var(&request.PartitionCount, "partitions", 1, "number of partitions among which the booking IDs are divided")
	flags.Uint32Var(&request.Limit, "limit", 0, "print only one page, of at most this many changes")
	isFollowing := flags.Bool("follow", false, "wait for further changes until the command is interrupted")
	command.MarkFlagsMutuallyExclusive("cursor", "after-timestamp")
	command.MarkFlagsMutuallyExclusive("limit", "follow")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isFollowing {
			return printChanges(command, remote, request)
		}
		request.WaitMs = followWaitMs
		err := printChanges(command, remote, request)
		if command.Context().Err() != nil {
			err = nil
		}
		return err
	}
	return command
}

// printChanges returns at the end of the feed, unless request has a WaitMs.
func printChanges(command *cobra.Command, remote *cli.Remote, request *freightv1.ReadChangesRequest) error {
	var lastPageTime time.Time
	for {
		response, err := callService(command, remote, freightv1.FreightServiceClient.ReadChanges, request, false)
		// With --follow, a node that has answered before may restart within --timeout.
		mayRetry := request.WaitMs > 0 && !lastPageTime.IsZero() && command.Context().Err() == nil &&
			(remote.Timeout == 0 || time.Since(lastPageTime) < remote.Timeout)
		if err != nil && mayRetry && fencetx.GetRetryClass(err) != fencetx.RetryNever {
			time.Sleep(followRetryDelay)
			continue
		} else if err != nil {
			return err
		}
		lastPageTime = time.Now()
		isLast := request.Limit > 0 || request.WaitMs == 0 && !response.HasMore
		if isLast || len(response.Changes) > 0 {
			err = cli.PrintResult(command, response, formatChanges(response))
		}
		if isLast || err != nil {
			return err
		}
		request.Cursor = response.Cursor
	}
}

func formatChanges(response *freightv1.ReadChangesResponse) string {
	var text strings.Builder
	for _, change := range response.Changes {
		fmt.Fprintf(&text, "%s %s", change.CommitTime.AsTime().Format(timeLayout), formatStatus(change.BookingId, change.Status, nil))
		if change.Revision > 0 {
			fmt.Fprintf(&text, ", revision %d", change.Revision)
		}
		text.WriteByte('\n')
	}
	return text.String() + "cursor " + response.Cursor
}
