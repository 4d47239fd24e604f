package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

// Rules F5 and F6 for a call that later messages overtake.

func TestQuiesceOvertakesBulkCall(t *testing.T) {
	const argumentBytes = 2 << 20
	s := newScenario(t)
	root, reader := s.beginRoot(nodeA), s.newActor()
	first := root.readRecord(x)
	s.cluster.GetLink(nodeA, nodeY).SetByteRate(argumentBytes)
	arguments := append(s.registerBody(reader.runBody), make([]byte, argumentBytes)...)
	root.activity.StartCall(activity.Call{Shard: shardY, Procedure: scriptProcedure, Arguments: arguments})
	root.abortTransaction()
	s.commitWaitingWriter(x, y)
	s.requireSetup(s.cluster.GetLink(nodeA, nodeY).GetSentBytes() < argumentBytes, "the call has left before the writer's commit")
	s.runFor(1500 * time.Millisecond)
	s.requireSetup(s.cluster.GetLink(nodeA, nodeY).GetSentBytes() > argumentBytes, "the call has not left")
	s.requireConsistentView(first, reader.tryRead(y))
}
