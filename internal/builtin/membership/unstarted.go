package membership

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// replaceUnstartedVoters returns the changes that stand for those of moves which no leader will ever execute, because
// their group has never started and waits for the source. Each changes one initial voter. For the group that is like
// the replacement of a disk: the target votes only after both others have reported under the new descriptor (rule F10).
func (c Controller) replaceUnstartedVoters(moves []move) (changes []topology.Change) {
	for _, m := range moves {
		if c.isUnstarted(m) && c.Cluster.ProbeNode(m.target).IsAnswering {
			voters := [topology.ReplicaCount]string(c.Topology.GetNodeNames(m.group.Descriptor.Placement))
			voters[m.index] = c.Topology.GetNode(m.target).Name
			changes = append(changes, topology.Change{Kind: topology.ChangeRecordVoters, Group: m.group.Name, Voters: voters})
		}
	}
	return changes
}

// isUnstarted requires that both other voters have run since the group's creation. An empty disk is in term 0 too, and
// its node may have formed a quorum with the source.
func (c Controller) isUnstarted(m move) bool {
	d := &m.group.Descriptor
	source := d.Placement[m.index]
	if d.Epoch != 0 || !c.Cluster.ProbeNode(source).IsSuspected {
		return false
	}
	for _, node := range excludeNodes(d.Voters, source) {
		state := c.fetchState(node)
		if state == nil || state.Version != c.Topology.GetVersion() {
			return false
		}
		replica, exists := state.Replicas[m.group.ID]
		if !exists || replica.Term != 0 || !replica.HasBeenCurrent {
			return false
		}
	}
	return true
}
