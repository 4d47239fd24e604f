package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const manifestVersion = 1

// A checkpoint yields to an inbound snapshot until its entries have postponementFactor times CheckpointBytes.
const postponementFactor = 4

// fullDiskLogBytes is the space in the log after which a checkpoint is due on a full disk. Even refused transactions write to the log.
const fullDiskLogBytes = 2 << 20

// manifest describes the checkpoint of a group. It is written in the same batch.
type manifest struct {
	generation uint32
	// last is the last entry that the checkpoint includes.
	last entrylog.ID
	// term is the replica's term, whose write-ahead log record may be truncated.
	term uint64
}

type checkpointState struct {
	// manifest is the durable one.
	manifest        manifest
	stateChunkCount int
	// records is nil until the machine has been restored from a checkpoint.
	records *sectionReader
	// storedBytes estimates the compressed size of the checkpoint, which is a lower bound for a snapshot.
	storedBytes int
	// checkpoint is nil unless one is being written.
	checkpoint *pendingCheckpoint
	// The next checkpoint is due when any of these limits is reached.
	checkpointAt                                time.Duration
	bytesSinceCheckpoint, checkpointBytes       int
	checkpointLogBytes, fullDiskLogBytes        int64
	isCheckpointRequested, isCheckpointAdvanced bool
}

type pendingCheckpoint struct {
	ticket   storage.Ticket
	manifest manifest
	// firstPosition replaces the group's once the checkpoint is durable.
	firstPosition storage.Position
}

func (g *group) encodeManifest(m manifest) storage.Write {
	w := wire.Writer{Data: []byte{manifestVersion}}
	w.PutUint32(m.generation)
	entrylog.PutID(&w, m.last)
	w.PutUint(m.term)
	return storage.Write{Key: getManifestKey(g.id), Value: w.Data}
}

func (g *group) readManifest() (manifest, error) {
	value, err := g.host.config.Store.Get(getManifestKey(g.id))
	if err != nil || value == nil {
		return manifest{}, err
	}
	r := &wire.Reader{Data: value}
	if version := r.GetByte(); version != manifestVersion {
		return manifest{}, fmt.Errorf("format version is %d, expected %d", version, manifestVersion)
	}
	m := manifest{generation: r.GetUint32(), last: entrylog.ReadID(r), term: entrylog.ReadOrdinal(r)}
	return m, r.Err
}

// loadManifest runs before the replay of the write-ahead log.
func (g *group) loadManifest() {
	var err error
	g.manifest, err = g.readManifest()
	if errors.Is(err, storage.ErrDamaged) {
		g.manifest, g.isMachineEmpty = manifest{generation: g.pickUnusedGeneration()}, true
	}
	g.handleRestoreError("read manifest", err)
}

func (g *group) handleRestoreError(action string, err error) {
	if errors.Is(err, storage.ErrDamaged) {
		g.markCheckpointDamaged(err)
	} else if err != nil {
		g.reportFailure(action, err)
	}
}

// loadCheckpoint runs at startup, after the replay of the write-ahead log.
func (g *group) loadCheckpoint() {
	m := g.manifest
	if g.isMachineEmpty {
		g.term, g.appliedIndex = max(g.term, m.term), g.log.Base.Index
		g.commitIndex = min(max(g.commitIndex, g.appliedIndex), g.log.GetLastIndex())
		g.scheduleCheckpoint()
		g.clearMachine()
	} else {
		g.handleRestoreError("restore checkpoint", g.restoreCheckpoint(m))
	}
	g.firstPosition = cmp.Or(g.log.GetPositionAfter(g.appliedIndex), g.lastPosition)
	if g.detached != nil {
		g.firstPosition = min(g.firstPosition, g.detached.firstPosition)
	}
	// A crash may have interrupted a transfer, or the deletion that follows an installation.
	if !g.isCheckpointDamaged() {
		g.deleteGenerationIfPresent(m.generation + 1)
	}
	if !g.isCheckpointDamaged() && m.generation > 0 {
		g.deleteGenerationIfPresent(m.generation - 1)
	}
	// The replicas of a new cluster would otherwise stay in step for many periods.
	g.checkpointAt = g.host.getJitter(g.host.config.CheckpointInterval)
	g.digestEntryAt = g.host.now + g.checkpointAt*(g.host.config.DigestInterval/g.host.config.CheckpointInterval)
	g.checkpointBytes = 1 + g.host.config.Random.IntN(g.host.config.CheckpointBytes)
}

