package link

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The body of a frame that starts with one of these bytes is a fragment or an acknowledgement. No message has these kinds.
const markerFragment, markerAck = ^byte(protocol.AllReceivers), ^byte(protocol.AllReceivers) - 1

// maxMessageBytes bounds the memory of one reassembly.
const maxMessageBytes = 64 << 20

// fragmentHeader precedes a part of one message of totalBytes or, if that is 0, any number of whole messages.
type fragmentHeader struct {
	lane laneIndex
	// firstSequence identifies the message. It is the sequence number of the frame with its first part.
	firstSequence      uint64
	offset, totalBytes uint32
}

func appendFragmentHeader(buffer []byte, header fragmentHeader) []byte {
	w := wire.Writer{Data: append(buffer, markerFragment, byte(header.lane))}
	w.PutUint(header.firstSequence)
	w.PutUint32(header.offset)
	w.PutUint32(header.totalBytes)
	return w.Data
}

// appendRange appends the bytes of m from start to before end.
func (m *bulkMessage) appendRange(buffer []byte, start, end int) []byte {
	split := len(m.data)
	buffer = append(buffer, m.data[min(start, split):min(end, split)]...)
	return append(buffer, m.payload[max(start-split, 0):max(end-split, 0)]...)
}

// appendFragment removes the next bytes of a lane that has a message, for the next frame.
func (l *link) appendFragment(buffer []byte, index laneIndex) []byte {
	source := &l.bulk.lanes[index]
	capacity, first := source.window.getFragmentBytes(), source.messages.Get(0)
	if source.offset == 0 && first.getByteCount() <= capacity {
		buffer = appendFragmentHeader(buffer, fragmentHeader{lane: index})
		for source.messages.GetLength() > 0 && source.messages.Get(0).getByteCount() <= capacity {
			message := source.messages.Get(0)
			buffer = message.appendRange(buffer, 0, message.getByteCount())
			capacity -= message.getByteCount()
			l.bulk.popMessage(index)
		}
		return buffer
	}
	if source.offset == 0 {
		source.firstSequence = l.sequence + 1
	}
	start, end := source.offset, min(source.offset+capacity, first.getByteCount())
	buffer = appendFragmentHeader(buffer,
		fragmentHeader{lane: index, firstSequence: source.firstSequence, offset: uint32(start), totalBytes: uint32(first.getByteCount())})
	buffer, source.offset = first.appendRange(buffer, start, end), end
	if end == first.getByteCount() {
		l.bulk.popMessage(index)
	}
	return buffer
}

// reassembly is the start of a message. The capacity of data is the size of the whole.
type reassembly struct {
	firstSequence uint64
	data          []byte
}

// addPart returns the message once it is complete. It discards one that lacks a part, whose loss the link reports.
func (r *reassembly) addPart(header fragmentHeader, part []byte) (message []byte) {
	if header.offset == 0 {
		*r = reassembly{firstSequence: header.firstSequence, data: make([]byte, 0, header.totalBytes)}
	}
	isNext := header.firstSequence == r.firstSequence && int(header.offset) == len(r.data)
	if !isNext || len(part) > cap(r.data)-len(r.data) {
		*r = reassembly{}
		return nil
	}
	r.data = append(r.data, part...)
	if len(r.data) == cap(r.data) {
		message, *r = r.data, reassembly{}
	}
	return message
}

// receiveBulk returns the messages in the body of an accepted frame, which may be a fragment or an acknowledgement.
func (s *Set) receiveBulk(l *link, body []byte) []byte {
	if len(body) == 0 || body[0] != markerFragment && body[0] != markerAck {
		return body
	}
	if l.isDenylisted {
		return nil
	}
	b, r := s.getOrCreateBulkState(l), wire.Reader{Data: body[1:]}
	if body[0] == markerAck {
		sequence := r.GetUint()
		for index := range b.lanes {
			b.lanes[index].window.handleAck(sequence, s.config.Clock.GetElapsed(), s.config.Clock.GetNow())
		}
		return nil
	}
	b.needsAck = true
	s.scheduleBulk(l)
	header := fragmentHeader{lane: laneIndex(r.GetByte()), firstSequence: r.GetUint(), offset: r.GetUint32(), totalBytes: r.GetUint32()}
	switch {
	case r.Err != nil || header.lane >= laneCount || header.totalBytes > maxMessageBytes:
		s.config.Counters.DroppedFrames++
		return nil
	case header.totalBytes == 0:
		return r.Data
	default:
		return b.lanes[header.lane].reassembly.addPart(header, r.Data)
	}
}

// transmitAck tells the peer that all its frames so far have arrived or are lost.
func (s *Set) transmitAck(l *link) {
	w := wire.Writer{Data: append(s.frameBuffer[:0], markerAck)}
	w.PutUint(l.received[l.incarnation].sequence)
	s.frameBuffer, l.bulk.needsAck = s.transmitFrame(l, w.Data), false
}
