package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

type locatedReplica struct {
	node       string
	generation uint64
	*adminv1.ReplicaStatus
}

func (r locatedReplica) hasData() bool {
	return !r.IsEmpty && (r.LastIndex > 0 || r.IsCheckpointDamaged)
}

func (r locatedReplica) isLeader() bool { return r.Leader == r.node }

func (r locatedReplica) isLearner() bool { return r.Role == roleLearner }

// groupReplicas is the reachable replicas of one group.
type groupReplicas []locatedReplica

func collectReplicas(nodes []*adminv1.NodeStatus) map[string]groupReplicas {
	replicasByGroup := map[string]groupReplicas{}
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			generation := node.ForcedRecoveries[replica.Group].GetGeneration()
			if replica.SupersededGeneration != nil {
				generation = *replica.SupersededGeneration
			}
			replicasByGroup[replica.Group] = append(replicasByGroup[replica.Group], locatedReplica{node.Name, generation, replica})
		}
	}
	return replicasByGroup
}

func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}

// compareReplicas prefers the most recent log, as an election would, of a replica with an intact checkpoint if there is one.
// Logs of different generations are not comparable.
func compareReplicas(left, right locatedReplica) int {
	return cmp.Or(compareBools(left.hasData(), right.hasData()), cmp.Compare(left.generation, right.generation),
		compareBools(!left.IsCheckpointDamaged, !right.IsCheckpointDamaged), compareLogs(left, right))
}

func compareLogs(left, right locatedReplica) int {
	return cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastEntryCount, right.LastEntryCount))
}

// selectBest requires a replica.
func (replicas groupReplicas) selectBest() locatedReplica {
	return slices.MaxFunc(replicas, func(left, right locatedReplica) int {
		return cmp.Or(compareReplicas(left, right), cmp.Compare(left.LastIndex, right.LastIndex))
	})
}

func (replicas groupReplicas) hasConflictingReplica() bool {
	return slices.ContainsFunc(replicas, func(r locatedReplica) bool { return r.IsConflicting })
}

// findLaterReplica returns the node with the most recent intact replica of r's side of a conflict, or "" if r has all
// its entries. A superseded replica receives no entry, so one that lagged when the sides met never catches up.
func (replicas groupReplicas) findLaterReplica(r locatedReplica) string {
	// A binary without cluster version 5 reports no term, and a damaged checkpoint hides the number of entries in a term.
	if !replicas.hasConflictingReplica() || r.IsDivergent || r.LastTerm == 0 {
		return ""
	}
	later := slices.DeleteFunc(slices.Clone(replicas), func(other locatedReplica) bool {
		isSameSide := other.generation == r.generation && !other.IsDivergent
		isLater := compareLogs(other, r) > 0 && (!r.IsCheckpointDamaged || other.LastTerm > r.LastTerm)
		return !isSameSide || !isLater || !other.hasData() || other.IsCheckpointDamaged || replicas.isRedundantCopy(other)
	})
	if len(later) == 0 {
		return ""
	}
	return later.selectBest().node
}

// isRedundantCopy reports that r is only a copy of one side of a conflict. That side's leader may have added, and
// promoted, a node of the other side, whose name an operator would take for the history that the node has served.
func (replicas groupReplicas) isRedundantCopy(r locatedReplica) bool {
	return !r.IsConflicting && replicas.hasConflictingReplica() &&
		slices.ContainsFunc(replicas, func(other locatedReplica) bool {
			isOriginal := !r.IsRecoverySource && (other.IsRecoverySource || r.isLearner() && !other.isLearner())
			return isOriginal && other.hasData() && other.generation == r.generation && compareReplicas(other, r) >= 0
		})
}

// listConflictingNodes returns the possible sources, if the best replica may lack a commit of another.
func (replicas groupReplicas) listConflictingNodes() (nodes []string) {
	best, hasConflict := replicas.selectBest(), false
	for _, r := range replicas {
		if r.hasData() && !replicas.isRedundantCopy(r) && replicas.findLaterReplica(r) == "" {
			nodes = append(nodes, r.node)
			// A binary without cluster version 5 reports no term, so two such replicas compare as equal.
			isUnordered := r.LastTerm == 0 && r.LastIndex > 0 && r.node != best.node
			mayDiffer := r.IsDivergent || r.Role == roleRemoved && best.Loss != nil
			hasConflict = hasConflict || r.IsConflicting || isUnordered || mayDiffer && compareReplicas(r, best) < 0
		}
	}
	if !hasConflict {
		return nil
	}
	return nodes
}

func (replicas groupReplicas) needsRecovery() bool {
	return !slices.ContainsFunc(replicas, func(r locatedReplica) bool { return r.Leader != "" }) ||
		slices.ContainsFunc(replicas, func(r locatedReplica) bool {
			return r.IsConflicting || r.isLeader() && (r.Loss != nil || len(r.WaitingFor) > 0)
		})
}

