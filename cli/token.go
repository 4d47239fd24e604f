package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// tokenTimeout covers two exchanges with every node of a large cluster.
const tokenTimeout = 30 * time.Second

// tokenTarget is the cluster at --url, or the clients file of a deployment.
type tokenTarget struct {
	remote    *Remote
	directory *string
}

// isCluster prefers the flag on the command line to the one from the environment, and otherwise a deployment that exists.
func (t tokenTarget) isCluster(command *cobra.Command) (bool, error) {
	url, directory := command.Flag("url"), command.Flag("deployment-dir")
	switch _, statErr := os.Stat(*t.directory); {
	case isOnCommandLine(url) && isOnCommandLine(directory):
		return false, WithExitCode(errors.New("--url and --deployment-dir exclude each other"), ExitUsage)
	case isOnCommandLine(url):
		return true, nil
	default:
		return url.Changed && !directory.Changed && statErr != nil, nil
	}
}

// selectRun returns a RunE that calls one of its arguments.
func (t tokenTarget) selectRun(runAtCluster, runAtFile func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		isCluster, err := t.isCluster(command)
		if err != nil {
			return err
		} else if !isCluster {
			return runAtFile(command, arguments)
		}
		ctx, cancel := t.remote.NewContext(command)
		defer cancel()
		command.SetContext(ctx)
		return runAtCluster(command, arguments)
	}
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue, revoke and list the tokens of clients",
		Long: "With --url, change the tokens that the running cluster stores. Every node applies the change within 2 s.\n" +
			"Without it, change the clients file of a deployment that init wrote. A node applies that within a second of receiving the file.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return WithExitCode(errors.New("token needs a subcommand: issue, revoke, list or resume"), ExitUsage)
		},
	}
	target := tokenTarget{remote: AddRemoteFlags(command, tokenTimeout), directory: addDirectoryFlag(command)}
	command.PersistentFlags().Lookup("url").DefValue = ""
	command.AddCommand(newIssueCommand(target), newRevokeCommand(target), newListTokensCommand(target), newResumeCommand(target.remote))
	return command
}

func printClientChange(command *cobra.Command, directory string, result map[string]string, text string) error {
	result["clients_file"] = filepath.Join(directory, "clients.toml")
	return PrintResult(command, result, fmt.Sprintf("%s\nThis takes effect at each node when you copy %s to its directory.", text, result["clients_file"]))
}

func warnOfUnreachedNodes(command *cobra.Command, coverage *adminv1.Coverage) {
	if coverage.GetUnreachableCount() > 0 {
		command.PrintErrf("Warning: %d nodes did not answer (%s). Each gets the change once it reaches another node.\n",
			coverage.UnreachableCount, strings.Join(coverage.UnreachableNodes, ", "))
	}
}

