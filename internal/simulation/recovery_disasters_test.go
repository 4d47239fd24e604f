package simulation_test

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// disasters has the faults of a recoverySweep. Each runs under load, and sets recoverySweep.lost.
var disasters = []struct {
	name   string
	inject func(*recoverySweep)
}{
	{"election", (*recoverySweep).loseNewLeader},
	{"promotion", (*recoverySweep).loseVotersDuringMove},
	{"partition", (*recoverySweep).loseMajoritySide},
	{"witness", (*recoverySweep).loseOnlyWitness},
	{"damage", (*recoverySweep).loseIntactReplicas},
	{"partition", (*recoverySweep).loseMajoritySide},
}

// drawGroup selects a group with one of roles, and returns its voters. The first one leads.
func (s *recoverySweep) drawGroup(roles ...topology.Role) (leader, second, third ident.NodeID) {
	groups := slices.DeleteFunc(slices.Clone(s.topology.Groups), func(group topology.Group) bool { return !slices.Contains(roles, group.Role) })
	group := groups[s.random.IntN(len(groups))]
	s.group, s.victims = group.ID, group.Descriptor.Voters
	s.runLoadFor(300 * time.Millisecond)
	return s.victims[0], s.victims[1], s.victims[2]
}

func (s *recoverySweep) runLoadFor(duration time.Duration) {
	for end := s.GetTime() + duration; s.GetTime() < end; {
		s.runLoad(50 * time.Millisecond)
	}
}

// runLoadUntil checks isDone after each event, and gives up after 10 s.
func (s *recoverySweep) runLoadUntil(isDone func() bool) {
	for end := s.GetTime() + 10*time.Second; s.GetTime() < end && !s.RunUntil(s.DrawDuration(16*time.Millisecond), isDone); {
		if node := s.drawNode(); node.IsRunning() {
			s.submitWrite(node)
		}
	}
}

func (s *recoverySweep) getReplica(node ident.NodeID) consensus.GroupStatus {
	for _, replica := range s.GetNode(node).GetEngine().GetStatus().Groups {
		if replica.Group == s.group {
			return replica
		}
	}
	return consensus.GroupStatus{}
}

// loseNewLeader lets a leader log entries alone. Its successor is lost once a follower has its first entry.
func (s *recoverySweep) loseNewLeader() {
	leader, second, third := s.drawGroup(topology.RoleCoordinator)
	s.cutLinks(leader, second, third)
	s.runLoadFor(100 * time.Millisecond)
	term := s.getReplica(leader).Term
	s.GetNode(leader).Crash(false)
	s.restoreLinks(leader, second, third)
	s.runLoadUntil(func() bool { return min(s.getReplica(second).LastTerm, s.getReplica(third).LastTerm) > term })
	if s.getReplica(third).Role == consensus.RoleLeader {
		second, third = third, second
	}
	s.GetLink(second, third).Cut()
	s.runLoadFor(150 * time.Millisecond)
	s.loseNodes(second)
	s.GetLink(second, third).Restore()
	s.GetNode(leader).Start()
}

