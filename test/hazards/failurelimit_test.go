package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// cancelAlternateCalls starts all its calls before any fails, so that no start meets the limit on failed children.
func (s *scenario) cancelAlternateCalls(root *actor, failureCount int) {
	var arguments wire.Writer
	var children []*activity.Child
	for index := range 2 * failureCount {
		arguments.Data = nil
		protocol.PutOperation(&arguments, new(record{shardX, string(rune(index + 1))}.newGet()))
		children = append(children, root.activity.StartCall(activity.Call{Shard: shardX, IsOperation: true, Arguments: arguments.Data}))
		if index%1024 == 1023 {
			s.runFor(deliveryDelay)
		}
	}
	s.runFor(deliveryDelay)
	for index := range failureCount {
		children[2*index].Cancel()
	}
}

func TestOwnFailuresExceedLimit(t *testing.T) {
	const limit = protocol.MaxFailedChildren + protocol.MaxRunningChildren
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	s.cancelAlternateCalls(root, limit)
	root.commitTransaction()

	root = s.beginRoot(nodeA)
	s.cancelAlternateCalls(root, limit+1)
	if err := root.tryCommit().Err; err == nil || err.Code != txerror.InvalidArgument {
		t.Fatalf("a transaction with %d failed children ended with %v, expected an invalid argument", limit+1, err)
	}
}
