// Package replication frames the log entries and checkpoints of shards and coordinators.
//
// Each starts with a format version, a clock reading and revocations, which the reader merges before
// it acts on the records that follow (rules F1 and F6).
package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// FormatVersion is the version of the entries and checkpoints that this release writes.
	FormatVersion = 1
	// DeferralPeriod is how long a replica defers a record that a later one is likely to cancel.
	DeferralPeriod = 500 * time.Millisecond
	// MaxRecordBytes bounds the records of one entry. A caller writes at most 3 MiB after one BeginRecords.
	MaxRecordBytes = maxBatchBytes + 3<<20
	// maxBatchBytes is the size above which the next record starts a new entry.
	maxBatchBytes = 1 << 20
	// maxUnappliedBytes is the size of the entries in flight above which a leader postpones what work it can. A lease
	// renewal waits behind them.
	maxUnappliedBytes = 4 * maxBatchBytes
	headerBytes       = 16
)

func putHeader(w *wire.Writer, env *environment.Environment, reading clock.Timestamp, revocationVersion uint64) {
	w.PutByte(FormatVersion)
	protocol.PutTimestamp(w, reading)
	env.Revocations.Encode(w, revocationVersion)
}

// BeginCheckpoint returns a writer for the records of a checkpoint.
func BeginCheckpoint(env *environment.Environment) *wire.Writer {
	w := &wire.Writer{}
	putHeader(w, env, env.Clock.GetFloor(), 0)
	return w
}

// Read merges the header of an entry or a checkpoint and passes each record to apply, with its first
// byte consumed. apply must copy what it keeps. It returns the header's clock reading.
func Read(env *environment.Environment, data []byte, apply func(kind byte, r *wire.Reader, reading clock.Timestamp)) (clock.Timestamp, error) {
	content, isCopy, err := decompressEntry(data)
	if err != nil {
		return 0, fmt.Errorf("compressed entry of %d bytes: %w", len(data), err)
	}
	if isCopy {
		defer RecycleEntry(content)
	}
	r := &wire.Reader{Data: content}
	if version := r.GetByte(); version != FormatVersion {
		return 0, fmt.Errorf("replicated state has format version %d, and this release reads versions up to %d", version, compressedVersion)
	}
	reading := protocol.GetTimestamp(r)
	env.Clock.MergeDurable(reading)
	env.Revocations.Merge(r)
	for r.HasMore() {
		apply(r.GetByte(), r, reading)
	}
	if r.Err != nil {
		return 0, fmt.Errorf("replicated state of %d bytes: %w", len(data), r.Err)
	}
	return reading, nil
}

// Batcher collects the records of one leader's term into numbered entries, from 1.
type Batcher struct {
	env                   *environment.Environment
	group                 ident.GroupID
	records               wire.Writer
	sealed                container.Queue[[]byte]
	sealedCount           uint64
	appliedCount          uint64
	revocationVersion     uint64
	isClosed, isSuspended bool
	// recordedAt is the clock reading at the last record.
	recordedAt clock.Timestamp
	// unappliedSizes has the size of each entry that is sealed and not applied, and unappliedBytes their sum.
	unappliedSizes container.Queue[int]
	unappliedBytes int
}

// NewBatcher returns the batcher of a new leader of group.
func NewBatcher(env *environment.Environment, group ident.GroupID) *Batcher {
	return &Batcher{env: env, group: group}
}

// BeginRecord starts a record and returns the writer for its fields.
func (b *Batcher) BeginRecord(kind byte) *wire.Writer {
	w := b.BeginRecords()
	w.PutByte(kind)
	return w
}

// BeginRecords returns the writer for a sequence of whole records, which share one entry.
func (b *Batcher) BeginRecords() *wire.Writer {
	if b.IsFull() {
		// The current reading may be the new record's commit timestamp, which the full entry must not close.
		// The floor is from before that timestamp, and stands in for the revocations that have expired since recordedAt.
		b.sealBatch(max(b.recordedAt, b.env.Clock.GetFloor()))
	}
	b.recordedAt = b.env.Clock.GetNow()
	return &b.records
}

