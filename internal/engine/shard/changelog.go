package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// recordChangeLog has no fields. In a checkpoint, it means that the shard has the record protocol.BackupJobKey.
const recordChangeLog byte = 60

const (
	// maxChangeLogBytes and maxChangeLogAge bound the change log of one replica.
	maxChangeLogBytes = 32 << 20
	maxChangeLogAge   = 5 * time.Minute
	// changePageBytes bounds a page of changes, apart from its last record.
	changePageBytes = 256 << 10
)

// changeLog has a replica's recent writes in memory, while the cluster runs a continuous backup. Followers keep one
// too, so that a new leader continues where the previous one ended.
//
// Invariant: an enabled log has every applied write whose commit timestamp is above since. That holds because each
// write has a clock reading that is at least its commit timestamp, and the readings ascend.
type changeLog struct {
	isEnabled bool
	since     clock.Timestamp
	// reading is the highest clock reading of the entry that is being applied and of all earlier ones.
	reading   clock.Timestamp
	blocks    []changeBlock
	byteCount int
}

// changeBlock has writes in the order of the log: each is a reading, a stored key and a stored value. Written bytes never change.
type changeBlock struct {
	wire.Writer
	lastReading clock.Timestamp
}

// setEnabled does not cover the earlier writes of the current entry, so an enabled log starts after its reading.
func (c *changeLog) setEnabled(isEnabled bool) {
	if isEnabled != c.isEnabled {
		*c = changeLog{isEnabled: isEnabled, since: c.reading, reading: c.reading}
	}
}

// inheritedJob is the value of protocol.BackupJobKey with which the source of a split passes its job to the target.
var inheritedJob = protocol.Value{Kind: protocol.ValueCounter}

// applyJobWrite takes the stored value of protocol.BackupJobKey. The target of a split has had no commit before the cut.
func (c *changeLog) applyJobWrite(value []byte) {
	if len(value) > 0 && protocol.ValueKind(value[0]) == inheritedJob.Kind {
		*c = changeLog{isEnabled: true, reading: c.reading}
	} else {
		c.setEnabled(len(value) > 0)
	}
}

func (c *changeLog) addWrite(key, value []byte) {
	const maxFramingBytes = 16
	size := maxFramingBytes + len(key) + len(value)
	if len(c.blocks) == 0 || len(c.blocks[len(c.blocks)-1].Data)+size > blockBytes {
		c.trimBlocks()
		c.blocks = append(c.blocks, changeBlock{Writer: wire.Writer{Data: make([]byte, 0, max(size, blockBytes))}})
		c.byteCount += max(size, blockBytes)
	}
	block := &c.blocks[len(c.blocks)-1]
	block.lastReading = c.reading
	block.PutFixed(uint64(c.reading))
	block.PutBytes(key)
	block.PutBytes(value)
}

func (c *changeLog) trimBlocks() {
	for len(c.blocks) > 0 && (c.byteCount > maxChangeLogBytes || c.reading.Sub(c.blocks[0].lastReading) > maxChangeLogAge) {
		c.since, c.byteCount = c.blocks[0].lastReading, c.byteCount-cap(c.blocks[0].Data)
		c.blocks[0], c.blocks = changeBlock{}, c.blocks[1:]
	}
}

// hasWritesAbove is false for timestamp 0, which stands for no previous point.
func (c *changeLog) hasWritesAbove(timestamp clock.Timestamp) bool {
	return c.isEnabled && timestamp != 0 && c.since <= timestamp
}

// listBlocksAbove returns the blocks that have a reading above timestamp. Later writes do not affect the result.
func (c *changeLog) listBlocksAbove(timestamp clock.Timestamp) []changeBlock {
	index := len(c.blocks)
	for index > 0 && c.blocks[index-1].lastReading > timestamp {
		index--
	}
	return slices.Clone(c.blocks[index:])
}

// HasBackupJob reports whether the shard has the record protocol.BackupJobKey as of the last applied entry.
func (s *Replica) HasBackupJob() bool { return s.store.changes.isEnabled }

// CheckBackupSource returns an error unless the shard's state may become part of a continuous backup.
func (l *Leader) CheckBackupSource() *txerror.Error {
	if report, _ := l.replica.GetGapReport(); !report.IsComplete || len(report.Gaps) > 0 {
		return txerror.New(txerror.Unavailable, "shard %s may have partial transactions after a forced recovery, until its gaps are discarded", l.getName())
	}
	if !l.replica.HasBackupJob() {
		return protocol.ErrBackupJobAbsent
	}
	return nil
}

