package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// TryDirectReply ends the registration of a call that has succeeded, as if it had been a direct call: its locks become
// slots, it votes with hasWrites, and the leader sends its reply. That is possible if the transaction has nothing else at
// the shard, and its locks are simple and not logged yet. Otherwise TryDirectReply has no effect.
func (r *ActivityRegistration) TryDirectReply(caller ident.NodeID, path ident.Path, hasWrites bool, result []byte, busyTime time.Duration) (isAccepted bool) {
	l, t := r.leader, r.transaction
	if t == nil || r.isRemote || len(result) > maxSlotBytes || !t.canDemote() || t.HasMutations() != hasWrites {
		return false
	}
	o := t.origin
	call := slotCall{id: t.ID, age: t.Age, release: t.release, grantCount: t.GetRecordCount(), isPrepared: hasWrites}
	w, granted := o.beginSlotCall(&call, nil)
	for index := range call.grantCount {
		granted.grantOffset = l.slotWriter.getOffset(w)
		record, kind, delta := t.DemoteLock(w, index)
		granted.kind, granted.delta = kind, delta
		o.addSlot(granted, record)
	}
	reply := l.endSlotCall(w, &call, caller, path)
	reply.result, reply.busyTime = l.direct.retainer.Retain(result), busyTime
	r.detachResident()
	l.freeTransaction(t)
	return true
}

func (t *transaction) canDemote() bool {
	if t.isLogged || t.residents.GetLength() > 1 || t.isMember() || len(t.getCallees()) > 0 {
		return false
	}
	return t.GetRecordCount() <= maxTransactionSlots && t.origin.admitsSlots(t.ID.Term, t.release) && t.origin.leader.table.CanDemote(&t.Transaction)
}
