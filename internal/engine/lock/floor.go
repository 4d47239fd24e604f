package lock

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// floorReaderTimeout is the age, of an interactive reader of a floor or of its raise, at which the reader is aborted.
const floorReaderTimeout = 5 * time.Second

// isFloorWrite reports whether an access of class raises a floor. It claims the record against holders of any age.
func isFloorWrite(record *Record, class waitClass) bool {
	return record.Key.Space == protocol.SpaceFloor && class == classExclusive
}

// abortFloorReaders asks to abort the open interactive transactions that keep a floor from rising (rule N6).
func (table *Table) abortFloorReaders(now clock.Timestamp, inquirer Inquirer) {
	for c := range table.claims.all.Iterate() {
		if c.isHeld || c.record.locks == nil || !isFloorWrite(c.record, c.class) {
			continue
		}
		count := 0
		for h := range c.record.locks.iterateHolders() {
			if count++; count > maxQuestionedHolders {
				break
			}
			if t := h.transaction; h.summary.idle > 0 && t.Age != c.age && now.Sub(min(t.Age, c.age)) >= floorReaderTimeout {
				t.askCoordinator(protocol.UrgencyFloor, now, inquirer)
			}
		}
	}
}
