package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// DataStatus tells whose data a node has, and whether any is known to be missing.
type DataStatus struct {
	Instance instance.ID
	// AwaitedPeers has the nodes that a node without a valid Instance has not heard.
	AwaitedPeers []ident.NodeID
	// ForeignNode is the result of lossdetection.Tracker.GetForeignNode.
	ForeignNode ident.NodeID
	Integrity   storage.Integrity
	// DivergedGroups is the result of consensus.Host.ListDivergedGroups.
	DivergedGroups []ident.GroupID
	// Creator identifies the node's data directory and process.
	Creator topology.Creator
	// Progress has an element for each replica.
	Progress map[ident.GroupID]lossdetection.Status
	// UnfinishedRestore is the ID of the backup whose restore one of the node's shards waits for, or "".
	UnfinishedRestore string
	// ShardsAwaitingTopology has the shards for which shard.Replica.AwaitsTopology holds.
	ShardsAwaitingTopology []ident.GroupID
	// IndexFailures has the result of shard.Replica.GetIndexFailure for each shard that has one.
	IndexFailures map[ident.GroupID]string
	// IndexLags has the same of index.FailureStatus.DescribeLag.
	IndexLags map[ident.GroupID]string
}

func (e *Engine) addDataStatus(status *Status) {
	status.Integrity, status.DivergedGroups = e.store.GetIntegrity(), e.host.ListDivergedGroups()
	status.Instance, status.Progress = e.instance.Own, make(map[ident.GroupID]lossdetection.Status, len(e.machines))
	status.Creator, status.ForeignNode = e.describeCreator(), e.progress.GetForeignNode()
	status.IsReady = status.IsReady && status.ForeignNode == 0
	if !status.Instance.IsValid() {
		status.IsReady, status.AwaitedPeers = false, e.instance.ListSilent(e.peers.ListInstancePeers())
	}
	for _, m := range e.machines {
		replica := e.progress.GetStatus(m.group)
		status.Progress[m.group] = replica
		// A learner passes through a loss that was accepted later in the log.
		status.IsReady = status.IsReady && (!replica.IsRefusing && !replica.IsSettling || !e.host.GetDescriptor(m.group).HasVoter(e.self))
		status.IsSettled = status.IsSettled && !replica.NeedsEvidence
	}
}

// addRestoreStatus skips a replica that cannot read its marker, which fails at its next call. A failed leader is not ready.
// It requires the engine's mutex, for the followers.
func (e *Executor) addRestoreStatus(status *Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, replica := range e.shards {
		status.IsReady = status.IsReady && !replica.HasFailedLeader()
		if replica.AwaitsTopology() {
			status.IsReady, status.ShardsAwaitingTopology = false, append(status.ShardsAwaitingTopology, replica.GetGroup())
		}
		if failure := replica.GetIndexFailure(); failure != "" {
			if status.IndexFailures == nil {
				status.IndexFailures = map[ident.GroupID]string{}
			}
			status.IndexFailures[replica.GetGroup()] = failure
		}
		if lag := replica.GetIndexStatus().DescribeLag(); lag != "" {
			if status.IndexLags == nil {
				status.IndexLags = map[ident.GroupID]string{}
			}
			status.IndexLags[replica.GetGroup()] = lag
		}
		marker, err := replica.GetRestoreMarker()
		if err == nil && marker.IsUnfinished() && slices.Contains(e.env.Topology.GetGroup(replica.GetGroup()).Replicas, e.env.Self) {
			status.IsReady, status.IsSettled, status.UnfinishedRestore = false, false, marker.BackupID
		}
	}
}
