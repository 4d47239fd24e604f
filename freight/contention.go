package freight

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx"
)

// contention is what earlier attempts of a booking have found about its stock. The values are part of the wire format.
type contention uint8

const (
	// contentionUnknown does not wait for the transactions that decide whether a quantity suffices.
	contentionUnknown contention = iota
	// contentionLasting follows errStockUncertain. An inspection then reads the quantities, and a booking waits.
	contentionLasting
	// contentionBrief follows errStockPending. A booking waits, and reports a conflict as errStockUncertain.
	contentionBrief
)

// minWaitInterval is how long a node must have seen no uncertain outcome of a record before it reports errStockPending.
const minWaitInterval = 250 * time.Millisecond

// waitLimiter selects the bookings that wait for an uncertain quantity, which takes one round less than a snapshot.
// If all did, the requests for a popular record that is sold out would queue with its refunds.
type waitLimiter struct {
	seed   maphash.Seed
	origin time.Time
	// nextWaitAt is indexed by the hash of a key, and relative to origin.
	nextWaitAt [1024]atomic.Int64
}

func newWaitLimiter() *waitLimiter { return &waitLimiter{seed: maphash.MakeSeed(), origin: time.Now()} }

// admitWaits reports whether the next attempt may wait for every record whose outcome is uncertain.
func (l *waitLimiter) admitWaits(operations []operation, outcomes []outcome) bool {
	isAdmitted := true
	for _, result := range outcomes {
		if isAdmitted && result.status == outcomeUncertain {
			isAdmitted = l.admitWait(operations[result.index].key, time.Since(l.origin))
		}
	}
	return isAdmitted
}

func (l *waitLimiter) admitWait(key fencetx.Key, now time.Duration) bool {
	entry := &l.nextWaitAt[maphash.Comparable(l.seed, key)%uint64(len(l.nextWaitAt))]
	previous := entry.Swap(int64(now + minWaitInterval))
	return int64(now) >= previous
}