// loseVotersDuringMove loses two voters once the third knows of a fourth. The leader reaches only the second in time.
func (s *recoverySweep) loseVotersDuringMove() {
	leader, second, third := s.drawGroup(topology.RoleShard)
	target := s.GetNodes()[slices.IndexFunc(s.GetNodes(), func(node *harness.Node) bool {
		return s.topology.FindSiteIndex(s.victims, s.topology.GetNode(node.GetID()).Site) < 0
	})].GetID()
	others := slices.DeleteFunc(slices.Clone(s.GetNodes()), func(node *harness.Node) bool { return node.GetID() == leader || node.GetID() == second })
	for _, node := range others {
		s.GetLink(leader, node.GetID()).Fault.ExtraDelay = 60 * time.Millisecond
	}
	s.GetNode(leader).GetEngine().RequestPlacement(consensus.PlacementRequest{Group: s.group, Previous: s.victims, Next: []ident.NodeID{leader, second, target}})
	isPromoted := func() bool {
		return len(s.GetNode(third).GetEngine().GetTopology().GetGroup(s.group).Descriptor.Voters) == 4
	}
	// Transactions spread evidence of the lost entries.
	if s.random.IntN(2) == 0 {
		s.RunUntil(waitTimeout, isPromoted)
	}
	s.runLoadUntil(isPromoted)
	for _, node := range others {
		link := s.GetLink(leader, node.GetID())
		link.Hold()
		link.Fault.ExtraDelay = 0
		// The frames in flight are lost.
		s.Schedule(100*time.Millisecond, func() { link.TakeHeld() })
	}
	s.committedIndex = s.getReplica(leader).CommitIndex
	s.loseNodes(leader, second)
	s.RunFor(100 * time.Millisecond)
}

// loseMajoritySide separates a leader from its followers, each with some other nodes, and then loses the followers.
func (s *recoverySweep) loseMajoritySide() {
	leader, second, third := s.drawGroup(topology.RoleCoordinator, topology.RoleShard)
	minority, majority := []ident.NodeID{leader}, []ident.NodeID{second, third}
	for _, node := range s.GetNodes() {
		if id := node.GetID(); slices.Contains(s.victims, id) {
			continue
		} else if s.random.IntN(2) == 0 {
			minority = append(minority, id)
		} else {
			majority = append(majority, id)
		}
	}
	s.cutLinks(leader, second, third)
	s.runLoadFor(100 * time.Millisecond)
	for _, node := range minority {
		s.cutLinks(node, majority...)
	}
	if s.random.IntN(2) == 0 {
		s.GetNode(leader).Pause()
	}
	s.runLoadFor(time.Second + s.DrawDuration(time.Second))
	s.loseNodes(second, third)
	s.restoreLinks(leader, second, third)
	for _, node := range minority {
		s.restoreLinks(node, majority...)
	}
	s.RunFor(s.DrawDuration(time.Second))
	s.GetNode(leader).Resume()
}

// loseOnlyWitness restarts all nodes but one on earlier disks. That one is lost, and is no member of the group.
func (s *recoverySweep) loseOnlyWitness() {
	s.drawGroup(topology.RoleShard)
	witness := s.GetNodes()[slices.IndexFunc(s.GetNodes(), func(node *harness.Node) bool { return !slices.Contains(s.victims, node.GetID()) })]
	disks := map[*harness.Node]*memdisk.Disk{}
	for _, node := range s.GetNodes() {
		disks[node] = node.CloneDisk()
	}
	s.runLoadFor(300 * time.Millisecond)
	s.committedIndex = s.getReplica(s.victims[0]).CommitIndex
	s.loseNodes(witness.GetID())
	for _, node := range s.GetNodes() {
		node.Crash(true)
	}
	for _, node := range s.GetNodes() {
		if node != witness {
			node.ReplaceDisk(disks[node])
			node.Start()
			s.oldDisks = append(s.oldDisks, node.GetID())
		}
	}
	s.RunFor(2 * time.Second)
}

// loseIntactReplicas leaves a shard one replica, whose checkpoint has lost its records.
func (s *recoverySweep) loseIntactReplicas() {
	leader, second, third := s.drawGroup(topology.RoleShard)
	commitIndex := s.getReplica(third).CommitIndex
	s.pollUntil("a checkpoint", func() bool { return s.getReplica(third).CheckpointIndex >= commitIndex })
	s.loseNodes(leader, second)
	source := s.GetNode(third)
	source.Crash(true)
	keys := consensus.GetKeyRange(s.group)
	source.GetDisk().DamageRange(storage.KeyRange{Lower: append(keys.Lower, 0), Upper: keys.Upper})
	source.GetDisk().Scrub()
	source.Start()
	s.losesSecondVoter = true
}
