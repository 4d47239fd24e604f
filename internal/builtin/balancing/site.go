package balancing

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// followerCostRatio is the cost of a follower relative to that of its leader.
	followerCostRatio = 0.25
	// maxOverheadRatio bounds the machine's time that is attributed to each second of an executor. The rest of a busier
	// machine's time belongs to a relay or to other processes, and does not move with a replica.
	maxOverheadRatio = 2.5
	// fallenLoadRatio defines Node.HasLoadFallen.
	fallenLoadRatio = 2.0 / 3
)

// Site has the answering nodes of one site. Their loads are means over the planner's window.
type Site []Node

// Node has the fields of a Report, with the load of a shard that another node leads added to its preferred leader.
type Node struct {
	Name                                  string
	CoreCount                             int
	BusyCores                             float64
	ShardExecutorCount, RootExecutorCount int
	DiskBytes, UsedDiskBytes              uint64
	Lateness                              time.Duration
	// IsLate reports that the node was late in a survey of the window, and StaysLate that it was for lateTimeout.
	IsLate, StaysLate bool
	// HasLoadFallen reports that the last survey had less than fallenLoadRatio of the window's mean load.
	HasLoadFallen bool
	Replicas      []Replica
}

// Replica is a voter on a Node.
type Replica struct {
	Group ident.GroupID
	Name  string
	Role  topology.Role
	// IsPreferred reports that the replica is the first of its group's placement.
	IsPreferred bool
	// LeaderCores is ReplicaReport.BusyCores of the group's leader, wherever that is.
	LeaderCores  float64
	HottestShare float64
	StoredBytes  uint64
	// IsMovable and IsSplittable are false while the planner's history or the group's state forbids the operation.
	IsMovable, IsSplittable bool
}

// demand is what a replica, or a part of one, needs of a node.
type demand struct {
	role topology.Role
	// executorCores is the part of cores that must run on an executor of role.
	cores, executorCores float64
	storedBytes          uint64
}

func (d demand) scaleBy(factor float64) demand {
	return demand{d.role, d.cores * factor, d.executorCores * factor, uint64(float64(d.storedBytes) * factor)}
}

func (r Replica) getWeight() float64 {
	if r.IsPreferred {
		return r.LeaderCores
	}
	return r.LeaderCores * followerCostRatio
}

// estimateDemand divides the busy time of the machine among the node's replicas by their weights.
func (n *Node) estimateDemand(replica Replica) demand {
	result := demand{role: replica.Role, storedBytes: replica.StoredBytes}
	if replica.IsPreferred {
		result.executorCores = replica.LeaderCores
	}
	var weightSum float64
	for _, other := range n.Replicas {
		weightSum += other.getWeight()
	}
	if weightSum > 0 {
		result.cores = replica.getWeight() * min(max(n.BusyCores/weightSum, 1), maxOverheadRatio)
	}
	return result
}

// sumLeaders returns the number of the preferred leaders of role on the node, and their time on its executors.
func (n *Node) sumLeaders(role topology.Role) (count int, cores float64) {
	for _, replica := range n.Replicas {
		if replica.IsPreferred && replica.Role == role {
			count, cores = count+1, cores+replica.LeaderCores
		}
	}
	return count, cores
}

func (n *Node) getExecutorCount(role topology.Role) int {
	if role == topology.RoleShard {
		return max(n.ShardExecutorCount, 1)
	}
	return max(n.RootExecutorCount, 1)
}

func (n *Node) getMachineUtilization() float64 { return n.BusyCores / float64(max(n.CoreCount, 1)) }

// predictUtilization returns that of the machine, or of the executors that added needs, after the node has taken added.
func (n *Node) predictUtilization(added demand) float64 {
	utilization := (n.BusyCores + added.cores) / float64(max(n.CoreCount, 1))
	if added.executorCores == 0 {
		return utilization
	}
	_, cores := n.sumLeaders(added.role)
	return max(utilization, (cores+added.executorCores)/float64(n.getExecutorCount(added.role)), added.executorCores)
}

// getUtilization returns that of the machine, or of the executors that replica, which is on the node, uses.
func (n *Node) getUtilization(replica Replica) float64 {
	return max(n.getMachineUtilization(), n.getExecutorUtilization(replica))
}

// getExecutorUtilization returns 0 for a follower.
func (n *Node) getExecutorUtilization(replica Replica) float64 {
	if !replica.IsPreferred {
		return 0
	}
	_, cores := n.sumLeaders(replica.Role)
	// One group uses one executor.
	return max(cores/float64(n.getExecutorCount(replica.Role)), replica.LeaderCores)
}

// getDiskShare returns byteCount relative to the node's disk, or 0 if its size is unknown.
func (n *Node) getDiskShare(byteCount uint64) float64 {
	if n.DiskBytes == 0 {
		return 0
	}
	return float64(byteCount) / float64(n.DiskBytes)
}

func (n *Node) predictDiskUse(added demand) float64 {
	return n.getDiskShare(n.UsedDiskBytes + added.storedBytes)
}
