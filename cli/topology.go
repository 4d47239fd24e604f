package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// waitReportDelay is how long a change waits for one reason before the command prints it.
const waitReportDelay = 2 * time.Second

// topologyCommands holds the flags that the subcommands of `topology` share.
type topologyCommands struct {
	remote          *Remote
	handoverTimeout time.Duration
	source          string
}

// topologyResult is the output of a subcommand that changes the topology.
type topologyResult struct {
	// Changes are the moves that the command requested and the changes that it saw commit.
	Changes []topology.Change `json:"changes"`
	// Directory has the files of a new node.
	Directory string `json:"directory,omitempty"`
	// Group is the name of a new shard or coordinator.
	Group string `json:"group,omitempty"`
}

func newTopologyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "topology",
		Short: "Add and remove nodes and sites, move replicas and split shards in a running cluster",
		Long:  "Change a running cluster. An interrupted subcommand leaves a working cluster; repeat it to continue.",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return WithExitCode(errors.New("topology needs a subcommand: show, add-node, add-site, remove-node, remove-site, move, rebalance, split or add-coordinator"), ExitUsage)
		},
	}
	t := &topologyCommands{remote: AddRemoteFlags(command, 0)}
	move := t.newMoveCommand("move GROUP NODE", "Move one of a group's replicas to a node", func(arguments []string) topology.Change {
		return topology.Change{Kind: topology.ChangeMoveReplica, Group: arguments[0], Node: arguments[1]}
	})
	move.Flags().StringVar(&t.source, "from", "", "the `node` that loses its replica (default: the one on the site of NODE, or else the last follower)")
	command.AddCommand(
		&cobra.Command{Use: "show", Short: "List the nodes of each group's replicas", Args: cobra.NoArgs, RunE: t.showTopology},
		t.newAddNodeCommand(), t.newAddSiteCommand(), t.newSplitCommand(), t.newAddCoordinatorCommand(),
		t.newRemoveCommand("remove-node NODE", "Move a node's replicas to other nodes, of its site if there are any, and remove it", func(arguments []string) topology.Change {
			return topology.Change{Kind: topology.ChangeRemoveNode, Node: arguments[0]}
		}),
		t.newRemoveCommand("remove-site SITE", "Move a site's replicas to other sites, and remove its nodes", func(arguments []string) topology.Change {
			return topology.Change{Kind: topology.ChangeRemoveSite, Site: arguments[0]}
		}),
		move,
		t.newMoveCommand("rebalance", "Spread each site's leaders and followers evenly over its nodes", func([]string) topology.Change { return topology.Change{} }))
	return command
}

func (t *topologyCommands) showTopology(command *cobra.Command, _ []string) error {
	ctx, cancel := t.remote.NewContext(command)
	defer cancel()
	response, err := t.remote.newAdminClient().GetTopology(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"GROUP", "HOME", "FOLLOWERS", "LEARNERS", "MOVING TO", "EPOCH"}}
	for _, group := range response.Groups {
		rows = append(rows, []any{group.Name, group.Replicas[0], formatNames(group.Replicas[1:]), formatNames(group.Learners),
			formatNames(listMoveTargets(group)), group.Epoch})
	}
	return PrintResult(command, response, fmt.Sprintf("Topology version %d\n\n%s", len(response.Changes), formatTable(rows)))
}

// listMoveTargets returns the nodes of the group's placement that are not its voters.
func listMoveTargets(group *adminv1.GroupPlacement) []string {
	return slices.DeleteFunc(slices.Clone(group.Placement), func(name string) bool { return slices.Contains(group.Replicas, name) })
}

func formatNames(names []string) string { return cmp.Or(strings.Join(names, ", "), "-") }

