package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

func (t *topologyCommands) newSplitCommand() *cobra.Command {
	command := t.newAddGroupCommand("split GROUP", "Give half of a shard's load to a new shard, while both serve",
		func(shard string, changes []topology.Change, _ []*adminv1.GroupPlacement) topology.Change {
			return topology.NewSplitGoal(changes, shard)
		})
	command.Long = command.Short + ". An interrupted split finishes unaided; until then, a repeat only waits for it."
	return command
}

func (t *topologyCommands) newAddCoordinatorCommand() *cobra.Command {
	return t.newAddGroupCommand("add-coordinator SITE", "Add a coordinator to a site",
		func(site string, _ []topology.Change, groups []*adminv1.GroupPlacement) topology.Change {
			goal := topology.Change{Kind: topology.ChangeAddGroup, Site: site, CoordinatorCount: 1}
			for _, group := range groups {
				if strings.HasPrefix(group.Name, site+"/coordinator-") {
					goal.CoordinatorCount++
				}
			}
			return goal
		})
}

// newAddGroupCommand returns a subcommand with one argument. getGoal also gets the cluster's changes and groups.
func (t *topologyCommands) newAddGroupCommand(usage, summary string,
	getGoal func(argument string, changes []topology.Change, groups []*adminv1.GroupPlacement) topology.Change) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	leader := command.Flags().String("node", "", "the `node` that leads the new group (default: one on the site's least loaded machine)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := t.remote.NewContext(command)
		defer cancel()
		response, err := t.remote.newAdminClient().GetTopology(ctx)
		if err != nil {
			return err
		}
		changes, err := admin.DecodeChanges(response)
		if err != nil {
			return err
		}
		goal := getGoal(arguments[0], changes, response.Groups)
		goal.Node = *leader
		result, err := t.reachGoal(ctx, command, goal)
		if err != nil {
			return err
		}
		if response, err = t.remote.newAdminClient().GetTopology(ctx); err != nil {
			return err
		}
		added, err := findAddedGroup(response, goal)
		if err != nil {
			return err
		}
		result.Group = added.Name
		return PrintResult(command, result, fmt.Sprintf("%s serves on %s.", added.Name, formatNames(added.Replicas)))
	}
	return command
}

// findAddedGroup returns the group of a goal that is reached. The groups are in the order of the changes that added them.
func findAddedGroup(response *adminv1.GetTopologyResponse, goal topology.Change) (*adminv1.GroupPlacement, error) {
	changes, err := admin.DecodeChanges(response)
	if err != nil {
		return nil, err
	}
	end := len(response.Groups)
	for _, change := range slices.Backward(changes) {
		switch {
		case change.Kind == topology.ChangeAddSite:
			end -= int(change.ShardCount + change.CoordinatorCount)
		case change.Kind != topology.ChangeAddGroup:
		case change.Group == goal.Group && change.Site == goal.Site && change.ShardCount == goal.ShardCount && change.CoordinatorCount == goal.CoordinatorCount:
			return response.Groups[end-1], nil
		default:
			end--
		}
	}
	return nil, errors.New("the group is added, but the topology of the answering node lacks it")
}
