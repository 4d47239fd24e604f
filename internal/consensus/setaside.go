package consensus

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store of a set-aside replica has the replica's directory entry, its readable keys, and one log record under each
// key of setAsideLogPrefix and a number.
const setAsideLogPrefix = 'w'

// copyRetryDelay follows a copy for which the disk had no space.
const copyRetryDelay = 5 * time.Second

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
	case g.checkpoint != nil || g.isInstallingSnapshot() || h.now < h.copyRetryAt:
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

// completeSetAside stops the node if the copy has failed, unless it has lacked space. After new damage, the next copy omits the damaged keys.
func (g *group) completeSetAside() (isComplete bool) {
	err := g.host.stopReplicaCopy()
	if errors.Is(err, storage.ErrNoSpace) {
		g.logger.Warn("the replica cannot be set aside yet", "error", err)
		g.host.copyRetryAt = g.host.now + copyRetryDelay
		return false
	}
	if err != nil {
		g.handleReadError("set the replica aside", err)
		return false
	}
	g.logger.Warn("set the replica aside, because it may have entries that its group lacks", "index", g.log.GetLastIndex())
	return true
}

// stopReplicaCopy waits for the copy, and returns its result.
func (h *Host) stopReplicaCopy() error {
	c := h.replicaCopy
	if c == nil {
		return nil
	}
	h.replicaCopy = nil
	<-c.finished
	return c.err
}

// replicaCopy is a replica that another goroutine writes to the archive. Meanwhile its log stays as it is, so a further
// checkpoint has only entries that the copy has too.
type replicaCopy struct {
	replica storage.SetAsideReplica
	// keyRanges cover the readable keys of the checkpoint, and finalWrites the log and the directory entry.
	keyRanges   []storage.KeyRange
	finalWrites []storage.Write
	// finished is closed when err is final.
	finished chan struct{}
	err      error
}

func (g *group) newReplicaCopy() *replicaCopy {
	last := g.log.GetLastID()
	c := &replicaCopy{finished: make(chan struct{})}
	c.replica = storage.SetAsideReplica{Group: g.id, Term: last.Term, Index: last.Index}
	c.keyRanges = g.host.markDamagedCheckpoints().ListIntactRanges(GetKeyRange(g.id))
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
	c.err = archive.AddReplica(c.replica, c.keyRanges, c.finalWrites)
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