// formatChangingGroup describes an element of ClusterStatus.ChangingGroups.
func formatChangingGroup(group *adminv1.GroupPlacement) string {
	text := group.Name + " on " + formatNames(group.Replicas)
	if len(group.Learners) > 0 {
		text += "; learners " + formatNames(group.Learners)
	}
	if targets := listMoveTargets(group); len(targets) > 0 {
		text += "; moving to " + formatNames(targets)
	}
	if group.WaitReason != "" {
		text += ": " + group.WaitReason
	}
	return text
}

// newMoveCommand returns a subcommand that takes the arguments that usage names.
func (t *topologyCommands) newMoveCommand(usage, summary string, getGoal func(arguments []string) topology.Change) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
	command.Flags().DurationVar(&t.handoverTimeout, "handover-timeout", time.Minute, "how long a leader may wait for its open transactions before a move aborts them")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := t.remote.NewContext(command)
		defer cancel()
		result, err := t.reachGoal(ctx, command, getGoal(arguments))
		if err != nil {
			return err
		}
		return PrintResult(command, result, fmt.Sprintf("Done after %d changes.", len(result.Changes)))
	}
	return command
}

// newRemoveCommand is newMoveCommand for a removal, which it also records in the deployment's cluster file.
// A cluster that is rebuilt from a file without the removal waits for the removed node.
func (t *topologyCommands) newRemoveCommand(usage, summary string, getGoal func(arguments []string) topology.Change) *cobra.Command {
	command := t.newMoveCommand(usage, summary, getGoal)
	directory := addDirectoryFlag(command)
	runRemoval := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := t.checkChanges(command, *directory); err != nil {
			return err
		}
		return runRemoval(command, arguments)
	}
	command.PostRun = func(command *cobra.Command, _ []string) {
		if err := t.recordChanges(command, *directory); err != nil {
			command.PrintErrf("Warning: the deployment's cluster.toml lacks the removal; repeat the command with --deployment-dir: %v\n", err)
		}
	}
	return command
}

// checkChanges precedes each command that commits a change.
func (t *topologyCommands) checkChanges(command *cobra.Command, directory string) error {
	ctx, cancel := t.remote.NewContext(command)
	defer cancel()
	identity, changes, err := t.remote.fetchChanges(ctx)
	if err != nil {
		return err
	}
	return provision.CheckChanges(directory, identity, changes)
}

func (t *topologyCommands) recordChanges(command *cobra.Command, directory string) error {
	ctx, cancel := t.remote.NewContext(command)
	defer cancel()
	identity, changes, err := t.remote.fetchChanges(ctx)
	if err != nil {
		return err
	}
	return provision.RecordChanges(ctx, directory, identity, changes)
}

// fetchChanges returns the running cluster's storage identity and its committed changes.
func (r *Remote) fetchChanges(ctx context.Context) (identity string, changes []topology.Change, err error) {
	response, err := r.newAdminClient().GetTopology(ctx)
	if err != nil {
		return "", nil, err
	}
	changes, err = admin.DecodeChanges(response)
	return response.Identity, changes, err
}

// reachGoal prints each change, and each reason for a long wait, to stderr.
func (t *topologyCommands) reachGoal(ctx context.Context, command *cobra.Command, goal topology.Change) (*topologyResult, error) {
	result := &topologyResult{Changes: []topology.Change{}}
	var waitReason, reportedReason string
	lastProgress := time.Now()
	reportChange := func(label string, message *adminv1.TopologyChange) {
		if change, err := admin.DecodeChange(message); err == nil && message != nil && !slices.Contains(result.Changes, change) {
			result.Changes, lastProgress = append(result.Changes, change), time.Now()
			command.PrintErrln(label, change)
		}
	}
	request := &adminv1.ChangeTopologyRequest{Goal: admin.EncodeChange(goal), Source: t.source}
	err := t.remote.newAdminClient().ChangeTopology(ctx, request, t.handoverTimeout, func(step *adminv1.ChangeTopologyResponse) {
		waitReason = step.WaitReason
		for _, move := range step.Requested {
			reportChange("Requested:", move)
		}
		reportChange("Committed:", step.Committed)
		if waitReason != "" && waitReason != reportedReason && time.Since(lastProgress) > waitReportDelay {
			reportedReason = waitReason
			command.PrintErrln("Waiting:", waitReason)
		}
	})
	if err != nil && ctx.Err() != nil && waitReason != "" {
		err = fmt.Errorf("%w; the change was waiting because %s", err, waitReason)
	}
	return result, err
}

