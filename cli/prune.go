package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
)

// minKeyRetention keeps a mistyped flag from deleting the keys of requests that clients still repeat.
const minKeyRetention = time.Hour

type pruneResult struct {
	DeletedCount int64     `json:"deletedCount"`
	Cutoff       time.Time `json:"cutoff"`
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune-keys --older-than DURATION",
		Short: "Delete old idempotency keys",
		Long: "Delete the idempotency keys that committed more than DURATION ago. A request with a deleted key takes\n" +
			"effect again, so choose a duration after which no client repeats one.",
		Args: cobra.NoArgs,
	}
	retention := new(time.Duration)
	command.Flags().Var((*longDuration)(retention), "older-than", "minimum age of a deleted key, such as 30d or 12h; at least 1h")
	remote := AddRemoteFlags(command, 0)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *retention < minKeyRetention {
			return WithExitCode(fmt.Errorf("--older-than %v is below the minimum %v", *retention, minKeyRetention), ExitUsage)
		}
		result := pruneResult{Cutoff: time.Now().Add(-*retention).UTC().Truncate(time.Second)}
		err := remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) error {
			return RetryLostSnapshot(command, func() error {
				deletedCount, err := client.PruneIdempotencyKeys(ctx, result.Cutoff)
				result.DeletedCount += deletedCount
				return err
			})
		})
		if err != nil {
			return err
		}
		return PrintResult(command, result, fmt.Sprintf("Deleted %d idempotency keys from before %s", result.DeletedCount, result.Cutoff.Format(time.RFC3339)))
	}
	return command
}
