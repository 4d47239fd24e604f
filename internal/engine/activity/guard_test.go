package activity

import (
	"testing"

	"github.com/galloway-freight/fencetx/txerror"
)

func TestGuardIgnoresFanOutCapacity(t *testing.T) {
	runtime := &Runtime{}
	runtime.wideChildCount = maxWideChildren
	parent := &Activity{}
	parent.tree, parent.runningCount = &tree{}, narrowFanOut
	parent.tree.runtime = runtime
	guard := &Child{}
	guard.ensureExtra().isGuard = true
	checkRefusal := func(name string, c *Child, expected *txerror.Error) {
		if err := parent.checkChildLimits(c); err != expected {
			t.Errorf("%s got the error %v, expected %v", name, err, expected)
		}
	}
	checkRefusal("an ordinary child", &Child{}, errFanOutsFull)
	checkRefusal("the first guard", guard, nil)
	parent.guardCount = narrowFanOut
	checkRefusal("a guard above narrowFanOut", guard, errFanOutsFull)
}
