package consensus

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// A checkpoint releases only the records of applied entries. A replica that cannot apply its entries, as in a group
// without a quorum, writes them to the end of the write-ahead log again, so that it does not retain the records of the others.
// An idle replica does the same with its last record.

// minRecordBytes estimates the disk space of a small record, which often has a block to itself.
const minRecordBytes = 1 << 10

type relocation struct {
	// pinnedPosition is the oldest record that no checkpoint can release, or 0. It has been that since
	// pinnedAt, when the log had pinnedAtBytes.
	pinnedPosition storage.Position
	pinnedAt       time.Duration
	pinnedAtBytes  int64
	// position is a record that is not durable yet and repeats the entries after index, or 0.
	position storage.Position
	index    uint64
}

func (g *group) advanceRelocation() {
	h, state := g.host, &g.relocation
	if state.position != 0 && state.position <= h.wal.durablePosition {
		g.completeRelocation()
	}
	pinnedPosition := cmp.Or(g.log.GetPositionAfter(g.appliedIndex), g.lastPosition)
	if g.isMachineEmpty {
		pinnedPosition = g.firstPosition
	}
	if pinnedPosition != state.pinnedPosition {
		state.pinnedPosition, state.pinnedAt, state.pinnedAtBytes = pinnedPosition, h.now, h.wal.appendedBytes
	}
	if pinnedPosition != 0 && state.position == 0 && g.inbound == nil && h.isDamageSaved() && g.isRelocationDue() {
		// One record, because a replay of only the first of several would shorten the log.
		entries := g.log.Entries[g.appliedIndex-g.log.Base.Index:]
		g.lastPosition = h.wal.appendRecord(g, g.log.GetID(g.appliedIndex), entries)
		state.position, state.index = g.lastPosition, g.appliedIndex
	}
}

// isRelocationDue keeps the relocations of all groups together below half of the log's volume.
func (g *group) isRelocationDue() bool {
	h, state := g.host, &g.relocation
	minBytes, appendedBytes := 2*int64(len(h.groups))*int64(g.log.ByteCount+minRecordBytes), h.wal.appendedBytes-state.pinnedAtBytes
	if g.detached != nil {
		// A relocation omits the detached entries.
		return appendedBytes >= minBytes+int64(len(h.groups))*int64(h.config.CheckpointBytes)
	}
	return appendedBytes >= minBytes+int64(h.config.CheckpointBytes) ||
		h.now-state.pinnedAt >= h.config.CheckpointInterval/2 && int64(h.wal.lastPosition-state.pinnedPosition)*minRecordBytes >= minBytes
}

func (g *group) completeRelocation() {
	position, index := g.relocation.position, g.relocation.index
	g.relocation.position = 0
	g.log.RaisePositions(index, position)
	if g.firstPosition != 0 && (index <= g.manifest.last.Index || g.isMachineEmpty) {
		g.firstPosition = max(g.firstPosition, position)
	}
	if pending := g.checkpoint; pending != nil && pending.firstPosition != 0 && index <= pending.manifest.last.Index {
		pending.firstPosition = max(pending.firstPosition, position)
	}
	g.host.truncateLog()
}
