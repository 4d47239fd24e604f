package simulation

import (
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// readBackProbability is the share of commits that are read back although no node's clock is below their timestamps.
const readBackProbability = 0.1

// readBackCommit starts a snapshot of one record of writer, whose commit at timestamp a client has just received. It
// prefers a node whose clock is below timestamp, which a random snapshot seldom meets (rule N1).
func (w *workload) readBackCommit(writer *transaction, timestamp clock.Timestamp) {
	var nodes []*harness.Node
	for _, node := range w.cluster.GetNodes() {
		if node.IsRunning() && node.GetEngine().GetStatus().Now < timestamp {
			nodes = append(nodes, node)
		}
	}
	if w.drawBool(readBackProbability) {
		nodes = append(nodes, w.drawNode())
	}
	if len(nodes) == 0 || len(writer.usedRecords) == 0 {
		return
	}
	target := drawElement(w.generator, writer.usedRecords...)
	root := w.newTransaction(true)
	root.transaction.usesScans, root.transaction.mayExpire = true, true
	root.body = func(s *scope) error {
		call := activity.Call{Shard: drawElement(w.generator, 0, target.shard, drawElement(w.generator, w.shards...))}
		if err := s.waitForChild(s.startCall(call, newSequentialBody(newGet(target)))); err != nil {
			return err
		}
		return drawElement(w.generator, nil, nil, errPlanned)
	}
	w.runOneShot(drawElement(w.generator, nodes...), root, protocol.Request{}, false)
}
