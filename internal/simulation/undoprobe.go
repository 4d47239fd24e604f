package simulation

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxUndoProbeCount bounds the undo probes of one seed, and with them its records.
const maxUndoProbeCount = 8

// undoProbe is a transaction that reads a range of new records, and commits after a child that has written them has failed.
// Other transactions access those records at the moment of the failure, which a small step budget applies in a sweep.
type undoProbe struct {
	*workload
	prefix  string
	targets []*record
	// failureTime is the simulated time at which the child fails.
	failureTime time.Duration
	contenders  []*harness.ClientTask
}

func (w *workload) runUndoProbe() {
	w.undoProbeCount++
	if w.undoProbeCount > maxUndoProbeCount {
		return
	}
	p, shard := &undoProbe{workload: w, prefix: "u" + string(rune('a'+w.undoProbeCount))}, drawElement(w.generator, w.shards...)
	for range w.drawInt(2, 12) {
		p.targets = append(p.targets, w.records.addRecord(p.prefix, shard))
	}
	p.runAtShard(p.runParent)
	for _, contender := range p.contenders {
		contender.Wait()
	}
}

// runAtShard runs a transaction whose only call runs body at the shard of the records.
func (p *undoProbe) runAtShard(body func(*scope) error) {
	root := p.newTransaction(false)
	root.body = func(s *scope) error {
		return s.waitForChild(s.startCall(activity.Call{Shard: p.targets[0].shard}, body))
	}
	p.runOneShot(p.drawNode(), root, protocol.Request{}, false)
}

func (p *undoProbe) runParent(s *scope) error {
	if err := p.readRange(s); err != nil {
		return err
	}
	_ = s.waitForChild(s.startCall(activity.Call{}, p.writeAndFail)) // The parent commits after any failure.
	return nil
}

func (p *undoProbe) readRange(s *scope) error {
	step := s.startOperation(newGet(p.targets[0]))
	value, err := s.findInPages(s.activity, p.targets[0],
		protocol.Query{Range: protocol.NewPrefixRange(protocol.Key{Name: p.prefix}), Limit: query.MaxLimit, MaxBytes: query.MaxPageBytes})
	s.recordOperationResult(step, p.targets[0], value, txerror.Convert(err), false)
	return err
}

func (p *undoProbe) writeAndFail(s *scope) error {
	for _, target := range p.targets {
		if err := s.executeAccess(newPut(target, p.newRegisterValue())); err != nil {
			return err
		}
	}
	// The delay lets the contenders reach the shard.
	p.failureTime = p.cluster.GetTime() + p.settings.Deadline/10
	for _, target := range p.targets {
		p.contenders = append(p.contenders, p.cluster.Spawn(func() { p.runContender(target) }))
	}
	p.cluster.Sleep(p.failureTime - p.cluster.GetTime())
	return errPlanned
}

func (p *undoProbe) runContender(target *record) {
	p.runAtShard(func(s *scope) error {
		p.cluster.Sleep(max(p.failureTime-p.cluster.GetTime(), 0))
		write := newPut(target, p.newRegisterValue())
		write.operation.NoWait = p.drawBool(0.8)
		return s.executeAccess(write)
	})
}
