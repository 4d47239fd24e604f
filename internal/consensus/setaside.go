package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store of a set-aside replica has the replica's directory entry, its readable keys, and one log record under each
// key of setAsideLogPrefix and a number.
const (
	setAsideLogPrefix  = 'w'
	setAsideBatchBytes = 16 << 20
)

// setAsideReplica is deleteReplica for a replica that may have the only copy of an entry. It first stores a durable
// copy in Config.SetAside, and stops the node if it cannot.
func (h *Host) setAsideReplica(e *directoryEntry) {
	if g := h.groupsByID[e.id]; g != nil && g.hasEntries() {
		last := g.log.getLastID()
		replica := storage.SetAsideReplica{Group: g.id, Term: last.term, Index: last.index}
		if err := h.config.SetAside.AddReplica(replica, g.copyReplica); err != nil {
			g.reportFailure("set the replica aside", err)
			return
		}
		g.logger.Warn("set the replica aside, because it may have entries that its group lacks", "index", last.index)
	}
	h.deleteReplica(e)
}

func (g *group) hasEntries() bool {
	return g.log.getLastIndex() > 0 || g.detached != nil || g.isCheckpointDamaged()
}

func (g *group) copyReplica(write func([]storage.Write) error) error {
	store := g.host.config.Store
	readable := storage.DamageList{{KeyRange: GetKeyRange(g.id)}}
	for _, damaged := range store.GetIntegrity().Damage {
		readable = readable.SubtractRanges(damaged.KeyRange)
	}
	for _, part := range readable {
		if err := copyRange(store, part.KeyRange, write); err != nil {
			return err
		}
	}
	records := &recordCollector{}
	encoder := sharedLog{log: records}
	encoder.appendRecord(g, g.log.base, g.log.entries)
	if g.detached != nil {
		encoder.appendRecord(g, g.detached.base, g.detached.entries)
	}
	return write(append(records.writes, g.directoryEntry.encodeWrite()))
}

func copyRange(store storage.Store, keyRange storage.KeyRange, write func([]storage.Write) error) error {
	iterator, err := store.NewIterator(keyRange)
	if err != nil {
		return err
	}
	var writes []storage.Write
	byteCount := 0
	for key, value, ok := iterator.Next(); ok && err == nil; key, value, ok = iterator.Next() {
		writes = append(writes, storage.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		byteCount += len(key) + len(value)
		if byteCount >= setAsideBatchBytes {
			err = write(writes)
			writes, byteCount = nil, 0
		}
	}
	return errors.Join(err, iterator.Close(), write(writes))
}

// recordCollector is a log that turns its records into the writes of a set-aside store.
type recordCollector struct {
	storage.ReadOnlyLog
	writes []storage.Write
}

func getSetAsideLogKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte{setAsideLogPrefix}, uint32(number))
}

func (c *recordCollector) Append(parts ...[]byte) storage.Position {
	c.writes = append(c.writes, storage.Write{Key: getSetAsideLogKey(len(c.writes)), Value: slices.Concat(parts...)})
	return storage.Position(len(c.writes))
}

// OpenSetAsideLog returns the read-only log in the store of a set-aside replica. It omits entries that follow lost ones.
func OpenSetAsideLog(store storage.Store) storage.Log { return setAsideLog{store: store} }

type setAsideLog struct {
	storage.ReadOnlyLog
	store storage.Store
}

func (l setAsideLog) Replay(visit func(storage.Position, []byte) error) error {
	record, err := l.store.Get(getSetAsideLogKey(0))
	if err != nil {
		return err
	}
	return visit(1, record)
}

func (setAsideLog) GetDamage() storage.LogDamage { return storage.LogDamage{} }

func (setAsideLog) GetDurable() (storage.Position, error) { return 1, nil }

// ApplyWholeLogs applies every stored entry, because a replica may not have learned that one was committed.
// It is only for a Host on read-only storage that exchanges no message.
func (h *Host) ApplyWholeLogs() error {
	for _, g := range h.groups {
		g.commitIndex = g.log.getLastIndex()
		for previous := g.commitIndex; previous != g.appliedIndex; {
			previous = g.appliedIndex
			g.applyCommitted()
		}
	}
	return h.err
}
