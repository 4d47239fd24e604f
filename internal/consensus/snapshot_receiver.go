package consensus

import (
	"bytes"
	"iter"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A batch combines chunks, because it costs the store a table and several syncs. One half of the window
// arrives while the other is written.
const (
	minBatchChunks = snapshotWindow / 2
	minBatchBytes  = minSnapshotWindowBytes / 2
)

// inboundSnapshot is a transfer into the generation after the current one.
type inboundSnapshot struct {
	sender *member
	id     transferID
	last   entrylog.ID
	// isRepair reports that the snapshot replaces a damaged checkpoint.
	isRepair bool
	// The chunks from durableCount to receivedCount are in batches, and then in chunks.
	durableCount, receivedCount uint64
	receivedBytes               int
	batches                     []chunkBatch
	chunks                      [][]byte
	lastKey                     []byte
	lastReceivedAt              time.Duration
	// installed is the manifest in the batch of the final chunk, or nil before that chunk.
	installed *manifest
}

// spaceShortage follows a transfer that did not fit. Until expiry, another starts only if the disk has byteCount bytes for it.
type spaceShortage struct {
	byteCount int
	expiry    time.Duration
	// lastIndex is that of the snapshot.
	lastIndex uint64
}

// spaceShortageLifetime allows for a group whose data shrinks.
const spaceShortageLifetime = 5 * time.Minute

// chunkBatch completes the first chunkCount chunks.
type chunkBatch struct {
	ticket     storage.Ticket
	chunkCount uint64
}

func (g *group) isInstallingSnapshot() bool { return g.inbound != nil && g.inbound.installed != nil }

// checkPairs fails r unless the rest of it is pairs with ascending keys. The results are nil if there is no pair.
func checkPairs(r *wire.Reader) (firstKey, lastKey []byte) {
	for r.HasMore() {
		key, _ := r.GetBytes(), r.GetBytes()
		if bytes.Compare(key, lastKey) <= 0 {
			r.Fail()
		}
		if lastKey = key; firstKey == nil {
			firstKey = key
		}
	}
	return firstKey, lastKey
}

// iteratePairs yields the pairs of chunks, which have passed checkPairs.
func iteratePairs(chunks [][]byte) iter.Seq[storage.Write] {
	return func(yield func(storage.Write) bool) {
		for _, chunk := range chunks {
			for r := (&wire.Reader{Data: chunk}); r.HasMore(); {
				if !yield(storage.Write{Key: r.GetBytes(), Value: r.GetBytes()}) {
					return
				}
			}
		}
	}
}

func (g *group) handleSnapshotChunk(m *member, r *wire.Reader) {
	id, last, number, isFinal := getTransferID(r), entrylog.ReadID(r), r.GetUint(), r.GetBool()
	r.Data = wire.Retain(r.Data)
	chunk := r.Data
	firstKey, lastKey := checkPairs(r)
	if r.Err != nil || last.Term == 0 || last.Term > id.term || id.term == g.divergentTerm {
		return
	}
	if !g.isInstallingSnapshot() {
		g.processReady()
		if g.node == nil || id.term != g.term || g.leader != 0 && g.leader != m.peer.id {
			return
		}
		g.recordLeaderContact(id.term)
		isRepair := g.isCheckpointDamaged()
		if isRepair && last.Index < g.log.Base.Index {
			// The installation would discard entries that the replica has acknowledged.
			return
		}
		if !isRepair && (last.Index <= g.commitIndex || g.log.ContainsEntry(last)) {
			g.acknowledgeSnapshot(m, id, last)
			return
		}
		if number == 0 && id.isAfter(g.lastTransferID) && !g.hasSpaceShortage() {
			g.discardInboundSnapshot()
			g.inbound, g.lastTransferID = &inboundSnapshot{sender: m, id: id, last: last, isRepair: isRepair}, id
		}
	}
	s := g.inbound
	if s == nil || s.id != id || s.last != last {
		return
	}
	if s.installed == nil && !g.hasSnapshotSpace(int(s.receivedCount-s.durableCount+1)*len(chunk)) {
		g.logger.Warn("the disk has no space for a snapshot", "received_bytes", s.receivedBytes)
		g.spaceShortage = spaceShortage{byteCount: s.receivedBytes + s.receivedBytes/4 + len(chunk),
			expiry: g.host.now + spaceShortageLifetime, lastIndex: last.Index}
		g.discardInboundSnapshot()
		return
	}
	s.lastReceivedAt = g.host.now
	if number == s.receivedCount && s.installed == nil {
		g.writeChunk(chunk, firstKey, lastKey, isFinal)
	}
	g.sendSnapshotAck()
}

func (g *group) hasSnapshotSpace(byteCount int) bool {
	return g.host.config.HasSnapshotSpace == nil || g.host.config.HasSnapshotSpace(byteCount)
}

func (g *group) hasSpaceShortage() bool {
	return g.host.now < g.spaceShortage.expiry && !g.hasSnapshotSpace(g.spaceShortage.byteCount)
}

// isWaitingForSpace reports that the replica still needs a snapshot that did not fit, and accepts no other transfer.
func (g *group) isWaitingForSpace() bool {
	return g.inbound == nil && g.hasSpaceShortage() && (g.commitIndex < g.spaceShortage.lastIndex || g.isCheckpointDamaged())
}

func (g *group) writeChunk(chunk, firstKey, lastKey []byte, isFinal bool) {
	s, generation := g.inbound, g.manifest.generation+1
	if firstKey != nil {
		if bytes.Compare(firstKey, s.lastKey) <= 0 {
			return
		}
		s.lastKey = lastKey
	}
	s.chunks = append(s.chunks, chunk)
	s.receivedCount++
	s.receivedBytes += len(chunk)
	batch := storage.Batch{DeferredWrites: iterateWithKeyPrefix(iteratePairs(s.chunks), getGenerationPrefix(g.id, generation))}
	if isFinal {
		// From here on a restart may load the snapshot, so the log must not change until it is durable.
		g.stopNode()
		s.installed = &manifest{generation: generation, last: s.last, term: g.term}
		batch.Writes = []storage.Write{g.encodeManifest(*s.installed)}
	}
	if isFinal && s.isRepair {
		batch.DeleteRanges = g.listOtherGenerations(generation)
		if g.records != nil {
			g.records.isDeleted.Store(true)
		}
	}
	if isFirstBatch := s.receivedCount == uint64(len(s.chunks)); isFirstBatch {
		// A key of an earlier transfer would become a record of this snapshot.
		batch.DeleteRanges = append(batch.DeleteRanges, getGenerationRange(g.id, generation))
	}
	if isFinal || len(s.chunks) >= minBatchChunks && countChunkBytes(s.chunks) >= minBatchBytes {
		ticket := g.host.config.Store.Commit(batch)
		s.batches, s.chunks = append(s.batches, chunkBatch{ticket: ticket, chunkCount: s.receivedCount}), nil
	}
}

func (g *group) sendSnapshotAck() {
	s := g.inbound
	w := g.beginMessage(s.sender, kindSnapshotAck)
	putTransferID(w, s.id)
	w.PutUint(s.receivedCount)
	w.PutUint(s.durableCount)
	g.sendMessage(s.sender, false)
}

// acknowledgeSnapshot presents the snapshot to the library as an empty append after last, which the
// log contains by now. The library's acknowledgement ends the transfer at the leader.
func (g *group) acknowledgeSnapshot(sender *member, id transferID, last entrylog.ID) {
	if !sender.IsVoter {
		// The sender does not lead. The next request for its log ends the transfer.
		g.storeCopiedEntries(nil, last.Index)
		return
	}
	g.recordLeaderContact(id.term)
	g.stepNode(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(sender.getRaftID()), Term: &id.term,
		LogTerm: &last.Term, Index: &last.Index, Commit: &last.Index,
	})
}

