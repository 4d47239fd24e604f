package lock

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestOpenTransactionLocksFloor(t *testing.T) {
	for _, space := range []protocol.Space{protocol.SpaceFloor, protocol.SpaceGlobal} {
		f, reader := newFixture(t, 1), newTransaction(1)
		f.record.Key.Space, reader.IsInteractive = space, true
		f.requireResult(f.submitOperation(reader, "", newGet()), succeeded)
		f.requireResult(f.submitOperation(newTransaction(2), "", newPut(5)), txerror.Conflict)
		limit := reader.Age.Add(floorReaderTimeout)
		for _, now := range []clock.Timestamp{limit - 1, limit} {
			f.table.Inspect(now, &f.inquiries)
			if isAborted := f.inquiries.urgencies[reader] == protocol.UrgencyFloor; isAborted != (space == protocol.SpaceFloor && now == limit) {
				t.Errorf("the reader in space %d has isAborted=%t at the age %s", space, isAborted, now.Sub(reader.Age))
			}
		}
		f.table.Release(reader)
		f.requireResult(f.submitOperation(newTransaction(2), "", newPut(5)), succeeded)
	}
}
