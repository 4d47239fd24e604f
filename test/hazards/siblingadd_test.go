package hazards

import (
	"testing"
)

// One at a time, each with a round trip to the root, the Adds would outlast the lock wait.
func TestAddsAfterWriteWaitForSiblings(t *testing.T) {
	const childCount, addCount = 4, 999
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	var children []*actor
	var adds []*result
	for range childCount {
		child := root.callShard(0)
		children = append(children, child)
		for range addCount {
			adds = append(adds, child.startAccess(x, x.newIncrement()))
		}
	}
	for index, add := range adds {
		if err := s.waitForResult(add).err; err != nil {
			t.Fatalf("Add %d failed: %v", index, err)
		}
	}
	for _, child := range children {
		child.returnFromBody(nil)
	}
	root.requireCommit()
	s.requireCommittedValue(1+childCount*addCount, x)
}
