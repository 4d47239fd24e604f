package activity

import (
	"sync"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The runtime changes flags under its mutex, which user code does not hold. Setting every bit shows such a read
// without the race detector too.
func TestUserCodeReadsMutableFlags(t *testing.T) {
	callee := &tree{}
	callee.top.tree = callee
	checkFlags := func() {
		reference := callee.top.NewReference()
		if isSnapshot := callee.top.IsSnapshot(); isSnapshot || reference == nil || reference.flags != 0 {
			t.Errorf("IsSnapshot is %t and the reference is %+v, expected those of the initial flags", isSnapshot, reference)
		}
	}
	var writer sync.WaitGroup
	writer.Go(func() { callee.flags = ^protocol.CallFlags(0) })
	checkFlags()
	writer.Wait()
	checkFlags()
}
