package engine

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/progress"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// DataStatus tells whose data a node has, and whether any is known to be missing.
type DataStatus struct {
	Instance instance.ID
	// AwaitedPeers has the nodes that a node without a valid Instance has not heard.
	AwaitedPeers []ident.NodeID
	Integrity    storage.Integrity
	// DivergedGroups is the result of consensus.Host.ListDivergedGroups.
	DivergedGroups []ident.GroupID
	Recoveries     []consensus.RecoveryState
	// IsTopologyConfirmed is the result of progress.Tracker.IsTopologyConfirmed.
	IsTopologyConfirmed bool
	// Progress has an element for each replica.
	Progress map[ident.GroupID]progress.Status
	// UnfinishedRestore is the ID of the backup whose restore one of the node's shards waits for, or "".
	UnfinishedRestore string
}

func (e *Engine) addDataStatus(status *Status) {
	status.Integrity, status.DivergedGroups = e.store.GetIntegrity(), e.host.ListDivergedGroups()
	status.Instance, status.Progress = e.instance.Own, make(map[ident.GroupID]progress.Status, len(e.machines))
	status.Recoveries, status.IsTopologyConfirmed = e.host.ListRecoveries(), e.progress.IsTopologyConfirmed()
	if !status.Instance.IsValid() {
		status.IsReady, status.AwaitedPeers = false, e.instance.ListSilent(e.listInstancePeers())
	}
	for _, m := range e.machines {
		replica := e.progress.GetStatus(m.group)
		status.Progress[m.group] = replica
		// A learner passes through a loss that was accepted later in the log.
		status.IsReady = status.IsReady && (!replica.IsRefusing && !replica.IsSettling || !e.host.GetDescriptor(m.group).HasVoter(e.self))
		status.IsSettled = status.IsSettled && !replica.NeedsEvidence
	}
	for index, state := range status.Recoveries {
		status.Recoveries[index].IsPending = state.IsPending || status.Progress[state.Group].IsAccepting
	}
}

// addRestoreStatus skips a replica that cannot read its marker, which fails at its next call. A failed leader is not ready.
// It requires the engine's mutex, for the followers.
func (e *Executor) addRestoreStatus(status *Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, replica := range e.shards {
		status.IsReady = status.IsReady && !replica.HasFailedLeader()
		marker, err := replica.GetRestoreMarker()
		if err == nil && marker.IsUnfinished() && slices.Contains(e.env.Topology.GetGroup(replica.GetGroup()).Replicas, e.env.Self) {
			status.IsReady, status.IsSettled, status.UnfinishedRestore = false, false, marker.BackupID
		}
	}
}

// RecoveryOptions is what an operator accepts besides the loss of the entries that the source lacks.
type RecoveryOptions struct {
	// ReplacedGenerations are those of the conflicting replicas that the operator gives up.
	ReplacedGenerations []uint64
	// AllowsSingleCopy lets the group serve with one replica while no node of another site answers.
	AllowsSingleCopy bool
	// HasSecondNode reports that another node has answered the operator, so the group waits for a second copy in any case.
	HasSecondNode bool
}

// ForceRecovery is the operator's decision that a known group continues from this node's replica, or from an
// empty one, whatever that lacks. It refuses a group whose leader is known to serve.
func (e *Engine) ForceRecovery(group ident.GroupID, options RecoveryOptions) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	name := e.topology.GetGroup(group).Name
	leader, _ := e.host.GetLeader(group)
	replica := e.progress.GetStatus(group)
	switch {
	case e.isClosed || e.err != nil || !e.instance.Own.IsValid():
		return fmt.Errorf("node %s has stopped or has not joined the cluster", e.topology.GetNode(e.self).Name)
	case leader != 0 && replica.Loss.Witness == 0 && !replica.NeedsEvidence:
		return fmt.Errorf("group %s has a leader that serves", name)
	}
	e.logger.Warn("an operator forced the recovery of a group from this node", "group", name)
	e.host.ForceRecovery(group, options.ReplacedGenerations...)
	e.host.SetSingleCopy(group, options.AllowsSingleCopy, options.HasSecondNode)
	e.wakeDriver()
	return nil
}