// IsFull reports whether the next BeginRecords starts a new entry.
func (b *Batcher) IsFull() bool { return len(b.records.Data) > maxBatchBytes }

// ContinueRecords returns the writer for further records in the entry of the last BeginRecords. A loop that calls it
// must return to BeginRecords once IsFull is true.
func (b *Batcher) ContinueRecords() *wire.Writer { return &b.records }

// PrefetchSpace prefetches the memory of the next byteCount bytes of records.
func (b *Batcher) PrefetchSpace(byteCount int) {
	data := b.records.Data
	prefetch.Slice(data[len(data):min(len(data)+byteCount, cap(data))])
}

// GetOpenBatch returns the number of the entry that has the last record begun, until the next Flush.
func (b *Batcher) GetOpenBatch() uint64 { return b.sealedCount + 1 }

// HasRecords reports whether records wait for Flush.
func (b *Batcher) HasRecords() bool { return len(b.records.Data) > 0 }

// IsApplied reports whether the entry with the given number is committed and applied.
func (b *Batcher) IsApplied(batch uint64) bool { return batch <= b.appliedCount }

// IsReplicating reports whether an entry has been sealed and not yet applied.
func (b *Batcher) IsReplicating() bool { return b.appliedCount < b.sealedCount }

// IsIdle reports whether every record is applied.
func (b *Batcher) IsIdle() bool { return !b.HasRecords() && b.appliedCount == b.sealedCount }

// CountApplied records that the next entry has been applied.
func (b *Batcher) CountApplied() {
	invariant.Check(b.IsReplicating(), "a leader applies only entries that it has proposed")
	b.appliedCount++
	b.unappliedBytes -= b.unappliedSizes.Pop()
}

// IsCongested reports whether the records that are not applied yet exceed maxUnappliedBytes.
func (b *Batcher) IsCongested() bool { return b.unappliedBytes+len(b.records.Data) > maxUnappliedBytes }

func (b *Batcher) sealBatch(reading clock.Timestamp) {
	invariant.Check(len(b.records.Data) <= MaxRecordBytes, "an entry has at most MaxRecordBytes of records")
	invariant.Check(reading >= b.recordedAt, "an entry's clock reading is at least that of its last record")
	invariant.Check(reading >= b.env.Clock.GetFloor(), "an entry has each revocation or a clock reading past its expiry")
	w := wire.Writer{Data: slices.Grow(getBuffer(), headerBytes+len(b.records.Data))}
	b.env.Clock.MergeDurable(reading)
	putHeader(&w, b.env, reading, b.revocationVersion)
	b.revocationVersion = b.env.Revocations.GetVersion()
	b.sealed.Push(append(w.Data, b.records.Data...))
	b.sealedCount++
	b.unappliedSizes.Push(len(b.records.Data))
	b.unappliedBytes += len(b.records.Data)
	b.records.Reset()
	if cap(b.records.Data) > 4*maxBatchBytes {
		b.records.Data = nil
	}
}

// Flush proposes the records.
func (b *Batcher) Flush() {
	if b.HasRecords() {
		b.sealBatch(b.env.Clock.GetNow())
	}
	for b.sealed.GetLength() > 0 && !b.isClosed && !b.isSuspended {
		b.env.Propose(b.group, b.sealed.Pop())
	}
}

// Suspend proposes the records so far. Later ones wait for Resume.
func (b *Batcher) Suspend() {
	b.Flush()
	b.isSuspended = true
}

// Resume lets the next Flush propose the records since Suspend.
func (b *Batcher) Resume() { b.isSuspended = false }

// Close ends the term. Nothing more is proposed.
func (b *Batcher) Close() { b.isClosed = true }
