package balancing

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
)

const (
	// A node is busy above maxUtilization, and its disk is full above maxDiskUse.
	maxUtilization, maxDiskUse = 0.7, 0.8
	// minGain is how far the target must stay below the source's present value. The reverse operation then has no gain.
	minGain = 0.15
	// A busy machine below saturatedUtilization gives work only to one that is minSpread less busy. Machines under an even
	// load differ by less, and each operation pauses a shard (journal/bug-placement-changes-under-even-load.md).
	saturatedUtilization, minSpread = 0.9, 0.5
	// A replica below minMovedCores does not move for load, and one below minMovedDiskShare not for disk use.
	minMovedCores, minMovedDiskShare = 0.05, 0.02
	// A shard is split above minSplitCores, unless one key or affinity has maxHottestShare of its accesses.
	minSplitCores, maxHottestShare = 0.4, 0.5
	// maxShardsPerExecutor bounds the shards of a site, because they never merge.
	maxShardsPerExecutor = 2
	// A site gets a coordinator only if each existing one costs at least minCoordinatorCores. A machine is otherwise
	// busy with other work, or the clients do not use the coordinators that exist.
	minCoordinatorCores = 0.15
)

// Kind selects what an Operation does.
type Kind uint8

// The kinds of operations.
const (
	KindMove Kind = iota + 1
	KindSplit
	KindAddCoordinator
)

// Operation gives the node Target a replica of Group, half of Group, or a new coordinator beside Group.
type Operation struct {
	Kind                  Kind
	Group, Source, Target string
	Reason                string
}

// String describes the operation for an operator, without its reason.
func (o Operation) String() string {
	switch o.Kind {
	case KindMove:
		return fmt.Sprintf("move %s from %s to %s", o.Group, o.Source, o.Target)
	case KindSplit:
		return fmt.Sprintf("split %s onto %s", o.Group, o.Target)
	default:
		return "add a coordinator on " + o.Target
	}
}

// SelectOperation returns the most urgent operation that would gain, or nil. It depends only on its arguments, and
// omits each operation with the Kind and Group of an element of excluded.
func SelectOperation(site Site, excluded ...Operation) *Operation {
	for _, proposeOperations := range []func(*selection, *Node, Replica){proposeForDisk, proposeForGrowth, proposeForLoad, proposeForLateness} {
		s := selection{site: site, excluded: excluded}
		for index := range site {
			for _, replica := range site[index].Replicas {
				proposeOperations(&s, &site[index], replica)
			}
		}
		if s.best != nil {
			return s.best
		}
	}
	return nil
}

// selection keeps the proposal with the highest priority.
type selection struct {
	site     Site
	excluded []Operation
	best     *Operation
	priority float64
}

// proposal is an operation without a target.
type proposal struct {
	kind     Kind
	source   *Node
	replica  Replica
	added    demand
	priority float64
	// isGain reports whether the target would be better than the source.
	isGain func(target *Node) bool
	reason string
}

// addProposal takes the least utilized target, and ignores p if there is none.
func (s *selection) addProposal(p proposal) {
	isExcluded := slices.ContainsFunc(s.excluded, func(o Operation) bool { return o.Kind == p.kind && o.Group == p.replica.Name })
	if isExcluded || s.best != nil && p.priority <= s.priority {
		return
	}
	var best *Node
	for index := range s.site {
		target := &s.site[index]
		if target != p.source && p.isAllowedOn(target) && p.isGain(target) &&
			(best == nil || target.predictUtilization(p.added) < best.predictUtilization(p.added)) {
			best = target
		}
	}
	if best != nil {
		s.best = &Operation{Kind: p.kind, Group: p.replica.Name, Source: p.source.Name, Target: best.Name, Reason: p.reason}
		s.priority = p.priority
	}
}

// isAllowedOn excludes a target from which the rule for disks or for lateness would move the replica again.
func (p proposal) isAllowedOn(target *Node) bool {
	if target.CoreCount == 0 || target.IsLate ||
		target.predictDiskUse(p.added) > maxDiskUse && target.getDiskShare(p.added.storedBytes) >= minMovedDiskShare {
		return false
	}
	leaderCount, _ := target.sumLeaders(p.added.role)
	switch p.kind {
	case KindSplit:
		return leaderCount < maxShardsPerExecutor*target.getExecutorCount(topology.RoleShard)
	case KindAddCoordinator:
		return leaderCount == 0
	default:
		return true
	}
}

// hasProcessorCapacity excludes a target from which the rule for load would move the replica again.
func hasProcessorCapacity(target *Node, added demand) bool {
	return added.cores < minMovedCores || target.predictUtilization(added) <= maxUtilization
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) }

