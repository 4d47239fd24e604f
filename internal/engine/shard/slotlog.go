package shard

import (
	"encoding/binary"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A run is a recordSlotGrants or a recordSlotEnds. The slot log is the concatenation of the runs since that of the
// oldest slot. A replica appends to it without decoding, and the leader tells it what to drop.

const (
	// runPrefixBytes is the size of a run's kind and length.
	runPrefixBytes = 3
	// maxRunBytes is the size above which a recordSlotGrants gets no further call.
	maxRunBytes = 32 << 10
	// maxSlotLogBytes is the size of the slot log above which calls get no slots.
	maxSlotLogBytes = 4 << 20
)

// runHeader has what the calls of a recordSlotGrants share, and the values to which their fields are relative.
type runHeader struct {
	id           ident.TransactionID
	age, release coarseTime
}

func (h *runHeader) encode(w *wire.Writer) {
	protocol.PutTransactionID(w, h.id)
	w.PutInt(int64(h.age))
	w.PutInt(int64(h.release - h.age))
}

func readRunHeader(r *wire.Reader) runHeader {
	h := runHeader{id: protocol.GetTransactionID(r), age: coarseTime(r.GetInt())}
	h.release = h.age + coarseTime(r.GetInt())
	return h
}

// slotCall is a call in a recordSlotGrants. Its grants follow it.
type slotCall struct {
	id           ident.TransactionID
	age, release clock.Timestamp
	grantCount   int
	isPrepared   bool
}

func (h *runHeader) putCall(w *wire.Writer, call *slotCall) {
	countAndFlag := byte(call.grantCount << 1)
	if call.isPrepared {
		countAndFlag |= 1
	}
	w.PutByte(countAndFlag)
	w.PutInt(int64(call.id.Sequence - h.id.Sequence))
	w.PutInt(int64(call.age - h.age.getTimestamp()))
	w.PutInt(int64(roundUp(call.release) - h.release))
}

func (h *runHeader) readCall(r *wire.Reader) slotCall {
	countAndFlag := r.GetByte()
	call := slotCall{id: h.id, grantCount: int(countAndFlag >> 1), isPrepared: countAndFlag&1 != 0}
	call.id.Sequence += uint64(r.GetInt())
	call.age = h.age.getTimestamp() + clock.Timestamp(r.GetInt())
	call.release = (h.release + coarseTime(r.GetInt())).getTimestamp()
	return call
}

func beginRun(w *wire.Writer, kind byte) { w.Data = append(w.Data, kind, 0, 0) }

func setRunLength(run []byte) {
	binary.LittleEndian.PutUint16(run[1:], uint16(len(run)-runPrefixBytes))
}

// readRunBody reads the rest of a run whose kind is consumed.
func readRunBody(r *wire.Reader) []byte {
	length := int(r.GetByte()) | int(r.GetByte())<<8
	if length > len(r.Data) {
		r.Fail()
		return nil
	}
	body := r.Data[:length]
	r.Data = r.Data[length:]
	return body
}

// slotWriter writes the runs of one leader, and has its slot log as of the last one.
type slotWriter struct {
	log container.Window[byte]
	// endPosition counts the bytes of all runs. It wraps.
	endPosition uint32
	// The last recordSlotGrants has header. It occupies the records of the entry batch from start to end.
	header     runHeader
	batch      uint64
	start, end int
	// ended has the sequence numbers for the next recordSlotEnds.
	ended []uint64
}

// getSuffix returns the slot log from offset in the run at runPosition.
func (s *slotWriter) getSuffix(runPosition uint32, offset uint16) []byte {
	return s.log.GetElements()[s.log.GetLength()-int(s.endPosition-runPosition)+int(offset):]
}

func (s *slotWriter) readCall(granted *slot) slotCall {
	header := readRunHeader(&wire.Reader{Data: s.getSuffix(granted.runPosition, runPrefixBytes)})
	return header.readCall(&wire.Reader{Data: s.getSuffix(granted.runPosition, granted.callOffset)})
}

func (s *slotWriter) appendBytes(data []byte) {
	s.log.Append(data)
	s.endPosition += uint32(len(data))
}

// continueGrants returns the writer at the end of a recordSlotGrants for call, and the position of that run.
// finishGrants must follow.
func (l *Leader) continueGrants(call *slotCall) (w *wire.Writer, runPosition uint32) {
	s, id := &l.slotWriter, call.id
	w = l.batcher.BeginRecords()
	isLastRecord := s.batch == l.batcher.GetOpenBatch() && s.end == len(w.Data)
	if !isLastRecord || s.header.id.Coordinator != id.Coordinator || s.header.id.Term != id.Term || s.end-s.start > maxRunBytes {
		s.header = runHeader{id: id, age: roundDown(call.age), release: roundUp(call.release)}
		s.batch, s.start, s.end = l.batcher.GetOpenBatch(), len(w.Data), len(w.Data)
		beginRun(w, recordSlotGrants)
		s.header.encode(w)
	}
	return w, s.endPosition - uint32(s.end-s.start)
}

// getOffset returns the offset of the end of w in the current recordSlotGrants.
func (s *slotWriter) getOffset(w *wire.Writer) uint16 { return uint16(len(w.Data) - s.start) }

func (s *slotWriter) finishGrants(w *wire.Writer) {
	setRunLength(w.Data[s.start:])
	s.appendBytes(w.Data[s.end:])
	s.end = len(w.Data)
}

// logSlotEnds logs the ends since its last call, in the same entry as the records that have been written meanwhile.
func (o *coordinatorState) logSlotEnds() {
	s, w := &o.leader.slotWriter, o.leader.batcher.ContinueRecords()
	if len(s.ended) == 0 {
		return
	}
	start := len(w.Data)
	beginRun(w, recordSlotEnds)
	protocol.PutTransactionID(w, o.getSlotID(s.ended[0]))
	for index, sequence := range s.ended[1:] {
		w.PutInt(int64(sequence - s.ended[index]))
	}
	setRunLength(w.Data[start:])
	s.appendBytes(w.Data[start:])
	s.ended = s.ended[:0]
}

// trimSlotLog drops the runs that precede every slot. It causes no entry of its own while calls can get slots.
func (l *Leader) trimSlotLog() {
	s, byteCount := &l.slotWriter, 0
	for _, o := range l.originList {
		if slots := o.slots.slots.GetElements(); len(slots) > 0 {
			byteCount = max(byteCount, int(s.endPosition-slots[0].runPosition))
		}
	}
	if byteCount < s.log.GetLength() && (l.batcher.HasRecords() || s.log.GetLength() > maxSlotLogBytes) {
		s.log.Drop(s.log.GetLength() - byteCount)
		l.batcher.BeginRecord(recordSlotTrim).PutCount(byteCount)
	}
}

// applyRun appends a run, whose kind is consumed, to the replica's slot log.
func (s *Replica) applyRun(kind byte, r *wire.Reader) {
	fields := r.Data
	body := readRunBody(r)
	if r.Err != nil {
		return
	}
	if !s.slotLog.HasRoom(runPrefixBytes + len(body)) {
		// The staged writes may alias the slot log.
		s.store.applyStaged()
	}
	s.slotLog.Push(kind)
	s.slotLog.Append(fields[:len(fields)-len(r.Data)])
}

// readSlotLogSuffix reads a length, and returns that many bytes from the end of the slot log. It fails r if the log is
// shorter, unless entries are lost.
func (s *Replica) readSlotLogSuffix(r *wire.Reader) (suffix []byte, exists bool) {
	log, length := s.slotLog.GetElements(), r.GetUint()
	if length <= uint64(len(log)) {
		return log[len(log)-int(length):], true
	}
	if !s.hasLostEntries {
		r.Fail()
	}
	return nil, false
}

func (s *Replica) applySlotWrite(r *wire.Reader) {
	suffix, exists := s.readSlotLogSuffix(r)
	if !exists {
		return
	}
	grant := wire.Reader{Data: suffix}
	key := lock.ReadSlotWrite(&grant)
	value := grant.Data
	protocol.GetValue(&grant)
	if grant.Err != nil {
		r.Fail()
		return
	}
	s.store.stageWrite(s.store.stageKey(key), value[:len(value)-len(grant.Data)])
}

// convertSlotLog turns the slots that have not ended into logged transactions, and empties the slot log.
func (s *Replica) convertSlotLog() error {
	// Most calls have ended, so the first pass keeps only slices of the log.
	var open txmap.Map[[]loggedCall]
	r := wire.Reader{Data: s.slotLog.GetElements()}
	s.slotLog = container.Window[byte]{}
	for r.HasMore() {
		kind, run := r.GetByte(), wire.Reader{Data: readRunBody(&r)}
		if !s.env.MayHaveRole(protocol.GetGroup(new(run)), topology.RoleCoordinator) {
			return wire.ErrMalformed
		}
		if kind == recordSlotGrants {
			addLoggedCalls(&open, &run)
		} else {
			removeLoggedCalls(&open, &run)
		}
		if run.Err != nil {
			return run.Err
		}
	}
	open.Visit(func(id ident.TransactionID, calls *[]loggedCall) {
		logged := s.transactions.getAll().Insert(id)
		h := header{flags: headerRelative, age: (*calls)[0].age}
		for _, call := range *calls {
			h.release = max(h.release, call.release)
			if call.isPrepared {
				h.flags |= headerPrepared
			}
			logged.changes = append(logged.changes, call.grants...)
		}
		var w wire.Writer
		h.encode(&w, 0)
		logged.header, logged.base = w.Data, 0
	})
	return nil
}

// loggedCall is a slotCall and its grants, which alias the slot log.
type loggedCall struct {
	slotCall
	grants []byte
}

func addLoggedCalls(open *txmap.Map[[]loggedCall], run *wire.Reader) {
	for header := readRunHeader(run); run.HasMore(); {
		call := header.readCall(run)
		calls := open.Insert(call.id)
		*calls = append(*calls, loggedCall{slotCall: call, grants: lock.ReadGrants(run, call.grantCount)})
	}
}

func removeLoggedCalls(open *txmap.Map[[]loggedCall], run *wire.Reader) {
	id := protocol.GetTransactionID(run)
	for open.Delete(id); run.HasMore(); open.Delete(id) {
		id.Sequence += uint64(run.GetInt())
	}
}
