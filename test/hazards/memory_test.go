package hazards

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func newLargePut(name string, byteCount int) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name},
		Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, byteCount)}}
}

func (s *scenario) commitBytes(name string, byteCount int) {
	put := newLargePut(name, byteCount)
	// The log counts compressed bytes.
	_, _ = rand.NewChaCha8([32]byte{}).Read(put.Value.Bytes)
	response := s.retryTransaction(stepTimeout, func(a *activity.Activity) error {
		_, err := a.Access(a.GetContext(), shardX, put)
		return err
	})
	s.requireSetup(response.Err == nil, "the write of %d bytes failed: %v", byteCount, response.Err)
	s.runFor(time.Second)
}

// The writes since the last checkpoints of many replicas can fill a node's memory.
func TestMemoryPressureExpeditesCheckpoints(t *testing.T) {
	const checkpointBytes = 1 << 20
	pressure := protocol.MemoryNormal
	s := newScenario(t, func(config *harness.Config) {
		config.Settings.CheckpointBytes = checkpointBytes
		config.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	})
	getCheckpointIndex := func() uint64 {
		groups := s.getStatus(nodeP).Groups
		return groups[slices.IndexFunc(groups, func(g consensus.GroupStatus) bool { return g.Group == shardX })].CheckpointIndex
	}
	s.commitBytes("first", checkpointBytes/5)
	firstIndex := getCheckpointIndex()
	s.requireSetup(s.cluster.PollUntil(time.Minute, time.Second, func() bool { return getCheckpointIndex() > firstIndex }), "no periodic checkpoint")
	previousIndex := getCheckpointIndex()
	s.commitBytes("second", checkpointBytes/5)
	s.requireSetup(getCheckpointIndex() == previousIndex, "a checkpoint began without memory pressure")
	pressure = protocol.MemoryElevated
	if s.runFor(time.Second); getCheckpointIndex() == previousIndex {
		t.Errorf("the follower keeps %d bytes of writes under MemoryElevated, expected a checkpoint", checkpointBytes/5)
	}
}

// fixedMeter is a node whose live data never changes.
type fixedMeter struct{ freeBytes int64 }

func (m *fixedMeter) GetFreeBytes() int64 { return m.freeBytes }

func (*fixedMeter) RequestMeasurement() {}

func withFreeMemory(freeBytes int64) option {
	return func(config *harness.Config) { config.MemoryMeter = &fixedMeter{freeBytes} }
}

// runSubtransactions returns how many of maxCount subtransactions of handle precede a refusal.
func (s *scenario) runSubtransactions(handle protocol.Handle, maxCount int) int {
	for count := range maxCount {
		child := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: handle}))
		if child.Err != nil {
			s.requireSetup(child.Err.Code == txerror.Overloaded, "BeginChild failed: %v", child.Err)
			return count
		}
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: child.Handle})
	}
	return maxCount
}

func (s *scenario) beginHandle() protocol.Handle {
	return s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
}

// A transaction retains about 550 bytes for each finished subtransaction.
func TestCriticalMemoryPressureRefusesSubtransactions(t *testing.T) {
	pressure := protocol.MemoryNormal
	s := newScenario(t, func(config *harness.Config) {
		config.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	})
	handle := s.beginHandle()
	pressure = protocol.MemoryCritical
	if count := s.runSubtransactions(handle, 2000); count != 16 {
		t.Errorf("a transaction began %d subtransactions under MemoryCritical, expected 16", count)
	}
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
}

func TestSubtransactionsShareMemoryBudget(t *testing.T) {
	const affordableCount, smallCount = 256, 255
	s := newScenario(t, withFreeMemory(affordableCount*550))
	for _, ending := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestCommit} {
		large := s.beginHandle()
		largeCount, small := s.runSubtransactions(large, 2000), s.beginHandle()
		if count := s.runSubtransactions(small, 2000); largeCount != affordableCount+smallCount || count != smallCount {
			t.Fatalf("two transactions began %d and %d subtransactions, expected %d and %d", largeCount, count, affordableCount+smallCount, smallCount)
		}
		s.executeRequest(nodeA, protocol.Request{Kind: ending, Handle: large})
		s.executeRequest(nodeA, protocol.Request{Kind: ending, Handle: small})
		s.runFor(deliveryDelay)
	}
}

// Each of two sessions needs the memory of the other, and repeats its refused operation.
func TestRefusedSessionsWaitForEachOther(t *testing.T) {
	const stepCount = 256
	s := newScenario(t, withFreeMemory(2*stepCount*550))
	older := s.beginHandle()
	s.runFor(deadline * 2 / 3)
	younger := s.beginHandle()
	for s.runSubtransactions(older, 1)+s.runSubtransactions(younger, 1) > 0 {
		s.requireSetup(s.cluster.GetTime() < time.Hour, "no session was refused")
	}
	var youngerErr, olderErr *txerror.Error
	for range 10 * time.Second / protocol.MemoryRetryDelay {
		s.runFor(protocol.MemoryRetryDelay)
		olderErr = s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: older})).Err
		if olderErr == nil {
			break
		}
		youngerErr = s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: younger})).Err
	}
	if olderErr != nil || youngerErr == nil || youngerErr.Code != txerror.Conflict {
		t.Errorf("the older session gets %v and the younger %v, expected success and Conflict", olderErr, youngerErr)
	}
}

