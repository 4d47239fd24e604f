package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A snapshot is the content of the leader's checkpoint, sent as numbered chunks with go-back-N
// retransmission. A chunk is the transfer ID, the checkpoint's last entry, the chunk number, whether it
// is final, and ascending key-value pairs relative to the generation.
const (
	// snapshotWindow bounds the chunks that are sent and not yet on the follower's disk.
	snapshotWindow = 32
	// minSnapshotWindowBytes extends the window for a small SnapshotChunkBytes, at which a transfer would be
	// slower than the growth of the log.
	minSnapshotWindowBytes = 16 << 10
	// snapshotBytesPerTick bounds the rate of a transfer, because transactions share its link and the loops at both ends.
	snapshotBytesPerTick = 256 << 10
	// snapshotPairsPerTick bounds the reading in one Advance to about a millisecond.
	snapshotPairsPerTick = 2048
	// maxSnapshotRateFactor multiplies both bounds while the log grows faster than the transfer, which would then have to be repeated.
	maxSnapshotRateFactor = 16
	// snapshotIdleTimeouts is the number of election timeouts without a message that ends a transfer.
	snapshotIdleTimeouts = 5
)

// transferID orders the transfers of a group, so that a delayed chunk cannot restart an old one.
type transferID struct{ term, sequence uint64 }

func (id transferID) isAfter(other transferID) bool {
	return id.term > other.term || id.term == other.term && id.sequence > other.sequence
}

func putTransferID(w *wire.Writer, id transferID) {
	w.PutUint(id.term)
	w.PutUint(id.sequence)
}

func getTransferID(r *wire.Reader) transferID {
	return transferID{term: entrylog.ReadOrdinal(r), sequence: entrylog.ReadOrdinal(r)}
}

type outboundSnapshot struct {
	id   transferID
	last entrylog.ID
	// iterator is nil once the final chunk has been read.
	iterator storage.Iterator
	// hasFailed reports a read error, after which a chunk would appear to be the final one.
	hasFailed bool
	// byteBudget is what the current tick may still send. A chunk with a large record makes it negative.
	byteBudget int
	// readBytes is the size of all chunks so far.
	readBytes int
	// nextChunk has the pairs that were read after the last of chunks.
	nextChunk wire.Writer
	// chunks holds the encoded pairs of the chunks from durableCount on.
	chunks                                  [][]byte
	durableCount, receivedCount, nextNumber uint64
	lastReceivedAt, retransmitAt            time.Duration
}

func (t *outboundSnapshot) getReadCount() uint64 { return t.durableCount + uint64(len(t.chunks)) }

func (t *outboundSnapshot) isWindowFull() bool {
	return len(t.chunks) >= snapshotWindow && countChunkBytes(t.chunks) >= minSnapshotWindowBytes
}

// awaitsSender reports that the receiver has nothing to acknowledge, because the sender is reading or pacing.
func (t *outboundSnapshot) awaitsSender() bool {
	return t.receivedCount == t.getReadCount() && t.iterator != nil && !t.isWindowFull()
}

func countChunkBytes(chunks [][]byte) (byteCount int) {
	for _, chunk := range chunks {
		byteCount += len(chunk)
	}
	return byteCount
}

func (g *group) needsSnapshot(m *member) bool {
	return (m.repairIndex != 0 || m.nextIndex <= g.log.Base.Index) && g.isReachable(m)
}

func (g *group) advanceTransfer(m *member) {
	h := g.host
	isRepair := m.repairIndex != 0
	if t := m.transfer; t != nil && (!isRepair && (m.nextIndex > g.log.Base.Index || m.matchIndex >= t.last.Index) ||
		t.hasFailed || h.now-t.lastReceivedAt > snapshotIdleTimeouts*h.config.ElectionTimeout) {
		g.stopTransfer(m)
	}
	if m.transfer == nil && g.needsSnapshot(m) {
		g.startTransfer(m)
	}
	t := m.transfer
	if t == nil {
		return
	}
	unsentBytes := g.getUnsentBytes(m)
	if (unsentBytes > 0 || t.awaitsSender()) && g.isReachable(m) {
		t.lastReceivedAt, t.retransmitAt = h.now, h.now+h.config.ElectionTimeout
	}
	if unsentBytes > snapshotBytesPerTick {
		return
	}
	g.sendChunks(m)
	for factor := 1; factor < maxSnapshotRateFactor && g.isLogOutgrowingTransfer(m); factor++ {
		g.sendChunks(m)
	}
}

// isLogOutgrowingTransfer reports that the log has used half of what isFirstEntryNeeded retains beyond the bytes sent.
func (g *group) isLogOutgrowingTransfer(m *member) bool {
	return g.log.ByteCount-m.transfer.readBytes > g.host.config.RetainedBytes*reachableRetentionFactor/2
}