// restoreCheckpoint resets the machine to a durable checkpoint. A log that does not contain the
// checkpoint's last entry is behind it or conflicts with it, and is discarded.
func (g *group) restoreCheckpoint(m manifest) error {
	g.resetDigest()
	g.manifest, g.checkpoint = m, nil
	if !g.log.ContainsEntry(m.last) {
		g.log = entrylog.Log{Base: m.last}
	}
	g.term = max(g.term, m.term)
	g.appliedIndex = m.last.Index
	g.commitIndex = min(max(g.commitIndex, m.last.Index), g.log.GetLastIndex())
	g.scheduleCheckpoint()
	g.measureCheckpoint()
	state, err := g.readState()
	for errors.Is(err, storage.ErrInterrupted) {
		state, err = g.readState()
	}
	if err == nil {
		g.records = g.newRecordReader()
		err = g.machine.Restore(state, g.records)
	}
	if err != nil {
		g.clearMachine()
		return fmt.Errorf("index %d: %w", m.last.Index, err)
	}
	g.isMachineEmpty = false
	return nil
}

func (g *group) clearMachine() {
	g.isMachineEmpty = true
	if err := g.machine.Restore(nil, damagedRecords{}); err != nil {
		g.reportFailure("clear machine", err)
	}
}

func (g *group) readState() ([]byte, error) {
	iterator, err := g.host.config.Store.NewIterator(getSectionRange(g.id, g.manifest.generation, sectionState))
	if err != nil {
		return nil, err
	}
	var state []byte
	g.stateChunkCount = 0
	for _, chunk, ok := iterator.Next(); ok; _, chunk, ok = iterator.Next() {
		state = append(state, chunk...)
		g.stateChunkCount++
	}
	return state, iterator.Close()
}

func (g *group) deleteGenerationIfPresent(generation uint32) {
	key, err := g.host.readFirstKey(getGenerationRange(g.id, generation))
	if err != nil {
		g.handleReadError(fmt.Sprintf("scan generation %d", generation), err)
	} else if key != nil {
		g.deleteGeneration(generation)
	}
}

func (g *group) deleteGeneration(generation uint32) {
	g.host.config.Store.Commit(storage.Batch{DeleteRanges: []storage.KeyRange{getGenerationRange(g.id, generation)}})
}

// scheduleCheckpoint lowers each limit by up to a quarter, so that replicas do not checkpoint in step.
func (g *group) scheduleCheckpoint() {
	h := g.host
	g.checkpointAt = h.now + h.config.CheckpointInterval - h.getJitter(h.config.CheckpointInterval/4)
	g.checkpointBytes = h.config.CheckpointBytes - h.config.Random.IntN(h.config.CheckpointBytes/4+1)
	// A group with little traffic must not retain the log of the others.
	g.checkpointLogBytes = h.wal.appendedBytes + 2*int64(len(h.groups))*int64(h.config.CheckpointBytes)
	g.fullDiskLogBytes = h.wal.estimateDiskBytes() + fullDiskLogBytes
	g.bytesSinceCheckpoint, g.isCheckpointRequested, g.isCheckpointAdvanced = 0, false, false
}

// ExpediteCheckpoints makes the next checkpoint of each group due after an eighth of CheckpointBytes, so that its machine
// keeps fewer changes in memory. A group with a larger state waits for as many bytes, because each checkpoint copies it.
func (h *Host) ExpediteCheckpoints() {
	for _, g := range h.groups {
		g.checkpointBytes = min(g.checkpointBytes, max(h.config.CheckpointBytes/8, g.stateChunkCount*h.config.SnapshotChunkBytes))
	}
}

// AdvanceCheckpoint makes the next checkpoint of a group due, also without a new entry, unless one is in progress.
func (h *Host) AdvanceCheckpoint(id ident.GroupID) {
	if g := h.groupsByID[id]; g != nil && g.checkpoint == nil {
		g.checkpointAt, g.isCheckpointAdvanced = min(g.checkpointAt, h.now), true
	}
}

