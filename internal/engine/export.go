package engine

import (
	"errors"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// ExportReplicas passes the state of each replica in node.Log and node.Store to visit, and changes neither. No engine may
// be using them. A replica that cannot be read does not prevent the export of the others.
func ExportReplicas(node Config, visit func(ident.GroupID, inspection.ExportedItem) error) error {
	e, err := restoreEngine(Config{
		Topology: node.Topology, Self: node.Self, Settings: node.Settings, Clock: node.Clock,
		Log: storage.ReadOnlyLog{Log: node.Log}, Store: storage.ReadOnlyStore{Store: node.Store}, SetAside: memdisk.New(),
		Lifecycle: memdisk.New().OpenLifecycle(func() uint64 { return 0 }), Wake: func() {},
		Schedulers: make([]activity.Scheduler, ident.MinExecutorCount),
	}, generation.State{})
	if err != nil {
		return err
	}
	defer e.Close()
	err = e.host.ApplyWholeLogs()
	e.lockExecutors()
	defer e.unlockExecutors()
	if err = errors.Join(err, e.err); err != nil {
		return err
	}
	for _, m := range e.machines {
		replica := m.replica.(interface {
			ExportState(func(inspection.ExportedItem) error) error
		})
		exportErr := replica.ExportState(func(item inspection.ExportedItem) error { return visit(m.group, item) })
		if exportErr != nil {
			err = errors.Join(err, fmt.Errorf("export %s: %w", e.topology.GetGroup(m.group).Name, exportErr))
		}
	}
	return err
}
