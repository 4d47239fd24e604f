package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ExportVisitor receives one item of a replica of group.
type ExportVisitor func(group ident.GroupID, item inspection.ExportedItem) error

// ExportReplicas passes all that is readable of the replicas in node.Log and node.Store to visit, and changes neither. No
// engine may be using them. It returns an error unless that is all their data.
func ExportReplicas(node Config, visit ExportVisitor) error {
	e, err := openReadOnly(node, generation.State{})
	if err != nil {
		return err
	}
	defer e.Close()
	for _, m := range e.machines {
		err = errors.Join(err, e.exportReplica(m, visit))
	}
	return errors.Join(err, e.host.CheckHiddenReplicas(), e.err)
}

// ExportSetAsideReplica is ExportReplicas for the replica of group that is set aside in node.Store. It ignores node.Log.
func ExportSetAsideReplica(node Config, group ident.GroupID, visit ExportVisitor) error {
	var logErr error
	node.Log, logErr = consensus.OpenSetAsideLog(node.Store)
	e, err := openReadOnly(node, generation.State{})
	if err != nil {
		return errors.Join(logErr, err)
	}
	defer e.Close()
	index := slices.IndexFunc(e.machines, func(m *machine) bool { return m.group == group })
	if index < 0 {
		return errors.Join(logErr, fmt.Errorf("the node cannot open the replica of group %d", group))
	}
	err = e.exportReplica(e.machines[index], visit)
	return errors.Join(logErr, err, e.err)
}

func (e *Engine) exportReplica(m *machine, visit ExportVisitor) error {
	err := e.host.ApplyWholeLog(m.group, func() {
		if m.shard != nil {
			m.shard.SkipLostEntries()
		}
	})
	e.lockExecutors()
	defer e.unlockExecutors()
	replica := m.replica.(interface {
		ExportState(func(inspection.ExportedItem) error) error
	})
	err = errors.Join(err, replica.ExportState(func(item inspection.ExportedItem) error { return visit(m.group, item) }))
	if err != nil {
		return fmt.Errorf("export %s: %w", e.topology.GetGroup(m.group).Name, err)
	}
	return nil
}

// ListSetAsideDue returns the groups whose replicas the node has yet to copy to Config.SetAside.
func (e *Engine) ListSetAsideDue() []ident.GroupID {
	return e.selectHostedGroups(func(status consensus.GroupStatus) bool { return status.IsSetAsideDue })
}

// selectHostedGroups returns the groups whose replicas on this node satisfy matches.
func (e *Engine) selectHostedGroups(matches func(consensus.GroupStatus) bool) (groups []ident.GroupID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, status := range e.host.GetStatus() {
		if matches(status) {
			groups = append(groups, status.Group)
		}
	}
	return groups
}
