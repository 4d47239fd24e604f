package hazards

import "testing"

// The boundary between a node's loop and its executors.

func TestExecutorInputWithoutRevocation(t *testing.T) {
	// The writer's call to Y crosses no link.
	s := newScenario(t, withReplicas(coordinatorB, nodeY, nodeP, nodeQ))
	requireCallFenced := s.stallAbort(s.beginRoot(nodeA))
	s.commitWaitingWriter(x, y)
	requireCallFenced()
}

func TestExecutorOutputWithoutRevocation(t *testing.T) {
	// The release of x crosses no link.
	s := newScenario(t, withReplicas(shardX, nodeA, nodeP, nodeQ))
	requireCallFenced := s.stallAbort(s.beginRoot(nodeA))
	s.commitWaitingWriter(x, y)
	requireCallFenced()
}

func TestLeaderSkipsQueuedEntries(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	// The successor learns that the lock's entry is committed only when its own first entry is.
	s.partitionNode(nodeX, nodeP, nodeQ)
	s.crashNode(nodeX)
	s.tryWriter(deadline/2, 1, x, y)
	s.requireConsistentView(first, root.tryRead(y))
}