// sendChunks sends about snapshotBytesPerTick.
func (g *group) sendChunks(m *member) {
	t := m.transfer
	t.byteBudget = min(t.byteBudget, 0) + snapshotBytesPerTick
	for range snapshotBytesPerTick / g.host.config.SnapshotChunkBytes {
		if t.byteBudget <= 0 || !g.sendChunk(m) {
			return
		}
	}
}

// startTransfer waits until the store holds exactly one checkpoint, from which the log in memory continues.
func (g *group) startTransfer(m *member) {
	h := g.host
	if g.checkpoint != nil {
		return
	}
	// A damaged member may have the later entries itself, and the leader then does not retain them.
	if g.manifest.last.Index < m.repairIndex || max(g.manifest.last.Index, m.matchIndex) < g.log.Base.Index {
		g.isCheckpointRequested = true
		return
	}
	reader := sectionReader{group: g, section: getGenerationRange(g.id, g.manifest.generation)}
	iterator, err := reader.NewIterator(storage.KeyRange{})
	if err != nil {
		g.handleReadError("read snapshot", err)
		return
	}
	if m.snapshotBytes > 0 {
		// The log outgrew its limit during the last transfer. Doubling the limit makes the number of repeats logarithmic.
		m.snapshotBytes += max(g.log.ByteCount, h.config.RetainedBytes*reachableRetentionFactor)
	}
	h.lastTransferID++
	m.transfer = &outboundSnapshot{
		id: transferID{term: g.term, sequence: h.lastTransferID}, last: g.manifest.last, iterator: iterator,
		lastReceivedAt: h.now, retransmitAt: h.now + h.config.ElectionTimeout,
	}
	g.logger.Info("sending snapshot", "target", m.peer.id, "index", g.manifest.last.Index)
}

func (g *group) stopTransfer(m *member) {
	if m.transfer != nil {
		g.closeIterator(m.transfer)
		m.transfer, m.repairIndex = nil, 0
	}
}

func (g *group) closeIterator(t *outboundSnapshot) {
	if t.iterator != nil {
		if err := t.iterator.Close(); err != nil {
			t.hasFailed = true
			g.handleReadError("read snapshot", err)
		}
		t.iterator = nil
	}
}

func (g *group) sendChunk(m *member) (isSent bool) {
	h, t := g.host, m.transfer
	if h.now >= t.retransmitAt {
		t.retransmitAt = h.now + h.config.ElectionTimeout
		// If all chunks have arrived, the last one is repeated to request a new acknowledgement.
		t.nextNumber = max(t.durableCount, min(t.receivedCount, t.getReadCount()-1))
	}
	if t.nextNumber == t.getReadCount() {
		if t.iterator == nil || t.isWindowFull() || !g.readChunk(m) || t.hasFailed {
			return false
		}
	}
	w := g.beginMessage(m, kindSnapshotChunk)
	putTransferID(w, t.id)
	entrylog.PutID(w, t.last)
	w.PutUint(t.nextNumber)
	w.PutBool(t.iterator == nil && t.nextNumber+1 == t.getReadCount())
	w.Data = append(w.Data, t.chunks[t.nextNumber-t.durableCount]...)
	g.sendData(m, false, true)
	t.byteBudget -= len(t.chunks[t.nextNumber-t.durableCount])
	t.nextNumber++
	return true
}

// readChunk continues the next chunk with at most snapshotPairsPerTick pairs.
func (g *group) readChunk(m *member) (isComplete bool) {
	t, chunkBytes := m.transfer, g.host.config.SnapshotChunkBytes
	w := &t.nextChunk
	if w.Data == nil {
		w.Data = make([]byte, 0, chunkBytes+chunkBytes/32)
	}
	for pairCount := 0; len(w.Data) < chunkBytes; pairCount++ {
		if pairCount == snapshotPairsPerTick {
			return false
		}
		key, value, ok := t.iterator.Next()
		if !ok {
			g.closeIterator(t)
			break
		}
		w.PutBytes(key)
		w.PutBytes(value)
	}
	m.snapshotBytes += len(w.Data)
	t.readBytes += len(w.Data)
	t.chunks, w.Data = append(t.chunks, w.Data), nil
	return true
}

func (g *group) handleSnapshotAck(m *member, r *wire.Reader) {
	id, receivedCount, durableCount := getTransferID(r), r.GetUint(), r.GetUint()
	h, t := g.host, m.transfer
	if r.Err != nil || t == nil || t.id != id || durableCount > receivedCount || receivedCount > t.getReadCount() {
		return
	}
	t.lastReceivedAt, m.lastReceivedAt = h.now, h.now
	if receivedCount > t.receivedCount {
		t.receivedCount, t.nextNumber = receivedCount, max(t.nextNumber, receivedCount)
		t.retransmitAt = h.now + h.config.ElectionTimeout
	}
	if durableCount > t.durableCount {
		t.chunks = slices.Delete(t.chunks, 0, int(durableCount-t.durableCount))
		t.durableCount, t.nextNumber = durableCount, max(t.nextNumber, durableCount)
	}
}
