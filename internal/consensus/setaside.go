package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store of a set-aside replica has the replica's directory entry, its readable keys, and one log record under each
// key of setAsideLogPrefix and a number.
const (
	setAsideLogPrefix  = 'w'
	setAsideBatchBytes = 16 << 20
)

var errCopyCanceled = errors.New("the node stops")

// setAsideReplica is deleteReplica for a replica that may have the only copy of an entry. The replica leaves its group
// at once, and is deleted once Config.SetAside has a durable copy. A restart continues that.
func (h *Host) setAsideReplica(e *directory.Entry) {
	if g := h.groupsByID[e.Group]; g == nil || !g.hasEntries() {
		h.deleteReplica(e)
	} else if !e.IsSetAsideDue() {
		g.detachReplica()
		e.ApplyEvent(directory.EventSetAside)
		h.saveEntry(e)
	}
	h.markUnsettled(e)
}

func (g *group) hasEntries() bool {
	return g.log.GetLastIndex() > 0 || g.detached != nil || g.isCheckpointDamaged()
}

// advanceSetAside takes one step for a replica in directory.ReplicaSetAsideDue.
func (g *group) advanceSetAside() {
	if g.advanceCopy() {
		g.host.deleteReplica(g.directoryEntry)
	}
}

// advanceCopy takes one step, and reports that Config.SetAside now has a copy of the replica. The node copies one replica at a time.
func (g *group) advanceCopy() (isComplete bool) {
	h := g.host
	switch current := h.replicaCopy; {
	case current != nil:
		return g.isBeingCopied() && current.isFinished() && g.completeSetAside()
	case g.checkpoint != nil || g.isInstallingSnapshot():
	case g.log.Base.Index > g.manifest.last.Index && !g.isMachineEmpty:
		// The log in memory has dropped entries that the checkpoint lacks.
		g.isCheckpointRequested = true
	default:
		h.replicaCopy = g.newReplicaCopy()
		started, archive := h.replicaCopy, h.config.SetAside
		h.config.Store.RunInBackground(func() { started.writeArchive(archive) })
	}
	return false
}

func (g *group) isBeingCopied() bool {
	return g.host.replicaCopy != nil && g.host.replicaCopy.replica.Group == g.id
}

// completeSetAside stops the node if the copy has failed. After new damage, the next copy omits the damaged keys.
func (g *group) completeSetAside() (isComplete bool) {
	if err := g.host.stopReplicaCopy(); err != nil {
		g.handleReadError("set the replica aside", err)
		return false
	}
	g.logger.Warn("set the replica aside, because it may have entries that its group lacks", "index", g.log.GetLastIndex())
	return true
}

// stopReplicaCopy cancels the copy unless it has finished, and returns its result.
func (h *Host) stopReplicaCopy() error {
	c := h.replicaCopy
	if c == nil {
		return nil
	}
	h.replicaCopy = nil
	c.isCanceled.Store(true)
	<-c.finished
	for _, iterator := range c.iterators {
		c.err = errors.Join(c.err, iterator.Close())
	}
	return c.err
}

// replicaCopy is a point-in-time view of a replica, which another goroutine writes to the archive.
type replicaCopy struct {
	replica storage.SetAsideReplica
	// iterators cover the readable keys of the checkpoint, and finalWrites the log and the directory entry.
	iterators   []storage.Iterator
	finalWrites []storage.Write
	isCanceled  atomic.Bool
	// finished is closed when err is final.
	finished chan struct{}
	err      error
}

func (g *group) newReplicaCopy() *replicaCopy {
	store, last := g.host.config.Store, g.log.GetLastID()
	c := &replicaCopy{finished: make(chan struct{})}
	c.replica = storage.SetAsideReplica{Group: g.id, Term: last.Term, Index: last.Index}
	damage := g.host.markDamagedCheckpoints()
	for _, part := range damage.ListIntactRanges(GetKeyRange(g.id)) {
		iterator, err := store.NewIterator(part)
		if err != nil {
			c.err = err
			return c
		}
		c.iterators = append(c.iterators, iterator)
	}
	records := &recordCollector{}
	encoder := sharedLog{log: records}
	for _, run := range g.listLogRuns() {
		encoder.appendRecord(g, run.Base, run.Entries)
	}
	c.finalWrites = append(records.writes, g.directoryEntry.EncodeWrite())
	return c
}

func (c *replicaCopy) isFinished() bool {
	select {
	case <-c.finished:
		return true
	default:
		return false
	}
}

func (c *replicaCopy) writeArchive(archive storage.Archive) {
	defer close(c.finished)
	if c.err != nil {
		return
	}
	c.err = archive.AddReplica(c.replica, func(write func([]storage.Write) error) error {
		for _, iterator := range c.iterators {
			if err := c.copyPairs(iterator, write); err != nil {
				return err
			}
		}
		return write(c.finalWrites)
	})
}

func (c *replicaCopy) copyPairs(iterator storage.Iterator, write func([]storage.Write) error) error {
	var writes []storage.Write
	byteCount := 0
	for key, value, ok := iterator.Next(); ok; key, value, ok = iterator.Next() {
		if c.isCanceled.Load() {
			return errCopyCanceled
		}
		writes = append(writes, storage.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		byteCount += len(key) + len(value)
		if byteCount < setAsideBatchBytes {
			continue
		}
		if err := write(writes); err != nil {
			return err
		}
		writes, byteCount = nil, 0
	}
	if err := iterator.GetError(); err != nil {
		return err
	}
	return write(writes)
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