// proposeForDisk moves the largest replica off a full disk. It splits a shard that is too large to move.
func proposeForDisk(s *selection, source *Node, replica Replica) {
	use, share := source.getDiskShare(source.UsedDiskBytes), source.getDiskShare(replica.StoredBytes)
	// A split needs IsMovable too, because the source's disk shows its effect only after a compaction.
	if use <= maxDiskUse || share < minMovedDiskShare || !replica.IsMovable {
		return
	}
	propose := func(kind Kind, added demand, priority float64) {
		s.addProposal(proposal{kind: kind, source: source, replica: replica, added: added, priority: priority,
			reason: fmt.Sprintf("the disk of %s is %s full, and the replica takes %s of it", source.Name, formatPercent(use), formatPercent(share)),
			isGain: func(target *Node) bool {
				return target.DiskBytes > 0 && target.predictDiskUse(added) <= use-minGain && hasProcessorCapacity(target, added)
			}})
	}
	whole := source.estimateDemand(replica)
	// Any move precedes any split, which cannot be undone.
	propose(KindMove, whole, 1+share)
	if replica.IsSplittable {
		propose(KindSplit, whole.scaleBy(0.5), share)
	}
}

// proposeToRelieve adds p for a target that would stay minGain below utilization. isExecutorBusy is false if only the load of
// the source's machine calls for p.
func (s *selection) proposeToRelieve(p proposal, utilization float64, isExecutorBusy bool) {
	p.isGain = func(target *Node) bool {
		isUneven := isExecutorBusy || utilization >= saturatedUtilization || target.getMachineUtilization() <= utilization-minSpread
		return isUneven && target.predictUtilization(p.added) <= utilization-minGain
	}
	if !p.source.HasLoadFallen {
		s.addProposal(p)
	}
}

// proposeForGrowth divides the work of the costliest shard or coordinator.
func proposeForGrowth(s *selection, source *Node, replica Replica) {
	if replica.IsPreferred && replica.Role == topology.RoleCoordinator {
		proposeCoordinator(s, source, replica)
	}
	whole, cores := source.estimateDemand(replica), replica.LeaderCores
	// On a busy machine, the shard's messages and writes limit it as its executor does.
	if source.getMachineUtilization() > maxUtilization {
		cores = whole.cores
	}
	if replica.IsSplittable && cores > minSplitCores && replica.HottestShare < maxHottestShare {
		s.proposeToRelieve(proposal{kind: KindSplit, source: source, replica: replica, added: whole.scaleBy(0.5), priority: whole.cores,
			reason: fmt.Sprintf("the shard uses %s of a core on %s", formatPercent(cores), source.Name)},
			source.getUtilization(replica), replica.LeaderCores > minSplitCores)
	}
}

func proposeCoordinator(s *selection, source *Node, replica Replica) {
	var count, utilizationSum float64
	for index := range s.site {
		node := &s.site[index]
		for _, other := range node.Replicas {
			if !other.IsPreferred || other.Role != topology.RoleCoordinator {
				continue
			}
			if node.estimateDemand(other).cores < minCoordinatorCores {
				return
			}
			count, utilizationSum = count+1, utilizationSum+node.getUtilization(other)
		}
	}
	if whole, utilization := source.estimateDemand(replica), utilizationSum/count; utilization > maxUtilization {
		s.proposeToRelieve(proposal{kind: KindAddCoordinator, source: source, replica: replica,
			added: whole.scaleBy(count / (count + 1)), priority: whole.cores,
			reason: fmt.Sprintf("the nodes of the site's coordinators are %s busy", formatPercent(utilization))},
			utilization, source.getExecutorUtilization(replica) > maxUtilization)
	}
}

// proposeForLoad moves the costliest replica that fits elsewhere off the busiest node.
func proposeForLoad(s *selection, source *Node, replica Replica) {
	added, utilization := source.estimateDemand(replica), source.getUtilization(replica)
	if replica.IsMovable && utilization > maxUtilization && added.cores >= minMovedCores {
		s.proposeToRelieve(proposal{kind: KindMove, source: source, replica: replica, added: added, priority: utilization * added.cores,
			reason: fmt.Sprintf("%s is %s busy, and the replica uses %s of a core", source.Name, formatPercent(utilization), formatPercent(added.cores))},
			utilization, source.getExecutorUtilization(replica) > maxUtilization)
	}
}

// proposeForLateness moves the replicas of a late machine, the preferred leaders first.
func proposeForLateness(s *selection, source *Node, replica Replica) {
	if !source.StaysLate || !replica.IsMovable {
		return
	}
	added := source.estimateDemand(replica)
	priority := added.cores
	if replica.IsPreferred {
		priority++
	}
	s.addProposal(proposal{kind: KindMove, source: source, replica: replica, added: added, priority: priority,
		reason: fmt.Sprintf("%s stays late, by %s a message", source.Name, source.Lateness.Round(100*time.Microsecond)),
		isGain: func(target *Node) bool {
			return target.Lateness > 0 && health.IsMuchLater(source.Lateness, target.Lateness) && hasProcessorCapacity(target, added)
		}})
}
