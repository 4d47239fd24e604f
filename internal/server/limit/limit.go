// Package limit bounds what the clients of one node can occupy: connections, memory and time.
//
// Invariant: no request queues here. A connection or request past a limit is refused at once, before it has
// any effect. Whoever acquires bytes of a Budget must release them. A client that stops reading or sending
// loses its own connection once others need the memory. A request without credentials, and a connection that has carried
// no other, are anonymous: they have limits of their own, and occupy nothing that an authenticated request needs.
package limit

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/txerror"
)

// retryDelay is the delay that a refusal suggests.
const retryDelay = 50 * time.Millisecond

const (
	// The part of a request above smallRequestBytes is charged expansionFactor times more, up to maxExpansionBytes.
	// A quote of 5,000 entries has 200 KB in JSON and 70 KB on a stream, and takes about 2 MiB while it runs.
	smallRequestBytes, expansionFactor, maxExpansionBytes = 4 << 10, 32, 2 << 20
	// reservedDivisor is the inverse of the share of a Budget that no expansion takes, so that small requests pass.
	reservedDivisor = 4
	// renewalDivisor is the ratio of a Budget to the additional memory that only renewals take.
	renewalDivisor = 8
	// frameDivisor is the ratio of a Budget to the additional memory for the frames that streams are receiving.
	frameDivisor = 4
)

// GetExpansionBytes estimates the memory of the decoded form and the calls of a request of byteCount bytes.
func GetExpansionBytes(byteCount int64) int64 {
	return min(max(byteCount-smallRequestBytes, 0)*expansionFactor, maxExpansionBytes)
}

// Budget is the memory that all pending requests of a node share. It is safe for concurrent use.
type Budget struct {
	maxBytes  int64
	usedBytes atomic.Int64
	// unsentBytes is the sum of Connection.unsentBytes. It refuses no request, because any one client can raise it.
	unsentBytes atomic.Int64
	isSweeping  atomic.Bool
	// frames has the bytes for the large frames that streams are receiving.
	frames           *semaphore.Weighted
	frameWaiterCount atomic.Int64
	// anonymousBytes is the sum of Connection.anonymousBytes.
	anonymousBytes atomic.Int64

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	// anonymousConnections starts with the oldest.
	anonymousConnections container.List[*Connection]
}

// NewBudget returns a Budget of maxBytes.
func NewBudget(maxBytes int64) *Budget {
	return &Budget{maxBytes: maxBytes, frames: semaphore.NewWeighted(maxBytes / frameDivisor), connections: map[*Connection]struct{}{}}
}

// AcquireBytes takes byteCount bytes, or returns an Overloaded error and takes none.
func (b *Budget) AcquireBytes(byteCount int64) error { return b.acquireBelow(b.maxBytes, byteCount) }

// AcquireExpansion is AcquireBytes for a charge that includes a result of GetExpansionBytes.
func (b *Budget) AcquireExpansion(byteCount int64) error {
	return b.acquireBelow(b.maxBytes-b.maxBytes/reservedDivisor, byteCount)
}

// AcquireRenewalBytes is AcquireBytes for a renewal, which passes while new work fills the Budget.
func (b *Budget) AcquireRenewalBytes(byteCount int64) error {
	return b.acquireBelow(b.maxBytes+b.maxBytes/renewalDivisor, byteCount)
}

func (b *Budget) acquireBelow(limit, byteCount int64) error {
	usedBytes := b.usedBytes.Add(byteCount)
	b.enforceMemoryLimit()
	if usedBytes <= limit {
		return nil
	}
	b.ReleaseBytes(byteCount)
	return newRefusal("the node's pending requests have reached max-pending-bytes %d", b.maxBytes)
}

func newRefusal(format string, arguments ...any) error {
	failure := txerror.New(txerror.Overloaded, format, arguments...)
	failure.RetryAfter = retryDelay
	return failure
}

// ReleaseBytes returns bytes that AcquireBytes took.
func (b *Budget) ReleaseBytes(byteCount int64) { b.usedBytes.Add(-byteCount) }
