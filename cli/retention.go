package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
)

// minKeyRetention keeps a mistyped flag from expiring the keys of requests that clients still repeat.
const minKeyRetention = time.Hour

// RetentionFlags are the flags of a command that runs retention rules.
type RetentionFlags struct {
	remote  *Remote
	request fencetx.RetentionRequest
}

// AddRetentionFlags adds --older-than, --dry-run and the flags of AddRemoteFlags.
func AddRetentionFlags(command *cobra.Command) *RetentionFlags {
	f := &RetentionFlags{remote: AddRemoteFlags(command, 0)}
	command.Flags().Var((*longDuration)(&f.request.OlderThan), "older-than", "required: the age above which an ID expires, such as 30d or 12h; only 0 frees a record of unknown age")
	command.Flags().BoolVar(&f.request.IsDryRun, "dry-run", false, "only count the finished records")
	// No value of the flag is negative.
	f.request.OlderThan = -1
	return f
}

// RetentionFunc completes and runs request, and returns the arguments of PrintResult.
type RetentionFunc func(ctx context.Context, client *fencetx.Client, request fencetx.RetentionRequest) (result any, text string, _ error)

// RunRequest calls run with a request that has the flags' values, shows its progress, and prints its result.
func (f *RetentionFlags) RunRequest(command *cobra.Command, run RetentionFunc) error {
	if f.request.OlderThan < 0 {
		return WithExitCode(errors.New("--older-than DURATION is required"), ExitUsage)
	}
	return f.remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) error {
		request, progress := f.request, NewProgress(command)
		request.OnProgress = progress.ReportRecords
		result, text, err := run(ctx, client, request)
		progress.Clear()
		if err != nil {
			return err
		}
		return PrintResult(command, result, text)
	})
}

func newFreeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "free --older-than DURATION RULE",
		Short: "Free the finished records of one of the application's retention rules",
		Long: "Free the finished records of a retention rule, while transactions go on. A request with a freed ID never takes\n" +
			"effect. An archived rule first writes its records to verified files in --directory. Repeat the command after an interruption.",
		Args: cobra.ExactArgs(1),
	}
	flags := AddRetentionFlags(command)
	command.Flags().StringVar(&flags.request.Directory, "directory", "", "`directory` for the files of an archived rule")
	command.Flags().StringVar(&flags.request.Parameters, "parameters", "", "the rule's own input")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunRequest(command, func(ctx context.Context, client *fencetx.Client, request fencetx.RetentionRequest) (any, string, error) {
			request.Rule = arguments[0]
			summary, err := client.FreeFinished(ctx, request)
			return summary, summary.String(), err
		})
	}
	return command
}

type pruneResult struct {
	DeletedCount int64     `json:"deletedCount"`
	Cutoff       time.Time `json:"cutoff"`
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune-keys --older-than DURATION",
		Short: "Delete the recorded outcomes of old idempotency keys",
		Long: "Delete the recorded outcomes of the idempotency keys that are older than DURATION, at least 1h. A request with\n" +
			"such a key fails with id_expired. A key that is not a UUIDv7 keeps a tombstone.",
		Args: cobra.NoArgs,
	}
	flags := AddRetentionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if age := max(flags.request.OlderThan, 0); age < minKeyRetention {
			return WithExitCode(fmt.Errorf("--older-than %v is below the minimum %v", age, minKeyRetention), ExitUsage)
		}
		return flags.RunRequest(command, func(ctx context.Context, client *fencetx.Client, request fencetx.RetentionRequest) (any, string, error) {
			request.Rule = fencetx.IdempotencyKeyRule
			summary, err := client.FreeFinished(ctx, request)
			result := pruneResult{DeletedCount: summary.DeletedCount + summary.TombstoneCount, Cutoff: summary.Cutoff}
			return result, fmt.Sprintf("Deleted %d idempotency keys from before %s: %s", result.DeletedCount, result.Cutoff.Format(time.RFC3339), summary), err
		})
	}
	return command
}

func newCheckArchiveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check-archive DIRECTORY",
		Short: "Check the files of an archive against their digests and its index; needs no cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			summary, err := fencetx.CheckArchive(command.Context(), arguments[0])
			if err != nil {
				return WithExitCode(err, ExitUsage)
			}
			text := fmt.Sprintf("checked %d files: %d records, %d bytes, %d files unfinished",
				summary.FileCount, summary.RecordCount, summary.ByteCount, summary.UnfinishedCount)
			if summary.UnconfirmedCount > 0 {
				text += fmt.Sprintf(", and %d unconfirmed records, of which another archive may have newer lines",
					summary.UnconfirmedCount)
			}
			return PrintResult(command, summary, text)
		},
	}
}
