package link

import (
	"encoding/binary"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A frame is its messages, a trailer, and the length of the messages in lengthBytes bytes. The
// metadata comes last so that it is current when the frame leaves, without a copy of the messages.
const lengthBytes = 4

// trailer is followed by the results of encodeInstance and encodeChanges, the sender's revocations that are newer
// than baseVersion, and Config.Section.
type trailer struct {
	sender, receiver Incarnation
	sequence         uint64
	lostSequence     uint64
	needsReply       bool
	sample           clock.Sample
	// version numbers the sender's newest revocation, and ackedVersion the receiver's newest that the sender has.
	version, ackedVersion uint64
	// A receiver that lacks a revocation up to baseVersion must discard the messages.
	baseVersion uint64
}

func (t *trailer) encodeFields(w *wire.Writer) {
	w.PutFixed(uint64(t.sender))
	w.PutFixed(uint64(t.receiver))
	w.PutUint(t.sequence)
	w.PutUint(t.lostSequence)
	w.PutBool(t.needsReply)
	putSample(w, &t.sample)
	w.PutUint(t.version)
	w.PutUint(t.ackedVersion)
	w.PutUint(t.baseVersion)
}

func decodeTrailer(r *wire.Reader) trailer {
	return trailer{sender: Incarnation(r.GetFixed()), receiver: Incarnation(r.GetFixed()), sequence: r.GetUint(), lostSequence: r.GetUint(), needsReply: r.GetBool(),
		sample:  readSample(r),
		version: r.GetUint(), ackedVersion: r.GetUint(), baseVersion: r.GetUint()}
}

// Flush transmits the frames that are due, and returns the time until the next one is, at most limit.
func (s *Set) Flush(limit time.Duration) time.Duration {
	now := s.config.Clock.GetElapsed()
	isLoaded := s.isLoaded(now)
	limit = s.flushBatches(limit)
	s.expediteBeforeBulk(now)
	limit = s.resumeBundleWaiters(now, limit)
	for l := range s.pending.Iterate() {
		if !l.isConnected() {
			if s.helloThrottle.Fire(&l.helloTicker, now, helloInterval) {
				s.transmitFrame(l, nil)
				if l.unsent.isEmpty() {
					l.pending.Remove()
				}
			}
			continue
		}
		if delay := s.getFrameDelay(l, now); delay > 0 && isLoaded {
			limit = min(limit, delay)
			continue
		}
		if delay := s.getBundleDelay(l); delay > 0 {
			s.addBundleWaiter(l)
			limit = min(limit, delay)
			continue
		}
		s.recordFrame(l, now)
		s.transmitMessages(l)
		l.removeSentAttachments()
		l.isUrgent, l.needsHello = false, false
		if l.unsent.hasBacklog() {
			limit = min(limit, backlogInterval)
		} else {
			l.pending.Remove()
		}
	}
	s.hasNewCommit = false
	return s.flushBulk(now, limit)
}

func (s *Set) transmitFrame(l *link, body []byte) (frame []byte) {
	l.sequence++
	if len(body) > 0 && l.firstUnreported == 0 {
		l.firstUnreported = l.sequence
	}
	w := wire.Writer{Data: body}
	metadata := trailer{sender: s.config.Incarnation, receiver: l.incarnation, sequence: l.sequence, lostSequence: l.received[l.incarnation].lostSequence,
		needsReply: !l.isConnected(), sample: s.config.Clock.GetSample(l.peer), version: s.config.Revocations.GetVersion(), ackedVersion: l.peerVersion}
	// A frame on a link that is not connected has no messages, and so needs no revocation.
	if metadata.baseVersion = metadata.version; l.isConnected() {
		metadata.baseVersion, l.sentVersion = max(l.ackedVersion, l.sentVersion), metadata.version
	}
	metadata.encodeFields(&w)
	s.encodeInstance(&w, l)
	s.encodeChanges(&w, l)
	s.config.Revocations.Encode(&w, metadata.baseVersion)
	if s.config.Section != nil {
		// A pointer to w would move it to the heap.
		s.sectionWriter = w
		s.config.Section.EncodeSection(&s.sectionWriter, l.peer)
		w, s.sectionWriter = s.sectionWriter, wire.Writer{}
	}
	frame = binary.LittleEndian.AppendUint32(w.Data, uint32(len(body)))
	s.config.Counters.Frames++
	s.config.Counters.Sent.Bytes += uint64(len(frame) - len(body))
	s.config.Transmit(l.peer, frame)
	return frame
}

// Receive merges the clock and the revocations of frame and returns its messages. It returns none
// for a frame that is malformed, repeated, late, from another instance, addressed to another incarnation or far ahead.
func (s *Set) Receive(peer ident.NodeID, frame []byte) []byte {
	l := s.getLink(peer)
	body, isAccepted := s.acceptFrame(l, frame)
	if !isAccepted {
		s.config.Counters.DroppedFrames++
	}
	return s.receiveBulk(l, body)
}

func (s *Set) acceptFrame(l *link, frame []byte) (body []byte, isAccepted bool) {
	end := len(frame) - lengthBytes
	if end < 0 || uint64(binary.LittleEndian.Uint32(frame[end:])) > uint64(end) {
		return nil, false
	}
	body = frame[:binary.LittleEndian.Uint32(frame[end:])]
	r := wire.Reader{Data: frame[len(body):end]}
	metadata := decodeTrailer(&r)
	isSameInstance := s.readInstance(&r, l, &metadata)
	if !isSameInstance {
		return nil, len(body) == 0 && r.Err == nil
	}
	received := l.received[metadata.sender]
	previous := received.sequence
	if r.Err != nil || metadata.sender == 0 || metadata.sequence <= previous {
		return nil, false
	}
	isMerged := s.mergeTrailer(&r, l, &metadata)
	if !isMerged {
		return nil, false
	}

	wasConnected := l.isConnected()
	hasRestarted := l.incarnation != 0 && l.incarnation != metadata.sender
	if hasRestarted {
		l.discardUnsent()
		l.peerVersion, l.ackedVersion = 0, 0
	}
	l.incarnation, l.isBroken = metadata.sender, false
	// A frame for an earlier incarnation omits the revocations which that one acknowledged.
	isAddressed := metadata.receiver == s.config.Incarnation
	// A gap before the first frame concerns only the peer, which may have been connected all along.
	hasGap := metadata.sequence != previous+1
	hasLoss := hasRestarted || (hasGap && previous != 0)
	if hasGap {
		received.lostSequence = metadata.sequence - 1
	}
	hasRevocations := metadata.baseVersion <= l.peerVersion
	if isAddressed && !hasRevocations && len(body) > 0 {
		hasGap, hasLoss, received.lostSequence = true, true, metadata.sequence
	}
	if l.isDenylisted && len(body) > 0 {
		hasGap, received.lostSequence = true, metadata.sequence
	}
	received.sequence = metadata.sequence
	l.received[metadata.sender] = received
	if isAddressed {
		hasLoss = hasLoss || (l.firstUnreported != 0 && l.firstUnreported <= metadata.lostSequence)
		if l.ackedVersion = metadata.ackedVersion; hasRevocations {
			l.peerVersion = metadata.version
		}
	}
	if hasRestarted || !wasConnected || isAddressed && metadata.lostSequence > l.resendSequence {
		l.sentVersion, l.resendSequence = 0, l.sequence
	}
	if metadata.needsReply || !isAddressed || hasGap {
		s.scheduleHello(l)
	}
	if hasLoss {
		s.reportLoss(l)
	}
	if hasRestarted || !wasConnected {
		s.config.Listener.HandleConnect(l.peer)
	}
	if s.config.Section != nil {
		if s.sectionReader = r; l.isDenylisted {
			s.config.Section.AnswerSection(&s.sectionReader, l.peer)
		} else {
			s.config.Section.MergeSection(&s.sectionReader, l.peer)
		}
	}
	if !isAddressed || !hasRevocations {
		return nil, len(body) == 0
	}
	return body, true
}

// mergeTrailer merges the sender's clock, topology and revocations, and reports whether the frame may be used.
func (s *Set) mergeTrailer(r *wire.Reader, l *link, metadata *trailer) bool {
	if l.isDenylisted {
		s.mergeChanges(r, l)
		revocation.SkipEncoded(r)
		return r.Err == nil
	}
	if !s.config.Clock.Observe(l.peer, metadata.sample) {
		return false
	}
	s.mergeChanges(r, l)
	s.config.Revocations.Merge(r)
	if r.Err != nil {
		return false
	}
	l.lastHeard, s.hasHeard = s.config.Clock.GetElapsed(), true
	if s.config.IsAtOwnSite == nil || !s.config.IsAtOwnSite(l.peer) {
		s.lastHeard = l.lastHeard
	}
	return true
}
