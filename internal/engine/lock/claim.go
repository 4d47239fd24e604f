package lock

import (
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A claim outlasts a refusal, or the claimant's lock, by at least claimTimeout and, unless a running retry renews it, at most maxClaimTimeout.
const claimTimeout, maxClaimTimeout = time.Second, 5 * time.Second

// In the last claimQueryWindow before a claim expires, a query for a running retry leaves after each claimQueryInterval
// without an attempt. That is longer than a client's backoff.
const claimQueryWindow, claimQueryInterval = 2 * time.Second, 500 * time.Millisecond

// maxRangeClaims bounds the claims that an interactive write examines.
const maxRangeClaims = 256

// claim keeps the position in a record's queue of a transaction that was refused while younger ones held the
// record. Younger interactive transactions queue behind it as behind a waiter, so a stream of them cannot
// starve its retries. Unlike a waiter, the claimant holds no lock elsewhere in the meantime.
type claim struct {
	record *Record
	age    clock.Timestamp
	class  waitClass
	// coordinator is that of the last refused attempt.
	coordinator ident.GroupID
	// expiry is 0 until the next Inspect. No renewal raises it above maxExpiry.
	expiry, maxExpiry, nextQueryAt clock.Timestamp
	// isHeld reports that the claimant has the lock. The claim then neither blocks nor expires.
	isHeld bool
	// keyRange is that of a refused range read, if rangeLink is linked.
	keyRange        protocol.KeyRange
	link, rangeLink container.Link[*claim]
}

// claimSet has at most one claim for each record: that of the oldest claimant.
type claimSet struct {
	byRecord       map[*Record]*claim
	all, withRange container.List[*claim]
	// renewals has the release times, by age, that have arrived since the last Inspect.
	renewals map[clock.Timestamp]clock.Timestamp
}

// claimRecord follows the refusal of access. It does nothing unless a younger transaction has overtaken it, or it raises a floor.
func (table *Table) claimRecord(access *Access) {
	record, age := access.Record, access.Transaction.Age
	holders := record.locks.others
	if access.Operation.NoWait || holders.first == nil ||
		holders.first.previous.transaction.Age <= age && !isFloorWrite(record, classifyOperation(&access.Operation)) {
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
		if age < c.age {
			table.removeRangeClaim(c)
		}
		c.age, c.class, c.expiry, c.isHeld = age, classifyOperation(&access.Operation), 0, false
		c.coordinator = access.Transaction.ID.Coordinator
		// The previous class may have been all that blocked a waiter.
		table.settleRecord(record.locks)
	}
}

// ClaimRange follows the refusal of access, a read within keyRange. If that has left a claim, it extends it to the
// range, because the next attempt would meet the writers of other names.
func (table *Table) ClaimRange(access *Access, keyRange protocol.KeyRange) {
	c := table.claims.byRecord[access.Record]
	if c != nil && c.age == access.Transaction.Age && !c.rangeLink.IsLinked() && table.claims.withRange.GetLength() < maxRangeClaims {
		c.keyRange = keyRange
		c.keyRange.Start.Name, c.keyRange.End.Name = strings.Clone(keyRange.Start.Name), strings.Clone(keyRange.End.Name)
		table.claims.withRange.PushBack(&c.rangeLink, c)
	}
}

// addClaimants adds the claims that take precedence over access to older.
func (table *Table) addClaimants(access *Access, older *waiterSummary) {
	t := access.Transaction
	if !t.IsInteractive || access.Operation.NoWait {
		return
	}
	if c := table.claims.byRecord[access.Record]; c != nil && c.precedesTransaction(t) {
		older.classes |= c.class
	}
	for c := range table.claims.withRange.Iterate() {
		if c.precedesTransaction(t) && c.keyRange.Contains(access.Record.Key) {
			older.classes |= classShared
		}
	}
}

func (c *claim) precedesTransaction(t *Transaction) bool { return !c.isHeld && c.age < t.Age }

// satisfyClaim follows a grant on a claimed record. The claim stays until the commit, because the
// transaction may be refused at another record, and would never have all of them at once.
func (table *Table) satisfyClaim(access *Access) {
	if c := table.claims.byRecord[access.Record]; c.age == access.Transaction.Age {
		c.expiry, c.isHeld = 0, c.isHeld || c.class == classifyOperation(&access.Operation)
		table.retryRangeWaiters(c)
	}
}

// resumeClaim precedes the removal of h, a holder of a claimed record.
func (table *Table) resumeClaim(h *holder) {
	if c := table.claims.byRecord[h.record]; c.age == h.transaction.Age {
		c.expiry, c.isHeld = 0, false
	}
}

// removeCommittedClaim follows the commit of h.
func (table *Table) removeCommittedClaim(h *holder) {
	if h.record.isClaimed && table.claims.byRecord[h.record].age == h.transaction.Age {
		table.removeClaim(table.claims.byRecord[h.record])
	}
}

// getTimeout grows with the claimant's age, until it covers the backoff and the round trips between two of its attempts.
func (c *claim) getTimeout(now clock.Timestamp) time.Duration {
	return min(max(now.Sub(c.age)/2, claimTimeout), maxClaimTimeout)
}

// RenewClaims lets the claims of age last until release.
func (table *Table) RenewClaims(age, release clock.Timestamp) {
	if table.claims.renewals == nil {
		table.claims.renewals = map[clock.Timestamp]clock.Timestamp{}
	}
	table.claims.renewals[age] = release
}

func (table *Table) expireClaims(now clock.Timestamp, inquirer Inquirer) {
	for c := range table.claims.all.Iterate() {
		if c.expiry == 0 || c.isHeld {
			// A retry that takes far longer than all earlier attempts together may no longer need the record.
			c.expiry, c.maxExpiry, c.nextQueryAt = now.Add(c.getTimeout(now)), now.Add(2*now.Sub(c.age)), now.Add(claimQueryInterval)
			continue
		}
		c.expiry = max(c.expiry, min(table.claims.renewals[c.age], c.maxExpiry))
		if now >= c.expiry {
			table.removeClaim(c)
		} else if c.expiry < min(c.maxExpiry, now.Add(claimQueryWindow)) && now >= c.nextQueryAt {
			c.nextQueryAt = now.Add(claimQueryInterval)
			inquirer.AskForRetry(c.coordinator, c.age)
		}
	}
	table.claims.renewals = nil
}

func (table *Table) removeRangeClaim(c *claim) {
	table.retryRangeWaiters(c)
	c.rangeLink.Remove()
}

// retryRangeWaiters schedules the waiters that the range of c may have blocked.
func (table *Table) retryRangeWaiters(c *claim) {
	if !c.rangeLink.IsLinked() {
		return
	}
	for locks := range table.contended.Iterate() {
		if c.keyRange.Contains(locks.record.Key) {
			table.settleRecord(locks)
		}
	}
}

func (table *Table) removeClaim(c *claim) {
	table.removeRangeClaim(c)
	c.link.Remove()
	delete(table.claims.byRecord, c.record)
	c.record.isClaimed = false
	if locks := c.record.locks; locks != nil {
		table.settleRecord(locks)
	}
}