// planGroup requires a replica.
func (replicas groupReplicas) planGroup(sourceNode string) *adminv1.GroupRecovery {
	source, conflictingNodes := replicas.selectBest(), replicas.listConflictingNodes()
	if sourceNode != "" {
		index := slices.IndexFunc(replicas, func(r locatedReplica) bool { return r.node == sourceNode })
		if index < 0 {
			return &adminv1.GroupRecovery{Group: source.Group, Node: sourceNode, IsEmpty: true}
		}
		source, conflictingNodes = replicas[index], nil
	}
	return &adminv1.GroupRecovery{Group: source.Group, Node: source.node, IsEmpty: !source.hasData(), LogTime: source.LogTime,
		Loss: source.Loss, IsDamaged: source.IsCheckpointDamaged, ConflictingNodes: conflictingNodes}
}

// PlanRecovery returns an element for each group that cannot serve on nodes, which must not be empty. Each continues
// from its best replica, or from sourceNode unless that is "".
func PlanRecovery(groups []string, nodes []*adminv1.NodeStatus, sourceNode string) (plan []*adminv1.GroupRecovery) {
	replicasByGroup, replicaCounts := collectReplicas(nodes), map[string]int{}
	for _, node := range nodes {
		replicaCounts[node.Name] = len(node.Replicas)
	}
	for _, group := range groups {
		switch replicas := replicasByGroup[group]; {
		case !replicas.needsRecovery():
		case len(replicas) > 0:
			plan = append(plan, replicas.planGroup(sourceNode))
		default:
			host := slices.MinFunc(nodes, func(left, right *adminv1.NodeStatus) int {
				return cmp.Compare(replicaCounts[left.Name], replicaCounts[right.Name])
			})
			replicaCounts[host.Name]++
			plan = append(plan, &adminv1.GroupRecovery{Group: group, Node: cmp.Or(sourceNode, host.Name), IsEmpty: true})
		}
	}
	for _, group := range plan {
		for _, node := range nodes {
			group.Generation = max(group.Generation, node.ForcedRecoveries[group.Group].GetGeneration())
		}
	}
	return plan
}

// ListConflictingGenerations returns the generations that a recovery of group gives up besides the group's own.
func ListConflictingGenerations(group string, nodes []*adminv1.NodeStatus) (generations []uint64) {
	for _, r := range collectReplicas(nodes)[group] {
		if r.IsConflicting {
			generations = append(generations, r.generation)
		}
	}
	return generations
}

// HasSeveralSites reports whether nodes can store two replicas of a group.
func HasSeveralSites(nodes []*adminv1.NodeStatus) bool {
	return slices.ContainsFunc(nodes, func(node *adminv1.NodeStatus) bool { return node.Site != nodes[0].Site })
}

// CheckRecovery fails if request would discard commits that its plan did not show: those of another recovery, of
// a leader that serves, or of a better replica. source is the status of the request's node.
func CheckRecovery(request *adminv1.RecoverGroupRequest, source *adminv1.NodeStatus, nodes []*adminv1.NodeStatus) error {
	nodes = append(slices.DeleteFunc(slices.Clone(nodes), func(node *adminv1.NodeStatus) bool {
		return node.Instance != source.Instance || node.Name == source.Name
	}), source)
	group := request.Group
	generation := min(request.Generation, source.ForcedRecoveries[group].GetGeneration())
	for _, node := range nodes {
		switch recovery := node.ForcedRecoveries[group]; {
		case recovery.GetIsPending() && node.Name != source.Name:
			return fmt.Errorf("another recovery of group %s is in progress on node %s", group, node.Name)
		case recovery.GetGeneration() > generation:
			return fmt.Errorf("another recovery has already continued group %s: node %s has generation %d, expected %d",
				group, node.Name, recovery.GetGeneration(), generation)
		}
	}
	return collectReplicas(nodes)[group].checkSource(request)
}

func (replicas groupReplicas) checkSource(request *adminv1.RecoverGroupRequest) error {
	if len(replicas) == 0 {
		return nil
	}
	source := locatedReplica{ReplicaStatus: &adminv1.ReplicaStatus{}}
	for _, r := range replicas {
		if r.isLeader() && !r.IsRefusing {
			return fmt.Errorf("group %s has a leader that serves, on node %s", request.Group, r.node)
		}
		if r.node == request.Node {
			source = r
		}
	}
	if nodes := replicas.listConflictingNodes(); len(nodes) > 0 && !request.IsSourceNamed {
		return fmt.Errorf("the replicas of group %s on %s may have different commits; name the one to keep with --from",
			request.Group, strings.Join(nodes, ", "))
	}
	if replicas.isRedundantCopy(source) {
		return fmt.Errorf("node %s has only a copy of another node's replica of group %s, which may lack commits that the node has acknowledged; name one of %s with --from",
			request.Node, request.Group, strings.Join(replicas.listConflictingNodes(), ", "))
	}
	if node := replicas.findLaterReplica(source); node != "" {
		return fmt.Errorf("node %s has later commits of group %s than node %s, on the same side of the conflict; name %[1]s with --from",
			node, request.Group, request.Node)
	}
	isChosen := request.IsSourceNamed && source.hasData()
	if best := replicas.selectBest(); !isChosen && best.hasData() && compareReplicas(source, best) < 0 {
		return fmt.Errorf("node %s has a better replica of group %s than node %s", best.node, request.Group, request.Node)
	}
	return nil
}
