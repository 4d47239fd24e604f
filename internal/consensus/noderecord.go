package consensus

import "github.com/galloway-freight/fencetx/internal/storage"

// nodeRecordTag starts a record of the write-ahead log that belongs to no group.
const nodeRecordTag = 0xFE

// nodeRecord is a small value of the node that changes often. It shares the log's syncs, whereas each
// batch of the store costs several.
type nodeRecord struct {
	// replayed is the last value that the log had at the start.
	replayed []byte
	// position is that of the last value, which the log retains, or 0.
	position storage.Position
}

// WriteNodeRecord replaces the value that GetNodeRecord returns after a restart. A crash may keep an earlier value.
func (h *Host) WriteNodeRecord(value []byte) {
	h.wal.lastPosition = h.wal.log.Append([]byte{nodeRecordTag}, value)
	h.wal.appendedBytes += int64(len(value))
	h.truncateLog()
	h.nodeRecord.position = h.wal.lastPosition
}

// GetNodeRecord returns the last durable argument of WriteNodeRecord before the start, or nil.
func (h *Host) GetNodeRecord() []byte { return h.nodeRecord.replayed }