// writeUntilRefusal returns how many large values handle writes, alternately at shardX and shardY.
func (s *scenario) writeUntilRefusal(handle protocol.Handle, maxCount, valueBytes int) int {
	for count := -2; count < maxCount; count++ {
		put := newLargePut(fmt.Sprint(handle.Transaction, "/", count), valueBytes)
		if count < 0 {
			// The first lock at each shard is small.
			put.Value.Bytes = put.Value.Bytes[:1]
		}
		request := protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX + ident.GroupID(count&1), Operation: put}
		if err := s.waitForResponse(s.submitRequest(nodeA, request)).Err; err != nil {
			s.requireSetup(err.Code == txerror.Conflict && count >= 0, "write %d failed: %v", count, err)
			return count
		}
	}
	return maxCount
}

// A commit needs memory for the copies of its writes. The reservation ends with the transaction or the term.
func TestShardsOfOneNodeLeaveMemoryForCommits(t *testing.T) {
	const valueBytes, affordableCount = 64 << 10, 10
	s := newScenario(t, withFreeMemory(2*affordableCount*valueBytes), withReplicas(shardY, nodeX, nodeP, nodeQ))
	for _, endTransaction := range []func(protocol.Handle){
		func(handle protocol.Handle) {
			s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
		},
		func(protocol.Handle) {
			s.partitionNode(nodeX, nodeP, nodeQ)
			s.runFor(3 * deadline)
			s.restoreLinks()
			s.waitUntilSettled()
		},
		func(protocol.Handle) {},
	} {
		handle := s.beginHandle()
		if count := s.writeUntilRefusal(handle, 4*affordableCount, valueBytes); count != affordableCount {
			t.Fatalf("two shards of one node admitted %d values, expected %d", count, affordableCount)
		}
		s.commitWriter(x, y)
		endTransaction(handle)
		s.runFor(deadline)
	}
}

func TestDecodedInputsShareMemoryBudget(t *testing.T) {
	type element struct{ Counters [16]int64 }
	const elementCount, name = 20_000, "test.count_elements"
	// The budget has room for one input, which decodes to 2.5 MB.
	const freeBytes = 16 << 20
	registry, startedCount, mayReturn := new(fencetx.Registry), 0, false
	fencetx.NewProcedure[[]element, int](name).RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input []element) (int, error) {
		for startedCount++; !mayReturn; {
			if _, err := tx.Get(ctx, fencetx.Key{Site: "X", Name: "x"}); !errors.Is(err, fencetx.ErrNotFound) {
				return 0, err
			}
		}
		return len(input), nil
	})
	s := newScenario(t, withFreeMemory(freeBytes), func(config *harness.Config) {
		config.Topology.Sites[nodeX-1].Shards = []ident.GroupID{shardX}
		config.Procedures = procedurebinding.BindProcedures(registry, func() *topology.Topology { return config.Topology })
	})
	submitInput := func(element string, count int) *harness.Call {
		arguments := "[" + strings.Repeat(element+",", count-1) + element + "]"
		return s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestRun, Procedure: name, Arguments: []byte(arguments)})
	}
	first := submitInput("{}", elementCount)
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return startedCount == 1 }), "the first input was not decoded")
	second, padded := submitInput("{}", elementCount), submitInput("{}"+strings.Repeat(" ", 100), elementCount/20)
	s.runFor(deliveryDelay)
	mayReturn = true
	if err := s.waitForResponse(second).Err; err == nil || err.Code != txerror.Overloaded || startedCount != 2 {
		t.Errorf("the second input got %v and %d were decoded, expected Overloaded, and only the first and the padded one", err, startedCount)
	}
	for _, call := range []*harness.Call{first, padded} {
		s.requireSetup(s.waitForResponse(call).Err == nil, "an admitted input has failed")
	}
	if err := s.waitForResponse(submitInput("{}", elementCount)).Err; err != nil {
		t.Errorf("an input after the end of the others got %v", err)
	}
}

// No reservation refuses the first write of a transaction, which the check of its Begin has admitted.
func TestFirstWritesRaiseMemoryPressure(t *testing.T) {
	s := newScenario(t, withFreeMemory(protocol.MaxValueBytes))
	handle, node := s.beginHandle(), s.cluster.GetNode(nodeX)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: newLargePut("first", protocol.MaxValueBytes)})
	if s.runFor(deliveryDelay); node.GetEngine().GetMemoryPressure() != protocol.MemoryHigh {
		t.Errorf("the pressure is %d without memory for the commit, expected MemoryHigh", node.GetEngine().GetMemoryPressure())
	}
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	if s.runFor(time.Second); node.GetEngine().GetMemoryPressure() != protocol.MemoryNormal {
		t.Errorf("the pressure is %d after the commit, expected MemoryNormal", node.GetEngine().GetMemoryPressure())
	}
}
