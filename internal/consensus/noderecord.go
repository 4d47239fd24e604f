package consensus

import "github.com/galloway-freight/fencetx/internal/storage"

// nodeRecordTag starts a record of the write-ahead log that belongs to no group.
const nodeRecordTag = 0xFE

// nodeRecord is a small value of the node that changes often. It shares the log's syncs, whereas each
// batch of the store costs several.
type nodeRecord struct {
	// replayed is the last value that the log had at the start.
	replayed []byte
	// positions has those of the values that a restart may find as the last one, in ascending order.
	positions []storage.Position
}

// limitTruncation returns the position, at most limit, before which the log has only values that a durable one has replaced.
func (r *nodeRecord) limitTruncation(wal *sharedLog, limit storage.Position) storage.Position {
	for len(r.positions) > 1 && r.positions[1] <= wal.durablePosition {
		r.positions = r.positions[1:]
	}
	if len(r.positions) == 0 {
		return limit
	}
	return min(limit, r.positions[0])
}

// WriteNodeRecord replaces the value that GetNodeRecord returns after a restart. A crash may keep an earlier value.
func (h *Host) WriteNodeRecord(value []byte) {
	h.wal.lastPosition = h.wal.log.Append([]byte{nodeRecordTag}, value)
	h.wal.appendedBytes += int64(len(value))
	h.nodeRecord.positions = append(h.nodeRecord.positions, h.wal.lastPosition)
	h.truncateLog()
}

// GetNodeRecord returns the last durable argument of WriteNodeRecord before the start, or nil.
func (h *Host) GetNodeRecord() []byte { return h.nodeRecord.replayed }
