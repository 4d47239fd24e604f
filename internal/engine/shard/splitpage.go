package shard

import (
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A page of a split is a sequence of items. A recordWrite is one, and the target copies it to its log. The source's log
// has the last pages, so the kinds are part of the disk format.
const (
	// itemLocks is a movedLocks.
	itemLocks byte = iota + 128
	// itemOwnership is an ownershipTransfer. It ends the last page.
	itemOwnership
)

// pageBytes is the size above which a page gets no further item.
const pageBytes = 256 << 10

// movedLocks has the next logged changes of a transaction whose locks move.
type movedLocks struct {
	id            ident.TransactionID
	release, age  clock.Timestamp
	isInteractive bool
	changes       []byte
}

// ownershipTransfer makes the target the owner. Its records are those of every timestamp from cutAt on.
type ownershipTransfer struct {
	move      shardmap.Move
	ownership shardmap.Ownership
	cutAt     clock.Timestamp
}

// page is a decoded page. It aliases the encoding.
type page struct {
	// writes has the recordWrites, which precede the other items.
	writes   []byte
	locks    []movedLocks
	transfer *ownershipTransfer
}

// putStoredWrite writes a recordWrite. value is nil for a deletion.
func putStoredWrite(w *wire.Writer, key, value []byte) {
	if value == nil {
		value = []byte{byte(protocol.ValueAbsent)}
	}
	w.PutByte(recordWrite)
	w.PutBytes(key)
	w.PutBytes(value)
}

// putRecordWrite writes a recordWrite that bypasses the leader's cache.
func putRecordWrite(w *wire.Writer, key protocol.Key, value protocol.Value) {
	var stored wire.Writer
	protocol.PutValue(&stored, value)
	putStoredWrite(w, appendStoredKey(nil, key), stored.Data)
}

// pageWriter divides items among pages.
type pageWriter struct {
	pages     [][]byte
	open      wire.Writer
	byteCount int
}

// beginItem returns the writer for one item.
func (p *pageWriter) beginItem() *wire.Writer {
	if len(p.open.Data) > pageBytes {
		p.finishPage()
	}
	return &p.open
}

func (p *pageWriter) finishPage() {
	p.pages, p.byteCount = append(p.pages, p.open.Data), p.byteCount+len(p.open.Data)
	p.open = wire.Writer{}
}

func (p *pageWriter) putLocks(moved movedLocks) {
	for rest := moved.changes; len(rest) > 0; {
		var changes []byte
		changes, rest = lock.SplitChanges(rest, pageBytes)
		w := p.beginItem()
		w.PutByte(itemLocks)
		protocol.PutTransactionID(w, moved.id)
		protocol.PutTimestamp(w, moved.release)
		protocol.PutTimestamp(w, moved.age)
		w.PutBool(moved.isInteractive)
		w.PutBytes(changes)
	}
}

// putTransfer finishes the last page.
func (p *pageWriter) putTransfer(transfer ownershipTransfer) {
	w := p.beginItem()
	w.PutByte(itemOwnership)
	protocol.PutMove(w, transfer.move)
	w.PutBytes(protocol.EncodeOwnership(transfer.ownership).Bytes)
	protocol.PutTimestamp(w, transfer.cutAt)
	p.finishPage()
}

func decodePage(data []byte) (decoded page, _ error) {
	r := &wire.Reader{Data: data}
	for r.HasMore() && r.Data[0] == recordWrite {
		r.GetByte()
		r.GetBytes()
		r.GetBytes()
	}
	decoded.writes = data[:len(data)-len(r.Data)]
	for r.HasMore() {
		switch r.GetByte() {
		case itemLocks:
			decoded.locks = append(decoded.locks, movedLocks{id: protocol.GetTransactionID(r), release: protocol.GetTimestamp(r),
				age: protocol.GetTimestamp(r), isInteractive: r.GetBool(), changes: r.GetBytes()})
		case itemOwnership:
			decoded.transfer = &ownershipTransfer{move: protocol.GetMove(r),
				ownership: protocol.DecodeOwnership(protocol.Value{Bytes: r.GetBytes()}), cutAt: protocol.GetTimestamp(r)}
		default:
			r.Fail()
		}
	}
	return decoded, r.Err
}
