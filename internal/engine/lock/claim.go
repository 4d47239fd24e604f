package lock

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// claimTimeout is how long a claim outlasts a refusal. It covers a client's backoff and the start of its next attempt.
const claimTimeout = time.Second

// claim keeps the position in a record's queue of a transaction that was refused while younger ones held the
// record. Younger interactive transactions queue behind it as behind a waiter, so a stream of them cannot
// starve its retries. Unlike a waiter, the claimant holds no lock elsewhere in the meantime.
type claim struct {
	record *Record
	age    clock.Timestamp
	class  waitClass
	// expiry is 0 until the next Inspect.
	expiry clock.Timestamp
	link   container.Link[*claim]
}

// claimSet has at most one claim for each record: that of the oldest claimant.
type claimSet struct {
	byRecord map[*Record]*claim
	all      container.List[*claim]
}

// claimRecord follows the refusal of access. It does nothing unless a younger transaction has overtaken it.
func (table *Table) claimRecord(access *Access) {
	record, age := access.Record, access.Transaction.Age
	holders := record.locks.others
	if access.Operation.NoWait || holders.first == nil || holders.first.previous.transaction.Age <= age {
		return
	}
	c := table.claims.byRecord[record]
	if c == nil {
		if table.claims.byRecord == nil {
			table.claims.byRecord = map[*Record]*claim{}
		}
		c = &claim{record: record, age: age}
		table.claims.byRecord[record] = c
		table.claims.all.PushBack(&c.link, c)
		record.isClaimed = true
	}
	if age <= c.age {
		c.age, c.class, c.expiry = age, classifyOperation(&access.Operation), 0
		// The previous class may have been all that blocked a waiter.
		table.settleRecord(record.locks)
	}
}

// addClaimant adds the claim on the record of access to older, if it takes precedence.
func (table *Table) addClaimant(access *Access, older *waiterSummary) {
	t := access.Transaction
	if c := table.claims.byRecord[access.Record]; t.IsInteractive && c.age < t.Age && !access.Operation.NoWait {
		older.classes |= c.class
	}
}

// satisfyClaim removes the claim for which access has been granted. That of a write stays until the commit, because the
// transaction may be refused at another record, and would never have all of them at once.
func (table *Table) satisfyClaim(access *Access) {
	switch c := table.claims.byRecord[access.Record]; {
	case c.age != access.Transaction.Age || c.class != classifyOperation(&access.Operation):
	case access.HasWritten:
		c.expiry = 0
	default:
		table.removeClaim(c)
	}
}

// removeCommittedClaim follows the commit of h.
func (table *Table) removeCommittedClaim(h *holder) {
	if h.record.isClaimed && table.claims.byRecord[h.record].age == h.transaction.Age {
		table.removeClaim(table.claims.byRecord[h.record])
	}
}

func (table *Table) expireClaims(now clock.Timestamp) {
	for c := range table.claims.all.Iterate() {
		if c.expiry == 0 {
			c.expiry = now.Add(claimTimeout)
		} else if now >= c.expiry {
			table.removeClaim(c)
		}
	}
}

func (table *Table) removeClaim(c *claim) {
	c.link.Remove()
	delete(table.claims.byRecord, c.record)
	c.record.isClaimed = false
	if locks := c.record.locks; locks != nil {
		table.settleRecord(locks)
	}
}
