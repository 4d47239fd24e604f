package simulation

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	// probePollInterval is the maximum interval at which a probe's reader looks at the writer's progress.
	probePollInterval = 10 * time.Millisecond
	// maxParallelProbeRecords keeps a snapshot transfer with the smallest chunks within phaseTimeout.
	maxParallelProbeRecords = 4000
)

// probe is a reader and a writer of a new pair that try to produce the anomaly that the system must
// prevent. The reader is a chain of calls. One activity in it reads x, and the last one reads y at the
// worst moment: as soon as the writer has committed or has locked y. Meanwhile an ancestor may fail,
// and a fault may hit a node of the chain.
//
// A random tree seldom sleeps for exactly that long. A procedure may take any time, so the schedule is legal.
type probe struct {
	*workload
	x, y *record
	// ownRecord, if not nil, is written by the activity that reads x, and read by the last one.
	ownRecord *record
	// The reader has callCount calls. The activity at depth readDepth reads x. If readDepth is above
	// callCount, both reads follow the writer's commit, which tests for stale leaders.
	callCount, readDepth int
	isLongRunning        bool
	// nodes are the nodes that the probe involves.
	nodes []ident.NodeID

	writer            *harness.ClientTask
	writerTransaction *transaction
	hasWriterLockedY  bool
	isReaderDone      bool
}

// runProbes runs probes in parallel, so that one fault meets many chains.
func (w *workload) runProbes() {
	probes := []*harness.ClientTask{w.cluster.Spawn(w.runProbe)}
	for w.faults.isActive && len(w.records.all) < maxParallelProbeRecords && len(probes) < w.config.ParallelProbeCount {
		probes = append(probes, w.cluster.Spawn(w.runProbe))
	}
	for _, task := range probes {
		task.Wait()
	}
}

// runProbe runs one probe and waits for its reader and its writer.
func (w *workload) runProbe() {
	x := w.records.addPair(w.generator, w.shards)
	p := &probe{workload: w, x: x, y: x.partner, callCount: w.drawInt(0, 3), isLongRunning: w.drawBool(0.5)}
	p.readDepth = w.drawInt(0, p.callCount+1)
	isSnapshot := w.drawBool(0.1)
	if !isSnapshot && w.drawBool(0.3) {
		p.ownRecord = w.records.addRecord("r", x.shard)
	}
	p.nodes = []ident.NodeID{w.getHomeNode(p.x.shard), w.getHomeNode(p.y.shard)}
	root := w.newTransaction(isSnapshot)
	root.body = p.runReader
	w.runOneShot(w.drawNode(), root, protocol.Request{}, w.drawBool(0.1))
	// The orphans of a root that has failed may still be running.
	for deadline := w.cluster.GetTime() + p.getMaxWait(); p.writer != nil && !p.isReaderDone && w.cluster.GetTime() < deadline; {
		w.cluster.Sleep(10 * probePollInterval)
	}
	if p.isReaderDone = true; p.writer != nil {
		p.writer.Wait()
	}
}

func (p *probe) getMaxWait() time.Duration { return 2*p.settings.Deadline + p.settings.SkewBound }

// runReader is the body of each activity in the chain.
func (p *probe) runReader(s *scope) error {
	p.nodes = append(p.nodes, s.node.GetID())
	if s.depth == p.readDepth {
		if err := p.readX(s); err != nil {
			return err
		}
		if p.ownRecord != nil {
			if err := s.executeAccess(newPut(p.ownRecord, p.newRegisterValue())); err != nil {
				return err
			}
		}
	}
	if s.depth == p.callCount {
		return p.readY(s)
	}
	call := activity.Call{Shard: drawElement(p.generator, p.shards...), Timeout: p.drawTimeout(s.transaction, 0.3), IsLongRunning: s.mayRunLong && p.isLongRunning && p.drawBool(0.85)}
	switch {
	case s.depth+1 == p.callCount && p.readDepth > p.callCount:
		// The local read comes last, because no call leaves a deposed leader once it has granted a lock.
		call.Shard = p.x.shard
	case s.depth+1 == p.callCount && p.drawBool(0.7):
		call.Shard = p.y.shard
	case s.depth+1 == p.readDepth && p.drawBool(0.7):
		call.Shard = p.x.shard
	case p.drawBool(0.4):
		// An ancestor on the shard of x changes its locks without a message.
		call.Shard = p.x.shard
	}
	child := s.startCall(call, p.runReader)
	if p.drawBool(0.3) {
		p.cluster.Sleep(p.drawDuration(20*time.Millisecond, p.settings.Deadline))
		if p.drawBool(0.5) {
			return errPlanned
		}
		child.cancelCall()
	}
	if err := s.waitForChild(child); p.drawBool(0.5) {
		return err
	}
	return nil
}

