package hazards

import (
	"strconv"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

func (r record) newCall(operation protocol.Operation) activity.Call {
	var arguments wire.Writer
	protocol.PutOperation(&arguments, &operation)
	return activity.Call{Shard: r.shard, IsOperation: true, Arguments: arguments.Data}
}

// cancelAlternateCalls starts all its calls before any fails, so that no start meets the limit on failed children.
func (s *scenario) cancelAlternateCalls(root *actor, failureCount int) {
	var children []*activity.Child
	for index := range 2 * failureCount {
		r := record{shardX, string(rune(index + 1))}
		children = append(children, root.activity.StartCall(r.newCall(r.newGet())))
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

// Every second subtransaction of child is accepted, so a failure for each of the others would exceed the limit.
func TestFailureOfParentOfManyRangesExceedsLimit(t *testing.T) {
	for _, rangeCount := range []int{protocol.MaxFailedChildren, protocol.MaxFailedChildren + protocol.MaxRunningChildren} {
		t.Run(strconv.Itoa(rangeCount), func(t *testing.T) { checkFailureOfParent(t, rangeCount) })
	}
}

// checkFailureOfParent fails a child whose number of ranges is the first multiple of batchSize above rangeCount.
func checkFailureOfParent(t *testing.T, rangeCount int) {
	const batchSize = 1024
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(0)
	child.activity.StartCall(y.newCall(y.newPut(1)))
	for range rangeCount/batchSize + 1 {
		batch := s.startTask(x, func() (_ protocol.Value, err error) {
			for index := 0; index < batchSize && err == nil; index++ {
				child.activity.StartCall(z.newCall(z.newGet()))
				_, err = child.activity.RunChild(returnNoOutput)
			}
			return protocol.Value{}, err
		})
		s.runFor(deliveryDelay)
		s.requireSetup(batch.err == nil, "a child failed: %v", batch.err)
	}
	child.returnFromBody(errApplication)
	s.requireSetup(child.receiveReply() != nil, "the child succeeded")
	root.activity.StartCall(x.newCall(x.newPut(1)))
	if err := root.tryCommit().Err; err != nil {
		t.Fatalf("a transaction with one failed child ended with %v", err)
	}
	s.requireCommittedValue(1, x)
	s.requireCommittedValue(0, y)
}

func returnNoOutput(*activity.Activity) ([]byte, error) { return nil, nil }
