package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin"
)

// The command waits up to firstElectionsTimeout for a new cluster to become healthy, and asks after each healthPollInterval.
const firstElectionsTimeout, healthPollInterval = 15 * time.Second, 200 * time.Millisecond

// waitUntilHealthy lets the next command of a script succeed. It reports no failure, because the cluster exists in any case.
func waitUntilHealthy(ctx context.Context, client *admin.Client) {
	ctx, cancel := context.WithTimeout(ctx, firstElectionsTimeout)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(healthPollInterval):
		}
		if status, err := client.GetClusterStatus(ctx); err == nil && status.IsHealthy {
			return
		}
	}
}

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create the cluster, once all its nodes run with empty data directories",
		Long: "Create the cluster. The command waits until every node runs, and changes nothing if one of them already " +
			"belongs to a cluster. Repeat an interrupted command to complete it.",
		Args: cobra.NoArgs,
	}
	remote := AddRemoteFlags(command, 5*time.Minute)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		reportedReason, reportedAt := "", time.Now()
		result, err := remote.newAdminClient().Bootstrap(ctx, func(reason string) {
			if reason != reportedReason && time.Since(reportedAt) > waitReportDelay {
				reportedReason, reportedAt = reason, time.Now()
				command.PrintErrln("Waiting:", reason)
			}
		})
		if err != nil {
			return err
		}
		if !result.IsCreated {
			return PrintResult(command, result, fmt.Sprintf("The cluster already exists, as instance %s. Nothing was changed.", result.Instance))
		}
		waitUntilHealthy(ctx, remote.newAdminClient())
		return PrintResult(command, result, fmt.Sprintf("Created the cluster, as instance %s.", result.Instance))
	}
	return command
}