func (g *group) isCheckpointDue() bool {
	if g.checkpoint != nil || g.isInstallingSnapshot() || g.isMachineEmpty {
		return false
	}
	// A requested checkpoint does not wait for the digest entry, whose quorum may need that checkpoint as a snapshot.
	if g.isDigestProposed && g.isDigestOmitted && !g.isCheckpointRequested {
		return false
	}
	if g.appliedIndex == g.manifest.last.Index && g.firstPosition == g.log.GetPositionAfter(g.appliedIndex) && !g.isCheckpointAdvanced {
		return false
	}
	if g.detached != nil {
		// A checkpoint releases the detached records.
		return g.isCheckpointRequested || g.host.wal.appendedBytes >= g.checkpointLogBytes
	}
	if h := g.host; h.config.IsDiskFull != nil && h.wal.estimateDiskBytes() >= g.fullDiskLogBytes && h.config.IsDiskFull() {
		return true
	}
	return g.isCheckpointRequested || g.host.now >= g.checkpointAt ||
		g.bytesSinceCheckpoint >= g.checkpointBytes || g.host.wal.appendedBytes >= g.checkpointLogBytes
}

// startDueCheckpoint starts at most one checkpoint, the one with the earliest deadline, which bounds
// the duration of an Advance.
func (h *Host) startDueCheckpoint() {
	// The store writes in order, so each window of a snapshot would wait for a checkpoint of every group.
	isStoreContended := slices.ContainsFunc(h.groups, func(g *group) bool { return g.inbound != nil }) &&
		slices.ContainsFunc(h.groups, func(g *group) bool { return g.checkpoint != nil })
	var selected *group
	for _, g := range h.groups {
		if isStoreContended && g.bytesSinceCheckpoint < postponementFactor*h.config.CheckpointBytes {
			continue
		}
		if g.isCheckpointDue() && (selected == nil || g.checkpointAt < selected.checkpointAt) {
			selected = g
		}
	}
	if selected != nil {
		selected.startCheckpoint()
	}
}

func (g *group) startCheckpoint() {
	if g.waitForApply != nil {
		if err := g.waitForApply(); err != nil {
			g.host.reportFailure(err)
			return
		}
	}
	state, changes := g.machine.BeginCheckpoint()
	next := manifest{generation: g.manifest.generation, last: g.log.GetID(g.appliedIndex), term: g.term}
	if changes != nil {
		changes = iterateWithKeyPrefix(changes, getSectionRange(g.id, next.generation, sectionRecords).Lower)
	}

	var writes []storage.Write
	statePrefix := getSectionRange(g.id, next.generation, sectionState).Lower
	var chunks [][]byte
	for _, part := range state {
		chunks = slices.AppendSeq(chunks, slices.Chunk(part, g.host.config.SnapshotChunkBytes))
	}
	for number := range max(len(chunks), g.stateChunkCount) {
		write := storage.Write{Key: binary.BigEndian.AppendUint32(slices.Clip(statePrefix), uint32(number))}
		if number < len(chunks) {
			write.Value = chunks[number]
		}
		writes = append(writes, write)
	}
	g.stateChunkCount = len(chunks)

	ticket := g.host.config.Store.Commit(storage.Batch{Writes: append(writes, g.encodeManifest(next)), DeferredWrites: changes})
	g.checkpoint = &pendingCheckpoint{ticket: ticket, manifest: next, firstPosition: g.log.GetPositionAfter(g.appliedIndex)}
	g.scheduleCheckpoint()
}

func (g *group) completeCheckpoint() {
	if g.checkpoint == nil || g.checkpoint.ticket > g.host.durableTicket {
		return
	}
	g.manifest, g.firstPosition, g.checkpoint = g.checkpoint.manifest, g.checkpoint.firstPosition, nil
	g.host.truncateLog()
	g.machine.EndCheckpoint()
	g.openDigestScan()
	g.measureCheckpoint()
}

func (g *group) measureCheckpoint() {
	var err error
	if g.storedBytes, err = g.host.config.Store.EstimateBytes(getSectionRange(g.id, g.manifest.generation, sectionRecords)); err != nil {
		g.handleReadError("measure checkpoint", err)
	}
}
