package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/cluster/provision"
)

// maxListedNodes bounds the tables of nodes that init and status print.
const maxListedNodes = 128

const defaultDeploymentDirectory = "fencetx-deployment"

func addDirectoryFlag(command *cobra.Command) *string {
	return command.PersistentFlags().String("deployment-dir", defaultDeploymentDirectory, "`directory` of the deployment's files")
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
		if validity := topology.ServerCertificateValidity.Duration; validity != 0 && topology.AuthenticateClients {
			command.PrintErrf("The new server.pem and server-key.pem of each node expire in %s. Repeat this command and copy them to the nodes before then.\n", validity)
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
	for _, node := range deployment.Nodes[:min(len(deployment.Nodes), maxListedNodes)] {
		rows = append(rows, []any{node.Name, node.URL, node.Directory, strings.Join(slices.Compact(slices.Sorted(slices.Values(followers[node.Name]))), ", ")})
	}
	text := describeChanges(deployment) + "\n\n" + formatTable(rows)
	if omittedCount := len(deployment.Nodes) - maxListedNodes; omittedCount > 0 {
		text += fmt.Sprintf("... and %d more nodes, which --json lists.\n", omittedCount)
	}
	text += fmt.Sprintf("\nCopy each directory to its host, and run there: %s node --config DIRECTORY/node.toml\n", executable)
	if deployment.IsNew {
		text += fmt.Sprintf("Then create the cluster, once: %s bootstrap --url URL\n", executable)
	}
	if len(deployment.TokenFiles) > 0 {
		text += fmt.Sprintf("Clients need --ca-file %s and --token-file %s\n", deployment.CAFile, strings.Join(deployment.TokenFiles, " or "))
	}
	return text
}

func describeChanges(deployment *provision.Deployment) string {
	if deployment.IsNew {
		return fmt.Sprintf("Created cluster %s.", deployment.ClusterID)
	}
	var changes, rekeyedNodes []string
	for _, node := range deployment.Nodes {
		if node.HasNewKey {
			rekeyedNodes = append(rekeyedNodes, node.Name)
		}
	}
	if deployment.HasNewCA {
		changes = append(changes, "a new CA")
	}
	if count := len(rekeyedNodes); count == len(deployment.Nodes) {
		changes = append(changes, "new keys for every node")
	} else if count > 0 {
		changes = append(changes, "new keys for "+strings.Join(rekeyedNodes, ", "))
	}
	if len(deployment.TokenFiles) > 0 {
		changes = append(changes, "new tokens")
	}
	if len(changes) == 0 {
		return fmt.Sprintf("Updated cluster %s; its keys and tokens are unchanged.", deployment.ClusterID)
	}
	return fmt.Sprintf("Updated cluster %s, and issued %s.", deployment.ClusterID, strings.Join(changes, " and "))
}
