package balancing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// survey has the reports of one moment. A node that did not answer is absent.
type survey map[ident.NodeID]*Report

// takeSurvey asks the nodes of site, and then the leaders elsewhere whose load matters here: those of the groups that
// prefer a node of the site, and those of the followers on a busy machine.
func takeSurvey(cluster Cluster, layout *topology.Topology, site *topology.Site) survey {
	result := survey(cluster.FetchReports(site.Nodes))
	leaders := map[ident.NodeID]bool{}
	for id, report := range result {
		isBusy := report.BusyCores > maxUtilization*float64(report.CoreCount)
		for _, replica := range report.Replicas {
			group := layout.GetGroup(replica.Group)
			if group != nil && layout.HasNode(replica.Leader) && !slices.Contains(site.Nodes, replica.Leader) &&
				(isBusy || group.Descriptor.Placement[0] == id) {
				leaders[replica.Leader] = true
			}
		}
	}
	maps.Copy(result, cluster.FetchReports(slices.Sorted(maps.Keys(leaders))))
	return result
}

// findLeaderReport returns the zero value unless a voter of group reports that it leads.
func (s survey) findLeaderReport(group *topology.Group) ReplicaReport {
	for _, id := range group.Replicas {
		if replica := s[id].findReplica(group.ID); replica.Leader == id {
			return replica
		}
	}
	return ReplicaReport{}
}

// describeOutage returns "" unless a voter is silent. A node without one, which may not have started yet, does not count.
func (s survey) describeOutage(layout *topology.Topology, site *topology.Site) string {
	isVoter := map[ident.NodeID]bool{}
	for index := range layout.Groups {
		for _, id := range layout.Groups[index].Replicas {
			isVoter[id] = true
		}
	}
	for _, id := range site.Nodes {
		silent := []ident.NodeID{id}
		if s[id] != nil {
			silent = s[id].SilentPeers
		}
		if index := slices.IndexFunc(silent, func(peer ident.NodeID) bool { return isVoter[peer] }); index >= 0 {
			return describeSilence(layout.GetNode(silent[index]).Name)
		}
	}
	return ""
}

func describeSilence(nodeName string) string { return "node " + nodeName + " does not answer" }

// describeRecovery returns "" unless a node with a replica is not ready.
func (s survey) describeRecovery(layout *topology.Topology, site *topology.Site) string {
	for _, id := range site.Nodes {
		if report := s[id]; report != nil && !report.IsReady && len(report.Replicas) > 0 {
			return fmt.Sprintf("node %s is not ready", layout.GetNode(id).Name)
		}
	}
	return ""
}

// describeChange returns "" unless a group with a member on the site is being split, moved or repaired.
func describeChange(layout *topology.Topology, site int) string {
	for index := range layout.Groups {
		group := &layout.Groups[index]
		if layout.FindSiteIndex(group.Descriptor.ListMembers(), site) >= 0 && (!group.Descriptor.IsStable() || layout.IsSplitUnfinished(group.ID)) {
			return group.Name + " is changing"
		}
	}
	return ""
}

// window has a site's last surveys, oldest first.
type window []survey

// averageNode returns nil unless the node has answered every survey and was ready in the last.
func (w window) averageNode(layout *topology.Topology, id ident.NodeID) *Node {
	if slices.ContainsFunc(w, func(s survey) bool { return s[id] == nil }) || !w[len(w)-1][id].IsReady {
		return nil
	}
	last, weight := w[len(w)-1][id], 1/float64(len(w))
	node := &Node{Name: layout.GetNode(id).Name, CoreCount: last.CoreCount, ShardExecutorCount: last.ShardExecutorCount,
		RootExecutorCount: last.RootExecutorCount, DiskBytes: last.DiskBytes, UsedDiskBytes: last.UsedDiskBytes, Lateness: last.Lateness}
	for _, s := range w {
		node.BusyCores += weight * s[id].BusyCores
		node.IsLate = node.IsLate || s[id].IsLate
	}
	node.HasLoadFallen = last.BusyCores < fallenLoadRatio*node.BusyCores
	for _, reported := range last.Replicas {
		group := layout.GetGroup(reported.Group)
		if group == nil || !group.Descriptor.HasVoter(id) {
			continue
		}
		replica := Replica{Group: group.ID, Name: group.Name, Role: group.Role, IsPreferred: group.Descriptor.Placement[0] == id,
			StoredBytes: reported.StoredBytes}
		for _, s := range w {
			leader := s.findLeaderReport(group)
			replica.LeaderCores += weight * leader.BusyCores
			replica.HottestShare = max(replica.HottestShare, leader.HottestShare)
			if replica.IsPreferred && leader.Leader != id {
				node.BusyCores += weight * leader.BusyCores
			}
		}
		isShard, isPlaced := group.Role == topology.RoleShard, group.Descriptor.IsPlaced()
		// A coordinator hands over only once its holds have ended. A follower that leads is standing in for a slow node.
		replica.IsMovable = isPlaced && (replica.IsPreferred && isShard || !replica.IsPreferred && reported.Leader != id)
		replica.IsSplittable = isPlaced && isShard && replica.IsPreferred
		node.Replicas = append(node.Replicas, replica)
	}
	// The wait of a shard for a processor counts as its busy time, so the sum could exceed the machine.
	node.BusyCores = min(node.BusyCores, float64(node.CoreCount))
	return node
}

// averageLeaderCores returns 0 for a nil group.
func (w window) averageLeaderCores(group *topology.Group) (cores float64) {
	for _, s := range w {
		if group != nil {
			cores += s.findLeaderReport(group).BusyCores / float64(len(w))
		}
	}
	return cores
}