// BeginChangePin is BeginPin for a view of only the records that may have changed after the timestamp since. The
// change log takes the place of the store in the Pin's copy, so the Pin fails with protocol.ErrChangesLost unless the
// log reaches back that far. splitTarget is 0, or the target of the shard's last split, if that has followed since. The
// view then also has the moved records that changed before the cut.
func (l *Leader) BeginChangePin(id protocol.ViewID, epoch uint64, since clock.Timestamp, splitTarget ident.GroupID, idleTimeout time.Duration,
	writers *ident.GroupSet) (*Pin, *txerror.Error) {
	changes, layout := &changeCopy{since: since}, l.env.Topology
	if splitTarget != 0 {
		if !layout.HasGroup(splitTarget) || layout.IsSplitUnfinished(splitTarget) || layout.GetOwnershipEpoch(splitTarget) != epoch {
			return nil, txerror.New(txerror.Unavailable, "the topology at shard %s lacks ownership epoch %d of group %d", l.getName(), epoch, splitTarget)
		}
		changes.moved = new(layout.GetOwnership(splitTarget))
	}
	if since >= id.Timestamp {
		return nil, txerror.New(txerror.Unavailable, "snapshot timestamp %d is not above %d, that of the previous point", id.Timestamp, since)
	}
	p, err := l.BeginPin(id, "", epoch, idleTimeout, writers)
	if err == nil {
		p.changes = changes
	}
	return p, err
}

// changeCopy is the part of the change log that a Pin needs.
type changeCopy struct {
	since clock.Timestamp
	// moved is nil, or what a split has taken from the shard after since.
	moved  *shardmap.Ownership
	blocks []changeBlock
	// later has the writes that the second sweep has yet to examine.
	later []changeBlock
}

func (p *Pin) copyChangeLog() *txerror.Error {
	log := &p.view.leader.replica.store.changes
	if !log.hasWritesAbove(p.changes.since) {
		return protocol.ErrChangesLost
	}
	p.changes.blocks, p.changes.later = log.listBlocksAbove(p.changes.since), log.listBlocksAbove(p.view.id.Timestamp)
	return nil
}

// iterateLaterRecords replaces the whole cache in the second sweep. The copy no longer changes, and only a write with
// a reading above the view's timestamp can have a commit above it.
func (p *Pin) iterateLaterRecords(yield func(*lock.Record) bool) {
	for c := p.changes; len(c.later) > 0; c.later = c.later[1:] {
		for r := (wire.Reader{Data: c.later[0].Data}); r.HasMore(); c.later[0].Data = r.Data {
			reading, storedKey, _ := readLoggedWrite(&r)
			if reading <= p.view.id.Timestamp {
				continue
			}
			record := p.view.leader.cache.findRecord(decodeStoredKey(storedKey), hashStoredKey(storedKey))
			if record != nil && !yield(&record.Record) {
				return
			}
		}
	}
}

func readLoggedWrite(r *wire.Reader) (reading clock.Timestamp, key, value []byte) {
	return clock.Timestamp(r.GetFixed()), r.GetBytes(), r.GetBytes()
}

// finishChangeView follows the second sweep. A record that no sweep has captured has its last logged value at the view's timestamp.
func (p *Pin) finishChangeView() {
	changes, captured, ownership := p.changes, p.overlay, p.view.ownership
	p.view.getChangePages = sync.OnceValue(func() [][]byte {
		var changed writeSet
		// Only the writes before the cut count. The later ones erase the shard's copy.
		var movedWrites []write
		for _, block := range changes.blocks {
			for r := (wire.Reader{Data: block.Data}); r.HasMore(); {
				reading, key, value := readLoggedWrite(&r)
				switch logged := (write{key: key, value: value, hash: hashStoredKey(key)}); {
				case reading <= changes.since:
				case protocol.Space(key[0]) == protocol.SpaceMetadata:
					if string(key[1:]) == protocol.OwnershipKey.Name {
						changed.putAll(movedWrites)
						movedWrites = nil
					}
				case ownership.isInitial || ownership.ownsKey(decodeStoredKey(key)):
					changed.putWrite(&logged)
				case changes.moved != nil && protocol.OwnsKey(changes.moved, decodeStoredKey(key)):
					movedWrites = append(movedWrites, logged)
				}
			}
		}
		for w := range captured.iterateWrites() {
			changed.putWrite(&write{key: w.Key, value: w.Value, hash: hashStoredKey(w.Key)})
		}
		return encodeChangePages(&changed)
	})
}

func encodeChangePages(changed *writeSet) (pages [][]byte) {
	page, start := wire.Writer{Data: make([]byte, 0, changed.byteCount)}, 0
	for w := range changed.iterateWrites() {
		if protocol.Space(w.Key[0]) == protocol.SpaceMetadata {
			continue
		}
		page.PutByte(w.Key[0])
		page.PutBytes(w.Key[1:])
		if page.Data = append(page.Data, w.Value...); w.Value == nil {
			protocol.PutValue(&page, protocol.Value{})
		}
		if len(page.Data)-start >= changePageBytes {
			pages, start = append(pages, slices.Clip(page.Data[start:])), len(page.Data)
		}
	}
	if len(page.Data) > start {
		pages = append(pages, slices.Clip(page.Data[start:]))
	}
	return pages
}

// ListChangePages returns the records of a view from BeginChangePin, in the encoding of protocol.PutRecord. A deleted
// record has an absent value. The caller must not hold an executor's mutex.
func (v *View) ListChangePages() [][]byte {
	if v.getChangePages == nil {
		return nil
	}
	return v.getChangePages()
}
