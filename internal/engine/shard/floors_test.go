package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestInsertIgnoresPendingFloor(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	transactionID := testID
	putRecord := func(key protocol.Key, data []byte) (*transaction, *txerror.Error) {
		writer := r.leader.getTransaction(transactionID, clock.Timestamp(3*time.Second))
		transactionID.Sequence++
		access := &lock.Access{Transaction: &writer.Transaction, Path: "\x00", Record: r.leader.loadRecord(key),
			Operation: protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: data}}}
		r.leader.table.Try(access)
		return writer, access.Err
	}
	getKey := func(id string) protocol.Key { return protocol.Key{Space: protocol.SpaceGlobal, Name: "order/" + id} }
	oldKey, newKey := getKey("00000000-0001-7000-8000-000000000000"), getKey("00000001-0000-7000-8000-000000000000")
	requireRefusal := func(state string, expected txerror.Code) {
		t.Helper()
		if _, err := putRecord(oldKey, nil); err == nil || err.Code != expected {
			t.Fatalf("an ID below a floor that is %s gave %v, expected %v", state, err, expected)
		}
	}
	for _, key := range []protocol.Key{oldKey, newKey} {
		id, _ := idfloor.ParseKey(key)
		raise, _ := putRecord(idfloor.GetKey(id.Partition), idfloor.Floors(nil).Raise(getKey(""), 100))
		r.leader.table.Prepare(&raise.Transaction, r.node.Clock.Tick())
		r.leader.logTransaction(raise)
	}
	r.commitProposals()
	requireRefusal("prepared", txerror.Conflict)
	r.StepDown()
	r.BecomeLeader(2)
	requireRefusal("prepared by an earlier leader", txerror.Conflict)
	if _, err := putRecord(newKey, nil); err != nil {
		t.Errorf("an ID above a prepared floor gave %v", err)
	}
	r.deliverCommit()
	r.leader.Advance()
	requireRefusal("committed", txerror.Conflict)
	r.commitProposals()
	requireRefusal("applied", txerror.InvalidArgument)
}
