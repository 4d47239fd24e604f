package link

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/network/hopbatch"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A hop batch is an ordinary message on the link of each hop (rule N14). A relay therefore has merged the origin's clock,
// revocations and topology before it queues an element, and the next frame carries them on. Restart drops the queues.

// maxHopQueuedBytes is the unwritten data for a hop above which its batches are discarded. No window limits their sum.
const maxHopQueuedBytes = 1 << 20

// Hops selects the paths of elements and the times of batches.
type Hops interface {
	// GetHops returns the first relay towards destination and the second one or 0. next is 0 if the path has no relay.
	GetHops(destination ident.NodeID) (next, via ident.NodeID)
	// ReserveBundle returns the time until a batch for hop may leave. With 0, the frames of this Flush join its bundle.
	ReserveBundle(hop ident.NodeID) time.Duration
}

// Marks carries an origin's evidence of progress beside its elements, as a Section does beside a frame's messages.
type Marks interface {
	// EncodeSection is called with this node's own ID.
	EncodeSection(w *wire.Writer, to ident.NodeID)
	MergeSection(r *wire.Reader, from ident.NodeID)
}

// hopQueue has the elements that wait for one link.
type hopQueue struct {
	// own has this node's elements without their run, and forwarded the runs of other nodes.
	own, forwarded hopbatch.Writer
	// runNumber identifies the last run in forwarded.
	runNumber uint64
	// hasOtherKind reports an element that is no part of an extension round.
	hasOtherKind bool
	pending      container.Link[*link]
}

// hopBatches is the part of a Set that only a cluster with relays uses.
type hopBatches struct {
	// pending has the links with a queued element.
	pending container.List[*link]
	// attachments is the result of ListAttachments for the node's own elements.
	attachments []ident.GroupID
	// runCount counts the received runs, and mergedRun is the number of the last one whose marks were merged.
	runCount, mergedRun uint64
	marks               wire.Writer
	payload             hopbatch.Writer
	marksReader         wire.Reader
	message             protocol.HopBatch
}

func (s *Set) getHopQueue(l *link, message []byte) *hopQueue {
	if l.hopQueue == nil {
		l.hopQueue = &hopQueue{}
	}
	q := l.hopQueue
	if !q.pending.IsLinked() {
		s.batches.pending.PushBack(&q.pending, l)
	}
	q.hasOtherKind = q.hasOtherKind || !isExtension(message)
	return q
}

// tryQueueElement reports false if message must use the link to destination.
func (s *Set) tryQueueElement(destination ident.NodeID, message []byte) (isQueued bool) {
	if s.config.Hops == nil || len(message) > s.config.BulkBytes {
		return false
	}
	next, via := s.config.Hops.GetHops(destination)
	if next == 0 {
		return false
	}
	l := s.getLink(next)
	if !l.isConnected() {
		s.scheduleFlush(l)
		return false
	}
	isCopy := s.getHopQueue(l, message).own.PutElement(hopbatch.Element{Destination: destination, Via: via, Message: message})
	if isCopy {
		return true
	}
	counters := s.config.Counters
	counters.Elements++
	counters.Sent.Bytes += uint64(len(message))
	if isExtension(message) {
		counters.Extension.Bytes += uint64(len(message))
	}
	return true
}

// ReceiveBatch handles the fields of a protocol.HopBatch in a frame that Receive has accepted. It passes each element
// for this node to deliver, after the marks of its origin, and queues the others for their next hops.
func (s *Set) ReceiveBatch(fields []byte, deliver func(origin ident.NodeID, message []byte)) {
	b, r := &s.batches, hopbatch.NewReader(fields)
	for r.ReadElement() {
		runNumber := b.runCount + uint64(r.RunCount)
		switch {
		case !s.isTrustedOrigin(r.Run.Origin):
			s.config.Counters.DroppedFrames++
		case r.Element.Destination == s.config.Self:
			s.mergeMarks(r.Run, runNumber)
			deliver(r.Run.Origin, r.Element.Message)
		default:
			s.forwardElement(r.Run, runNumber, r.Element)
		}
	}
	b.runCount += uint64(r.RunCount)
	if r.GetError() != nil {
		s.config.Counters.DroppedFrames++
	}
}

func (s *Set) isOtherNode(id ident.NodeID) bool {
	return id != 0 && int(id) < len(s.links) && id != s.config.Self
}

// isTrustedOrigin is false for a denylisted node, which a relay may not yet know to be one.
func (s *Set) isTrustedOrigin(origin ident.NodeID) bool {
	return s.isOtherNode(origin) && !s.IsDenylisted(origin)
}

func (s *Set) mergeMarks(run hopbatch.Run, runNumber uint64) {
	if b := &s.batches; b.mergedRun != runNumber {
		b.mergedRun, b.marksReader = runNumber, wire.Reader{Data: run.Marks}
		s.config.Marks.MergeSection(&b.marksReader, run.Origin)
	}
}

func (s *Set) forwardElement(run hopbatch.Run, runNumber uint64, element hopbatch.Element) {
	next := cmp.Or(element.Via, element.Destination)
	if !s.isOtherNode(next) {
		s.config.Counters.DroppedFrames++
		return
	}
	q := s.getHopQueue(s.getLink(next), element.Message)
	if q.runNumber != runNumber {
		q.runNumber = runNumber
		q.forwarded.PutRun(run)
	}
	element.Via = 0
	q.forwarded.PutElement(element)
}

// flushBatches passes the batches that are due to their links, and returns the time until the next one is, at most limit.
func (s *Set) flushBatches(limit time.Duration) time.Duration {
	b, hasOwnElement := &s.batches, false
	for l := range b.pending.Iterate() {
		q := l.hopQueue
		if delay := s.config.Hops.ReserveBundle(l.peer); delay > 0 {
			limit, hasOwnElement = min(limit, delay), hasOwnElement || len(q.own.Data) > 0
			continue
		}
		s.sendBatch(l)
		q.own, q.forwarded, q.runNumber, q.hasOtherKind = emptyBuffer(q.own), emptyBuffer(q.forwarded), 0, false
		q.pending.Remove()
	}
	if !hasOwnElement {
		b.attachments = b.attachments[:0]
	}
	return limit
}

// emptyBuffer keeps the memory of w unless a burst has made that large.
func emptyBuffer(w hopbatch.Writer) hopbatch.Writer {
	if cap(w.Data) > maxBodyBytes {
		return hopbatch.Writer{}
	}
	return hopbatch.Writer{Writer: wire.Writer{Data: w.Data[:0]}}
}

func (s *Set) sendBatch(l *link) {
	b, q, counters := &s.batches, l.hopQueue, s.config.Counters
	isCongested := l.unsent.hasBacklog() || s.config.GetQueuedBytes != nil && s.config.GetQueuedBytes(l.peer) > maxHopQueuedBytes
	if isCongested || !s.beginMessage(l, 0) {
		counters.DroppedFrames++
		return
	}
	b.payload = emptyBuffer(b.payload)
	if len(q.own.Data) > 0 {
		b.marks.Data = b.marks.Data[:0]
		s.config.Marks.EncodeSection(&b.marks, s.config.Self)
		b.payload.PutRun(hopbatch.Run{Origin: s.config.Self, Marks: b.marks.Data})
	}
	b.payload.Data = append(append(b.payload.Data, q.own.Data...), q.forwarded.Data...)
	b.message.Payload = b.payload.Data
	PutMessage(&l.unsent.open.data, &b.message)
	l.unsent.closeFullFrame()
	l.isUrgent = true
	counters.Sent.Messages++
	if !q.hasOtherKind {
		counters.Extension.Messages++
	}
}
