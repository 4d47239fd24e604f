package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A record is recordVersion, the group ID, the term, the commit index, the ID of the entry that
// precedes its entries, the entries, two unused fields, and the byte 1 if the log is damaged. Every suffix of the log can
// therefore be replayed.
const recordVersion = 1

// sharedLog tracks the write-ahead log of all groups.
type sharedLog struct {
	log                                         storage.Log
	lastPosition, syncPosition, durablePosition storage.Position
	// timedPosition is the outstanding sync whose age is measured, since timedAt.
	timedPosition storage.Position
	timedAt       time.Duration
	// lastSyncDuration is the final age of the last such sync.
	lastSyncDuration time.Duration
	// isUrgent reports that a commit is expected to wait for a record that has no sync yet.
	isUrgent      bool
	pacer         timer.Pacer
	appendedBytes int64
	syncCount     int64
	headers       wire.Writer
	parts         [][]byte
}

// appendRecord passes entry data to the log without a copy. A part keeps its content when headers
// grows into a new array.
func (l *sharedLog) appendRecord(g *group, previous entrylog.ID, entries []*raftpb.Entry) storage.Position {
	w := &l.headers
	w.Data = append(w.Data[:0], recordVersion)
	w.PutUint32(uint32(g.id))
	w.PutUint(g.term)
	w.PutUint(g.commitIndex)
	entrylog.PutID(w, previous)
	w.PutCount(len(entries))
	parts := append(l.parts[:0], w.Data)
	for _, entry := range entries {
		start := len(w.Data)
		w.PutUint(entry.GetTerm())
		w.PutCount(len(entry.Data))
		parts = append(parts, w.Data[start:], entry.Data)
		l.appendedBytes += int64(len(entry.Data))
	}
	start := len(w.Data)
	w.PutInt(0)
	w.PutBool(false)
	// The record that starts a replica has no directory entry.
	g.hasLoggedDamage = g.directoryEntry != nil && g.isLogDamaged()
	if g.hasLoggedDamage || g.isBlank {
		w.PutBool(g.hasLoggedDamage)
		w.PutBool(g.isBlank)
	}
	parts = append(parts, w.Data[start:])
	l.lastPosition = l.log.Append(parts...)
	clear(parts)
	l.parts = parts
	return l.lastPosition
}

// requestSync starts a sync for an urgent append, and otherwise at most once per lazyInterval. A
// leader's own entries are not urgent: they have a round trip in which to become durable.
func (l *sharedLog) requestSync(now, lazyInterval time.Duration) {
	isUrgent := l.isUrgent
	if l.isUrgent = false; l.syncPosition == l.lastPosition || (!isUrgent && l.pacer.GetDelay(now, lazyInterval) > 0) {
		return
	}
	l.pacer.Record(now, lazyInterval)
	l.syncPosition = l.lastPosition
	if l.durablePosition >= l.timedPosition {
		l.timedPosition, l.timedAt = l.syncPosition, now
	}
	l.syncCount++
	l.log.Sync()
}

// estimateDiskBytes returns the space of all records of this process. Each sync starts a new block.
func (l *sharedLog) estimateDiskBytes() int64 {
	const blockBytes = 4096
	return l.appendedBytes + blockBytes*l.syncCount
}

func (l *sharedLog) pollDurable(now time.Duration) (isAdvanced bool, err error) {
	position, err := l.log.GetDurable()
	if err != nil || position == l.durablePosition {
		return false, err
	}
	age := l.getSyncAge(now)
	l.durablePosition = position
	if position >= l.timedPosition {
		l.lastSyncDuration = age
		l.timedPosition, l.timedAt = l.syncPosition, now
	}
	return true, nil
}

func (l *sharedLog) getSyncAge(now time.Duration) time.Duration {
	if l.durablePosition >= l.timedPosition {
		return 0
	}
	return now - l.timedAt
}

// GetSyncDuration returns the duration of the log's last sync, or the age of the outstanding one if that is longer.
func (h *Host) GetSyncDuration() time.Duration {
	return max(h.wal.lastSyncDuration, h.wal.getSyncAge(h.now))
}

// writeRecord appends the group's term, its commit index and entries to both logs.
func (g *group) writeRecord(entries []*raftpb.Entry) {
	previous := g.log.GetLastID()
	if len(entries) > 0 {
		previous = g.log.GetID(entries[0].GetIndex() - 1)
	}
	g.lastPosition = g.host.wal.appendRecord(g, previous, entries)
	if len(entries) > 0 {
		g.log.AppendEntries(entries, g.lastPosition)
	}
	if g.firstPosition == 0 {
		g.firstPosition = g.lastPosition
	}
	if g.checkpoint != nil && g.checkpoint.firstPosition == 0 {
		g.checkpoint.firstPosition = g.lastPosition
	}
}

