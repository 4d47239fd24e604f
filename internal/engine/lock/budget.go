package lock

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// BytesPerUnit is the number of copied bytes that cost as much as a visit to one lock.
const BytesPerUnit = 128

// A transaction with at most these locks and bytes is exempt from the limits on a shard's total, so that large
// transactions cannot exclude it. Table.MemoryPressure bounds the sum of such.
const maxSmallLockCount, maxSmallBytes = 16, 4 << 10

// pressureGracePeriod allows for a gateway that samples the memory pressure at another time than the table, and for clock skew.
const pressureGracePeriod = time.Second

// maxExemptGrowthBytes bounds the large first writes that a table admits under MemoryHigh. It covers a few transactions
// whose Begin raced with the pressure. The remaining memory is needed for commits.
const maxExemptGrowthBytes = 2 * protocol.MaxValueBytes

// A commit copies its writes to log entries, frames and the write sets of all replicas. A table reserves commitMemoryFactor
// times its changes for that, in steps of commitMemoryStepBytes.
const commitMemoryFactor, commitMemoryStepBytes = 2, 64 << 10

var errMemoryFull = &txerror.Error{Code: txerror.Overloaded, RetryAfter: protocol.MemoryRetryDelay,
	Message: "the shard takes no new transaction, because its node is near its memory limit"}

// Budget bounds the work of one step of the engine. A unit is a visit to one lock.
type Budget struct {
	// Limit is the number of units between two calls of Renew. 0 is no limit.
	Limit int
	spent int
}

// Renew begins a step.
func (b *Budget) Renew() { b.spent = 0 }

// Spend counts work that is done.
func (b *Budget) Spend(units int) { b.spent += units }

// CanAfford reports whether units more stay within the limit.
func (b *Budget) CanAfford(units int) bool { return b.Limit == 0 || b.spent+units <= b.Limit }

// GetCommitUnits returns an upper bound of the work of Commit and Release.
func (t *Transaction) GetCommitUnits() int { return len(t.holders) + int(t.changedBytes)/BytesPerUnit }

// GetLockCount returns the number of pairs of a transaction and a record that it has locked.
func (table *Table) GetLockCount() int { return table.holderCount }

func (table *Table) countChangedBytes(t *Transaction, byteCount int) {
	t.changedBytes += int32(byteCount)
	table.changedBytes += byteCount
}

func (table *Table) isFull() bool {
	limits := table.Limits
	return limits.MaxBytes > 0 && table.changedBytes > limits.MaxBytes || limits.MaxLocks > 0 && table.holderCount >= limits.MaxLocks
}

// ClearPools frees the objects that the table keeps for reuse.
func (table *Table) ClearPools() {
	table.holderPool.Clear()
	table.locksPool.Clear()
	table.changesPool.Clear()
	table.groupPool = groupPool{}
}

func (table *Table) getCommitMemoryBytes(addedBytes int) int64 {
	return int64(commitMemoryFactor * (table.changedBytes + addedBytes) / commitMemoryStepBytes * commitMemoryStepBytes)
}

// SetMemoryPressure records the pressure of the table's node at now, and fits CommitMemory to the current changes.
func (table *Table) SetMemoryPressure(pressure protocol.MemoryPressure, now clock.Timestamp) {
	table.CommitMemory.Resize(table.getCommitMemoryBytes(0))
	maxBytes := table.changedBytes + maxExemptGrowthBytes
	if table.MemoryPressure < protocol.MemoryHigh {
		table.maxExemptAge, table.maxExemptBytes = now.Add(pressureGracePeriod), maxBytes
	}
	table.maxExemptBytes = min(table.maxExemptBytes, maxBytes)
	table.MemoryPressure, table.pressureSampledAt = pressure, now
}

// isExemptFromPressure reports whether MemoryHigh admits the first lock of t, which writes valueBytes.
// A large write relies on the memory check of its Begin, which a later large write outdates.
func (table *Table) isExemptFromPressure(t *Transaction, valueBytes int) bool {
	return table.MemoryPressure == protocol.MemoryHigh && !t.HasClientAge && t.Age <= table.maxExemptAge &&
		(valueBytes <= maxSmallBytes || table.changedBytes < table.maxExemptBytes && t.Age.Add(pressureGracePeriod) >= table.largeWriteAt)
}

// checkLimits returns an error if t may not execute an operation that writes valueBytes.
func (table *Table) checkLimits(t *Transaction, valueBytes int) *txerror.Error {
	switch {
	case table.MemoryPressure.RefusesTransaction(t.IsInteractive) && !t.HasLocks() && !table.isExemptFromPressure(t, valueBytes):
		return errMemoryFull
	case !t.HasLocks() && t.changedBytes <= maxSmallBytes:
		// Only MemoryPressure refuses a first lock, whatever its size.
		return nil
	case int(t.changedBytes)+valueBytes <= maxSmallBytes && len(t.holders) < maxSmallLockCount:
		return nil
	case t.changedBytes > protocol.MaxShardBytes:
		return txerror.New(txerror.InvalidArgument, "transaction has %d bytes of locks and writes at one shard, above the limit %d",
			t.changedBytes, protocol.MaxShardBytes)
	case table.isFull():
		// A repeat of the operation alone could wait for ever for others that do the same.
		return txerror.New(txerror.Conflict, "the transactions at one shard have %d locks of %d bytes, and its limits are %d and %d",
			table.holderCount, table.changedBytes, table.Limits.MaxLocks, table.Limits.MaxBytes)
	case table.MemoryPressure == protocol.MemoryCritical,
		int(t.changedBytes)+valueBytes > maxSmallBytes && !table.CommitMemory.TryResize(table.getCommitMemoryBytes(valueBytes)):
		return txerror.New(txerror.Conflict, "transaction has %d locks of %d bytes at a shard whose node is near its memory limit",
			len(t.holders), t.changedBytes)
	default:
		return nil
	}
}