func (g *group) completeSnapshotWrites() {
	s := g.inbound
	if s == nil || len(s.batches) == 0 || s.batches[0].ticket > g.host.durableTicket {
		return
	}
	for len(s.batches) > 0 && s.batches[0].ticket <= g.host.durableTicket {
		s.durableCount, s.batches = s.batches[0].chunkCount, s.batches[1:]
	}
	if s.installed == nil || len(s.batches) > 0 {
		g.sendSnapshotAck()
		return
	}
	g.inbound = nil
	if s.isRepair {
		g.completeRepair()
	}
	g.handleRestoreError("restore snapshot", g.restoreCheckpoint(*s.installed))
	// A failed read of the previous generation no longer matters, and the store reports any other.
	g.readError.Store(nil)
	// The log then shows the replica's position even if the store loses the snapshot.
	g.writeRecord(nil)
	// The machine could read the previous generation until now.
	g.deleteGeneration(s.installed.generation - 1)
	g.logger.Info("installed snapshot", "sender", s.sender.peer.id, "index", s.last.Index)
	if g.recovery.HasJoined() {
		g.startNode()
		g.acknowledgeSnapshot(s.sender, s.id, s.last)
	}
}

func (g *group) expireInboundSnapshot() {
	s, timeout := g.inbound, snapshotIdleTimeouts*g.host.config.ElectionTimeout
	if s == nil || s.installed != nil {
		return
	}
	if g.leader == s.sender.peer.id && s.id.term == g.term {
		// The sender's heartbeats overtake a chunk, which may take seconds on a congested link.
		const congestionFactor = 20
		timeout *= congestionFactor
	}
	if g.host.now-s.lastReceivedAt > timeout {
		g.discardInboundSnapshot()
	}
}

func (g *group) discardInboundSnapshot() {
	if g.inbound != nil {
		g.inbound = nil
		g.deleteGeneration(g.manifest.generation + 1)
	}
}