func newIssueCommand(target tokenTarget) *cobra.Command {
	command := &cobra.Command{Use: "issue NAME", Short: "Print a new token of the cluster, or write one of the clients file to a file", Args: cobra.ExactArgs(1)}
	request, flags := &adminv1.IssueTokenRequest{}, command.Flags()
	var lifetime longDuration
	flags.StringSliceVar(&request.Rights, "rights", []string{string(auth.RightApplication)}, "application, operator, viewer, backup or metrics, or several with commas")
	flags.StringSliceVar(&request.Allow, "allow", nil, "the only methods and procedures that the token may call, such as Book,Quote or 'shop.*'")
	flags.StringArrayVar(&request.Attributes, "attribute", nil, "`KEY=VALUE` that procedures learn of their caller; may be repeated")
	flags.Var(&lifetime, "expires-in", "time until the token expires, such as 90d (default: never)")
	flags.Uint32Var(&request.RateLimit, "rate-limit", 0, "requests per second at each node (default: no limit)")
	run := target.selectRun(func(command *cobra.Command, _ []string) error {
		response, err := target.remote.newAdminClient().IssueToken(command.Context(), request)
		if err != nil {
			return err
		}
		warnOfUnreachedNodes(command, response.Coverage)
		return PrintResult(command, response, response.Token)
	}, func(command *cobra.Command, _ []string) error {
		client := auth.Client{Name: request.Name, Rights: auth.ParseRights(request.Rights), Allow: request.Allow,
			Attributes: request.Attributes, RateLimit: request.RateLimit}
		if request.ExpiresIn != nil {
			client.ExpiresAt = new(time.Now().Add(time.Duration(lifetime)).UTC().Truncate(time.Second))
		}
		tokenFile, err := provision.IssueToken(command.Context(), *target.directory, client)
		if err != nil {
			return err
		}
		return printClientChange(command, *target.directory, map[string]string{"name": client.Name, "token_file": tokenFile}, "Wrote the token to "+tokenFile)
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An empty value, as from an unset shell variable, must not give a token without its restriction.
		if flags.Changed("expires-in") && lifetime <= 0 || flags.Changed("allow") && len(request.Allow) == 0 {
			return WithExitCode(errors.New("--expires-in must be positive, and --allow must have a name"), ExitUsage)
		}
		request.Name = arguments[0]
		if lifetime > 0 {
			request.ExpiresIn = durationpb.New(time.Duration(lifetime))
		}
		for index, name := range request.Allow {
			request.Allow[index] = strings.TrimSpace(name)
		}
		return run(command, arguments)
	}
	return command
}

func newRevokeCommand(target tokenTarget) *cobra.Command {
	return &cobra.Command{
		Use: "revoke NAME", Short: "Revoke the token of a client", Args: cobra.ExactArgs(1),
		RunE: target.selectRun(func(command *cobra.Command, arguments []string) error {
			response, err := target.remote.newAdminClient().RevokeToken(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			warnOfUnreachedNodes(command, response.Coverage)
			return PrintResult(command, response, "Revoked the token of client "+arguments[0])
		}, func(command *cobra.Command, arguments []string) error {
			if err := provision.RevokeToken(command.Context(), *target.directory, arguments[0]); err != nil {
				return err
			}
			return printClientChange(command, *target.directory, map[string]string{"name": arguments[0]}, "Removed client "+arguments[0])
		}),
	}
}

func newListTokensCommand(target tokenTarget) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the clients and their rights", Args: cobra.NoArgs,
		RunE: target.selectRun(func(command *cobra.Command, _ []string) error {
			response, err := target.remote.newAdminClient().ListTokens(command.Context())
			if err != nil {
				return err
			}
			return PrintResult(command, response, formatTokens(response.Tokens))
		}, func(command *cobra.Command, _ []string) error {
			list, err := provision.ListClients(*target.directory)
			if err != nil {
				return err
			}
			var tokens []*adminv1.Token
			for _, client := range list.Clients {
				tokens = append(tokens, admin.DescribeFileClient(client))
			}
			return PrintResult(command, list, formatTokens(tokens))
		}),
	}
}

func formatTokens(tokens []*adminv1.Token) string {
	formatList := func(values []string) string { return cmp.Or(strings.Join(values, " "), "-") }
	rows := [][]any{{"NAME", "RIGHTS", "STATE", "EXPIRES", "RATE LIMIT", "ALLOW", "ATTRIBUTES"}}
	for _, token := range tokens {
		expiry, rateLimit := "-", "-"
		if token.ExpiresAt != nil {
			expiry = token.ExpiresAt.AsTime().Format(time.RFC3339)
		}
		if token.RateLimit > 0 {
			rateLimit = fmt.Sprintf("%d/s", token.RateLimit)
		}
		rows = append(rows, []any{token.Name, formatList(token.Rights), token.State, expiry, rateLimit, formatList(token.Allow), formatList(token.Attributes)})
	}
	return formatTable(rows)
}

func newResumeCommand(remote *Remote) *cobra.Command {
	command := &cobra.Command{Use: "resume [NAME...]", Short: "Accept the cluster's tokens again after a forced recovery has suspended them"}
	request := &adminv1.ResumeTokensRequest{}
	command.Flags().BoolVar(&request.All, "all", false, "resume every suspended token")
	command.RunE = func(command *cobra.Command, names []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		request.Names = names
		response, err := remote.newAdminClient().ResumeTokens(ctx, request)
		if err != nil {
			return err
		}
		warnOfUnreachedNodes(command, response.Coverage)
		return PrintResult(command, response, "Resumed the tokens: "+cmp.Or(strings.Join(response.Names, ", "), "none"))
	}
	return command
}

// warnOfSuspendedTokens follows a forced recovery. A cluster without authentication answers with an error.
func warnOfSuspendedTokens(ctx context.Context, command *cobra.Command, client *admin.Client) {
	response, _ := client.ListTokens(ctx)
	if slices.ContainsFunc(response.GetTokens(), func(token *adminv1.Token) bool { return token.State == admin.TokenSuspended }) {
		command.PrintErrf("The cluster's tokens are suspended, because the recovery may have lost revocations. Check `%[1]s token list --url URL`, "+
			"revoke again what you must, then run `%[1]s token resume --all --url URL`.\n", command.Root().Name())
	}
}