// readX brings x into the view of s: directly, or through a child that succeeds or fails. One that fails may read by an Insert.
func (p *probe) readX(s *scope) error {
	if p.drawBool(0.6) {
		return s.executeAccess(newGet(p.x))
	}
	result, read := drawElement(p.generator, nil, errPlanned), newGet(p.x)
	if result != nil && !s.transaction.IsSnapshot && p.drawBool(0.5) {
		read = newAccess(p.x, protocol.Operation{Kind: protocol.OperationInsert, Value: p.newRegisterValue()})
	}
	call := activity.Call{Shard: drawElement(p.generator, 0, p.x.shard, drawElement(p.generator, p.shards...))}
	err := s.waitForChild(s.startCall(call, func(child *scope) error {
		if err := child.executeAccess(read); err != nil {
			return err
		}
		return result
	}))
	if len(s.pairReads) > 0 {
		return nil
	}
	return err
}

// readY starts the writer, waits for it or for the fence, and completes the pair.
func (p *probe) readY(s *scope) error {
	if p.isReaderDone || p.writer != nil {
		return nil
	}
	defer func() { p.isReaderDone = true }()
	p.writer = p.cluster.Spawn(p.runWriter)
	// A long-running chain has its first extended quiesce times only after a few rounds.
	var faultDelay time.Duration
	if p.isLongRunning && p.drawBool(0.5) {
		faultDelay = p.cluster.DrawDuration(p.settings.Deadline)
	}
	probability := p.faults.config.ProbeProbability / float64(p.config.ParallelProbeCount)
	p.cluster.Schedule(faultDelay, func() { p.faults.scheduleFaults(probability, p.settings.Deadline/2, p.nodes...) })
	waitsForCommit := p.drawBool(0.8)
	isWriterReady := func() bool {
		return p.writerTransaction != nil && p.writerTransaction.LoggedTimestamp != 0 || p.hasWriterLockedY && !waitsForCommit
	}
	for deadline := p.cluster.GetTime() + p.getMaxWait(); !isWriterReady() && !s.isFenced() && p.cluster.GetTime() < deadline; {
		p.cluster.Sleep(p.cluster.DrawDuration(probePollInterval))
	}
	if p.ownRecord != nil {
		if err := s.executeAccess(newGet(p.ownRecord)); err != nil {
			return err
		}
	}
	if err := s.executeAccess(newGet(p.y)); err != nil {
		return err
	}
	return s.executeAccess(newGet(p.x))
}

// runWriter retries the write of the pair until it commits or the reader is done.
func (p *probe) runWriter() {
	if p.readDepth > p.callCount {
		// A writer that nothing blocks would otherwise commit before the probe's fault.
		p.cluster.Sleep(p.cluster.DrawDuration(p.settings.Deadline / 2))
	}
	// Age 1 is older than every transaction, so that the writer preempts the reader.
	age := drawElement[clock.Timestamp](p.generator, 0, 0, 0, 1)
	for !p.isReaderDone && (p.writerTransaction == nil || p.writerTransaction.LoggedTimestamp == 0) {
		root := p.newTransaction(false)
		root.body, p.writerTransaction = p.writeBoth, root.transaction
		// A short timeout frees the writer from a coordinator that a fault has isolated.
		root.transaction.mayExpire = true
		p.runOneShot(p.drawNode(), root, protocol.Request{Age: age, Timeout: p.drawDuration(300*time.Millisecond, p.settings.Deadline)}, false)
		p.cluster.Sleep(p.cluster.DrawDuration(5 * probePollInterval))
	}
}

func (p *probe) writeBoth(s *scope) error {
	value := p.newRegisterValue()
	if err := s.executeAccess(newPut(p.y, value)); err != nil {
		return err
	}
	p.hasWriterLockedY = true
	return s.executeAccess(newPut(p.x, value))
}