func (t *topologyCommands) newAddNodeCommand() *cobra.Command {
	change := &topology.Change{Kind: topology.ChangeAddNode}
	return t.newAddCommand("add-node NODE", "Add a node to a site, and write its directory", change, func() error { return nil })
}

func (t *topologyCommands) newAddSiteCommand() *cobra.Command {
	change := &topology.Change{Kind: topology.ChangeAddSite}
	var replicaSites []string
	command := t.newAddCommand("add-site NODE", "Add a site with its first node, and write that node's directory", change, func() error {
		if len(replicaSites) != len(change.ReplicaSites) {
			return fmt.Errorf("--replica-sites names %d sites, expected %d", len(replicaSites), len(change.ReplicaSites))
		}
		copy(change.ReplicaSites[:], replicaSites)
		return nil
	})
	command.Flags().StringSliceVar(&replicaSites, "replica-sites", nil, "the two `sites` that replicate the new one, the nearest first")
	command.Flags().Uint32Var(&change.ShardCount, "shards", 1, "the site's first shards")
	command.Flags().Uint32Var(&change.CoordinatorCount, "coordinators", 1, "the site's first coordinators")
	return command
}

// newAddCommand returns a subcommand that fills change from its flags, and then calls completeChange.
func (t *topologyCommands) newAddCommand(usage, summary string, change *topology.Change, completeChange func() error) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	directory := addDirectoryFlag(command)
	var topologyPath string
	addRequiredFlag := func(target *string, name, usage string) {
		command.Flags().StringVar(target, name, "", usage)
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	addRequiredFlag(&topologyPath, "topology-file", "the `file` that init was given, with the settings of the node's file")
	addRequiredFlag(&change.Site, "site", "the node's site")
	addRequiredFlag(&change.PeerAddress, "peer-address", "`host:port` at which other nodes reach the node")
	addRequiredFlag(&change.ClientAddress, "client-address", "`host:port` at which clients reach the node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change.Node = arguments[0]
		file, err := provision.LoadTopology(topologyPath, *directory)
		if err = errors.Join(err, completeChange()); err != nil {
			return WithExitCode(err, ExitUsage)
		}
		if err := t.checkChanges(command, *directory); err != nil {
			return err
		}
		return t.addNode(command, *change, file, *directory)
	}
	return command
}

// addNode commits change before it issues the certificate, which names the ID that the commit assigns.
func (t *topologyCommands) addNode(command *cobra.Command, change topology.Change, file *config.Topology, directory string) error {
	ctx, cancel := t.remote.NewContext(command)
	defer cancel()
	client := t.remote.newAdminClient()
	response, err := client.GetTopology(ctx)
	if err != nil {
		return err
	}
	if err := provision.CheckDeployment(directory, file, response.Identity); err != nil {
		return err
	}
	result, err := t.reachGoal(ctx, command, change)
	if err != nil {
		return err
	}
	if _, file.Changes, err = t.remote.fetchChanges(ctx); err == nil {
		result.Directory, err = provision.AddNode(ctx, directory, file, change.Node)
	}
	if err != nil {
		return fmt.Errorf("%w; node %s is added, so repeat the command to write its directory", err, change.Node)
	}
	return PrintResult(command, result, fmt.Sprintf("Copy %s to its host, and run there: %s node --config %s",
		result.Directory, command.Root().Name(), filepath.Join("DIRECTORY", "node.toml")))
}
