package hazards

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func (s *scenario) commitBytes(name string, byteCount int) {
	put := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name},
		Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, byteCount)}}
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

// A transaction retains about 550 bytes for each finished subtransaction.
func TestCriticalMemoryPressureRefusesSubtransactions(t *testing.T) {
	const childCount = 2000
	pressure := protocol.MemoryNormal
	s := newScenario(t, func(config *harness.Config) {
		config.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	})
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	pressure = protocol.MemoryCritical
	violation := fmt.Errorf("a transaction began %d subtransactions under MemoryCritical, expected a refusal", childCount)
	for range childCount {
		child := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: handle}))
		if child.Err != nil {
			s.requireSetup(child.Err.Code == txerror.Overloaded, "BeginChild failed: %v", child.Err)
			violation = nil
			break
		}
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: child.Handle})
	}
	knownbug.ExpectFailure(t, "subtransactions-exceed-memory-limit", violation)
}
