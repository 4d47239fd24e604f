package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// An intent ends within the cleanup bound while its shard reaches a majority of the coordinator's replicas.

var cleanupBound = deadline + protocol.NewSettings().SkewBound

func TestFollowerKeepsInquiry(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	s.partitionNode(nodeA, nodeX)
	root.abortTransaction()
	s.requireReleasedWithin(cleanupBound, x)
}

// A prompts X for the acknowledgement of a commit, and hears nothing from it.
func TestPromptCountsAsAnswer(t *testing.T) {
	s := newScenario(t)
	committed, aborted := s.beginRoot(nodeA), s.beginRoot(nodeA)
	committed.writeRecords(1, x2)
	aborted.writeRecords(1, x)
	s.partitionNode(nodeA, nodeX)
	aborted.abortTransaction()
	s.restoreLinks()
	s.cutLink(nodeX, nodeA)
	committed.commitTransaction()
	s.requireReleasedWithin(cleanupBound, x)
}
