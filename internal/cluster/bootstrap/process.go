package bootstrap

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ProcessID identifies one process of a node, across the restarts of its engine. It is not 0.
type ProcessID uint64

// Process is the part of a bootstrap that a node keeps only in memory. A token cannot show that a replica has lost
// nothing, because a copy of the empty directory has it too. Its methods are safe for concurrent use.
type Process struct {
	id        ProcessID
	lifecycle *generation.Lifecycle
	mutex     sync.Mutex
	// pendingProcesses has each instance whose plan has named id, with the Plan.PendingProcesses of that plan.
	pendingProcesses map[instance.ID][]ProcessID
}

// NewProcess returns the state of a process that has opened lifecycle.
func NewProcess(id ProcessID, lifecycle *generation.Lifecycle) *Process {
	return &Process{id: id, lifecycle: lifecycle, pendingProcesses: map[instance.ID][]ProcessID{}}
}

// ReadPlan adds Process and PendingProcesses to the plan of the directory.
func (p *Process) ReadPlan() Plan {
	plan := ReadPlan(p.lifecycle.GetState())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	plan.Process, plan.PendingProcesses = p.id, p.pendingProcesses[plan.Instance]
	return plan
}

// ApplyPlan records that plan names this process before the directory stores it, because the replicas then start.
func (p *Process) ApplyPlan(plan Plan) error {
	if plan.Process == p.id {
		p.mutex.Lock()
		p.pendingProcesses[plan.Instance] = plan.PendingProcesses
		p.mutex.Unlock()
	}
	return ApplyPlan(p.lifecycle, plan)
}

// PrecedesGroup reports that a bootstrap has created group after the start of this process.
func (p *Process) PrecedesGroup(group ident.GroupID) bool {
	plan := ReadPlan(p.lifecycle.GetState())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isNamed := p.pendingProcesses[plan.Instance]
	return isNamed && plan.CreatesGroup(group)
}
