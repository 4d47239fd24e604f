package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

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
		return PrintResult(command, result, fmt.Sprintf("Created the cluster, as instance %s.", result.Instance))
	}
	return command
}
