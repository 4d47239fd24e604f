package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/progress"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// DataStatus tells whose data a node has, and whether any is known to be missing.
type DataStatus struct {
	Instance instance.ID
	// AwaitedPeers has the nodes that a node without a valid Instance has not heard.
	AwaitedPeers []ident.NodeID
	// Progress has an element for each replica.
	Progress map[ident.GroupID]progress.Status
	// UnfinishedRestore is the ID of the backup whose restore one of the node's shards waits for, or "".
	UnfinishedRestore string
}

func (e *Engine) addDataStatus(status *Status) {
	status.Instance, status.Progress = e.instance.Own, make(map[ident.GroupID]progress.Status, len(e.machines))
	if !status.Instance.IsValid() {
		status.IsReady, status.AwaitedPeers = false, e.instance.ListSilent(e.listInstancePeers())
	}
	for _, m := range e.machines {
		replica := e.progress.GetStatus(m.group)
		status.Progress[m.group] = replica
		status.IsReady = status.IsReady && !replica.IsRefusing
		status.IsSettled = status.IsSettled && !replica.NeedsEvidence
	}
}

// addRestoreStatus skips a replica that cannot read its marker, which fails at its next call.
func (e *Executor) addRestoreStatus(status *Status) {
	for _, replica := range e.shards {
		marker, err := replica.GetRestoreMarker()
		if err == nil && marker.IsUnfinished() && slices.Contains(e.env.Topology.GetGroup(replica.GetGroup()).Replicas, e.env.Self) {
			status.IsReady, status.IsSettled, status.UnfinishedRestore = false, false, marker.BackupID
		}
	}
}

// AcceptLoss is the operator's decision that group, which this node leads, serves again without its lost entries.
func (e *Engine) AcceptLoss(group ident.GroupID) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return e.ports[coordinatorIndex].executor.newStopped()
	}
	defer e.wakeDriver()
	return e.progress.AcceptLoss(group)
}
