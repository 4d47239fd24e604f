package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

type startRecorder struct {
	Resident
	isStarted bool
}

func (r *startRecorder) Start() { r.isStarted = true }

func TestCallsWaitWhileStoreIsBehind(t *testing.T) {
	r := newTestReplica(t, nil)
	r.node.Settings.CheckpointBytes = 1000
	r.BecomeLeader(1)
	r.commitProposals()
	r.node.AdvanceClock(time.Millisecond)
	admitAfterWrite := func(key string, byteCount int) *startRecorder {
		r.store.stageWrite([]byte(key), append([]byte{byte(protocol.ValueBytes)}, make([]byte, byteCount)...))
		r.store.applyStaged()
		resident := &startRecorder{}
		r.leader.Admit(&ActivityRegistration{}, resident, &protocol.Call{Flags: protocol.CallSnapshot})
		r.leader.Advance()
		return resident
	}
	if !admitAfterWrite("a", 3000).isStarted {
		t.Error("a call waits although no checkpoint is in progress")
	}
	if r.BeginCheckpoint(); !admitAfterWrite("b", 1500).isStarted {
		t.Error("a call waits with 1500 bytes behind a checkpoint, below twice CheckpointBytes")
	}
	resident := admitAfterWrite("c", 1500)
	if resident.isStarted {
		t.Error("a call started with 3000 bytes behind a checkpoint, above twice CheckpointBytes")
	}
	r.EndCheckpoint()
	if r.leader.Advance(); !resident.isStarted {
		t.Error("the call still waits after the end of the checkpoint")
	}
}

func TestReadsOfLargeValuesStartInSeparateSteps(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}})
	r.leader.loadRecord(protocol.Key{Name: "x"}).Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, protocol.MaxValueBytes)}
	residents := make([]startRecorder, 5)
	for index := range residents {
		r.leader.Admit(&ActivityRegistration{}, &residents[index], &protocol.Call{Flags: protocol.CallSnapshot | protocol.CallOperation, Arguments: w.Data})
	}
	r.commitProposals()
	r.node.AdvanceClock(time.Millisecond)
	for index := range len(residents) - 1 {
		hasMore := r.leader.Advance()
		if !hasMore || !residents[index].isStarted || residents[index+1].isStarted {
			t.Fatalf("step %d has hasMore=%t and the calls %+v, expected one more started call", index, hasMore, residents)
		}
	}
}
