package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

func addDirectoryFlag(command *cobra.Command) *string {
	return command.PersistentFlags().String("deployment-dir", "fencetx-deployment", "`directory` of the deployment's files")
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init TOPOLOGY",
		Short: "Write the configuration, certificates and tokens of a cluster",
		Long: "Turn a topology file into one directory for each node, to be copied to its host. Run it again to change addresses or\n" +
			"tuning: it keeps every existing key and token, and refuses a topology that the nodes' data would not fit.",
		Args: cobra.ExactArgs(1),
	}
	directory := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		topology, err := provision.LoadTopology(arguments[0], *directory)
		if err != nil {
			return WithExitCode(err, ExitUsage)
		}
		deployment, err := provision.Initialize(command.Context(), *directory, topology)
		if err != nil {
			return err
		}
		if !topology.AuthenticateClients {
			command.PrintErrln("Warning: allow-unauthenticated-clients gives every right to whoever reaches a client port.")
		}
		return PrintResult(command, deployment, formatDeployment(deployment, command.Root().Name()))
	}
	return command
}

func formatDeployment(deployment *provision.Deployment, executable string) string {
	followers := map[string][]string{}
	for _, group := range deployment.Groups {
		followers[group.Replicas[0]] = append(followers[group.Replicas[0]], group.Replicas[1:]...)
	}
	rows := [][]any{{"NODE", "URL", "DIRECTORY", "REPLICATES TO"}}
	for _, node := range deployment.Nodes {
		rows = append(rows, []any{node.Name, node.URL, node.Directory, strings.Join(slices.Compact(slices.Sorted(slices.Values(followers[node.Name]))), ", ")})
	}
	text := fmt.Sprintf("Updated cluster %s; its keys and tokens are unchanged.\n", deployment.ClusterID)
	if deployment.IsNew {
		text = fmt.Sprintf("Created cluster %s.\n", deployment.ClusterID)
	} else if len(deployment.TokenFiles) > 0 {
		text = fmt.Sprintf("Updated cluster %s; its keys are unchanged. It had no tokens, so new ones were issued.\n", deployment.ClusterID)
	}
	text += fmt.Sprintf("\n%s\nCopy each directory to its host, and run there: %s node --config DIRECTORY/node.toml\n", formatTable(rows), executable)
	text += fmt.Sprintf("Then create the cluster, once: %s bootstrap --url URL\n", executable)
	if len(deployment.TokenFiles) > 0 {
		text += fmt.Sprintf("Clients need --ca-file %s and --token-file %s\n", deployment.CAFile, strings.Join(deployment.TokenFiles, " or "))
	}
	return text
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue, revoke and list the tokens of clients",
		Long:  "Change the clients file of a deployment that init wrote. A node applies the change within a second of receiving the file.",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return WithExitCode(errors.New("token needs a subcommand: issue, revoke or list"), ExitUsage)
		},
	}
	directory := addDirectoryFlag(command)
	command.AddCommand(newIssueCommand(directory), newRevokeCommand(directory), newListTokensCommand(directory))
	return command
}

func printClientChange(command *cobra.Command, directory string, result map[string]string, text string) error {
	result["clients_file"] = filepath.Join(directory, "clients.toml")
	return PrintResult(command, result, fmt.Sprintf("%s\nThis takes effect at each node when you copy %s to its directory.", text, result["clients_file"]))
}

func newIssueCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "issue NAME", Short: "Add a client and write its token to a file", Args: cobra.ExactArgs(1)}
	rightNames := command.Flags().StringSlice("rights", []string{string(auth.RightApplication)}, "application, operator or metrics, or several with commas")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var rights []auth.Right
		for _, name := range *rightNames {
			rights = append(rights, auth.Right(name))
		}
		tokenFile, err := provision.IssueToken(command.Context(), *directory, arguments[0], rights)
		if err != nil {
			return err
		}
		return printClientChange(command, *directory, map[string]string{"name": arguments[0], "token_file": tokenFile}, "Wrote the token to "+tokenFile)
	}
	return command
}

func newRevokeCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use: "revoke NAME", Short: "Remove a client", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := provision.RevokeToken(command.Context(), *directory, arguments[0]); err != nil {
				return err
			}
			return printClientChange(command, *directory, map[string]string{"name": arguments[0]}, "Removed client "+arguments[0])
		},
	}
}

func newListTokensCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the clients and their rights", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := provision.ListClients(*directory)
			if err != nil {
				return err
			}
			rows := [][]any{{"NAME", "RIGHTS"}}
			for _, client := range list.Clients {
				rows = append(rows, []any{client.Name, strings.Trim(fmt.Sprint(client.Rights), "[]")})
			}
			return PrintResult(command, list, formatTable(rows))
		},
	}
}