func (h *Host) replayRecord(position storage.Position, record []byte) error {
	if len(record) > 0 && record[0] == nodeRecordTag {
		h.wal.lastPosition, h.nodeRecord = position, nodeRecord{replayed: record[1:], positions: []storage.Position{position}}
		return nil
	}
	if len(record) > 0 && record[0] == incarnationRecordTag {
		h.wal.lastPosition = position
		return h.incarnations.replayRecord(position, record)
	}
	r := &wire.Reader{Data: record}
	if version := r.GetByte(); version != recordVersion {
		return fmt.Errorf("record %d has format version %d, expected %d", position, version, recordVersion)
	}
	groupID, term, commitIndex, previous := ident.GroupID(r.GetUint32()), entrylog.ReadOrdinal(r), entrylog.ReadOrdinal(r), entrylog.ReadID(r)
	decoded := groupRecord{position: position, term: term, commitIndex: commitIndex, previous: previous, entries: decodeEntries(r, previous, term)}
	if r.HasMore() {
		r.GetInt()
		r.GetBool()
		decoded.isLogDamaged = r.HasMore() && r.GetBool()
		decoded.isBlank = r.HasMore() && r.GetBool()
	}
	if r.Err != nil {
		return fmt.Errorf("record %d: %w", position, r.Err)
	}
	h.wal.lastPosition = position
	switch g := h.groupsByID[groupID]; {
	case g != nil:
		g.replayRecord(decoded)
	case decoded.startsReplica() && decoded.isLogDamaged:
		h.unclaimed[groupID] = []groupRecord{decoded}
	case decoded.startsReplica():
		h.unclaimed[groupID] = nil
	default:
		h.unclaimed[groupID] = append(h.unclaimed[groupID], decoded)
	}
	return nil
}

// groupRecord is a decoded record of one group.
type groupRecord struct {
	position          storage.Position
	term, commitIndex uint64
	previous          entrylog.ID
	entries           []*raftpb.Entry
	isLogDamaged      bool
	isBlank           bool
}

func (r groupRecord) startsReplica() bool { return r.term == 0 }

func (g *group) replayRecord(record groupRecord) {
	position, commitIndex, previous, entries := record.position, record.commitIndex, record.previous, record.entries
	g.lastPosition, g.term, g.hasLoggedDamage = position, record.term, record.isLogDamaged
	g.isBlank = record.isBlank
	isNewReplica := record.startsReplica()
	if isNewReplica {
		g.detached = nil
	} else if g.followsLostRecords(previous) {
		g.replayDetached(position, previous, entries)
		return
	}
	g.commitIndex = commitIndex
	// A gap is a truncated prefix or an installed snapshot. checkReplayedLogs verifies the result.
	if isNewReplica || !g.log.ContainsEntry(previous) {
		g.log = entrylog.Log{Base: previous}
	}
	if len(entries) > 0 {
		g.log.AppendEntries(entries, position)
	}
	// The log may be much longer than what follows the checkpoint. Committed entries are never replaced.
	for g.log.Base.Index < min(g.manifest.last.Index, commitIndex) && g.log.ByteCount > g.host.config.RetainedBytes {
		g.log.DropFirst()
	}
}

// truncateLog releases the records that the durable checkpoints of all groups have replaced.
func (h *Host) truncateLog() {
	if !h.isDamageSaved() {
		return
	}
	if h.deletionTicket > h.durableTicket {
		return
	}
	position := h.nodeRecord.limitTruncation(&h.wal, h.wal.durablePosition+1)
	for _, g := range h.groups {
		if g.firstPosition != 0 {
			position = min(position, g.firstPosition)
		}
		if g.lastPosition <= h.wal.durablePosition || g.retainedPosition == 0 {
			g.retainedPosition = g.lastPosition
		} else if g.firstPosition <= h.wal.durablePosition {
			g.retainedPosition = max(g.retainedPosition, g.firstPosition)
		}
		if g.retainedPosition != 0 {
			position = min(position, g.retainedPosition)
		}
	}
	for _, records := range h.unclaimed {
		if len(records) > 0 {
			position = min(position, records[0].position)
		}
	}
	h.config.Log.Truncate(h.incarnations.limitTruncation(&h.wal, position))
}
