package consensus

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/incarnation"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A payload is messageVersion, a messageKind and a body. The body of a message between two replicas starts
// with the session's tag, the group ID and the version of the sender's descriptor.
const messageVersion = 1

type messageKind byte

const (
	kindHello messageKind = iota + 1
	kindRaft
	kindPositionRequest
	kindPositionReport
	kindSnapshotChunk
	kindSnapshotAck
	kindLogRequest
	kindLogEntries
	kindDescriptors
	kindDescriptorRequest
	kindDirectoryDigests
	kindDirectoryEnd
	kindProbe
	kindProbeAnswer
	kindPlacementRequest
	kindDigest
	// kindIncarnations answers a message of a process that the sender's vector does not name.
	kindIncarnations
	// kindDescriptorVersion has only the header of a group's message.
	kindDescriptorVersion
	// kindSuspension is the sender's suspension.State, and whether it needs that of the receiver.
	kindSuspension
	// kindEndQuery and kindEndAnswer are an endMessage.
	kindEndQuery
	kindEndAnswer
)

type raftFlags byte

const (
	flagReject raftFlags = 1 << iota
	// flagTransfer marks a vote request that a voter answers although it knows a leader.
	flagTransfer
	// flagUrgent asks for an urgent acknowledgement.
	flagUrgent
	// flagEligible reports that the sender could take over the leadership.
	flagEligible
	// flagRecovered reports that the sender has recovered since its start.
	flagRecovered
	// flagDamaged reports that the sender needs a snapshot to replace its checkpoint.
	flagDamaged
	// flagCatchingUp has the sender's Host.isCatchingUp.
	flagCatchingUp
)

const (
	// maxEncoderBytes is the capacity above which the encoding buffer is not reused.
	maxEncoderBytes = 4 << 20
)

// transferContext is the library's unexported campaignTransfer value.
var transferContext = []byte("CampaignTransfer")

func (h *Host) beginPayload(kind messageKind) *wire.Writer {
	if cap(h.encoder.Data) > maxEncoderBytes {
		h.encoder.Data = nil
	}
	h.encoder.Data = append(h.encoder.Data[:0], messageVersion, byte(kind))
	return &h.encoder
}

// beginMessage returns the encoder, to which the caller adds a body before sendMessage.
func (g *group) beginMessage(m *member, kind messageKind) *wire.Writer {
	w := g.host.beginPayload(kind)
	w.PutFixed(m.peer.GetTag())
	w.PutUint32(uint32(g.id))
	w.PutUint(g.descriptor.GetVersion())
	if kind.hasVector() {
		incarnation.PutVector(w, g.admission.vector)
	}
	return w
}

// maySend reports whether the message in the encoder may go to m.
func (g *group) maySend(m *member) bool {
	return m.peer.IsConnected() && !g.isBlocked(m, messageKind(g.host.encoder.Data[1]))
}

func (g *group) sendMessage(m *member, isUrgent bool) {
	if g.maySend(m) {
		g.host.config.Send(m.peer.id, g.host.encoder.Data, isUrgent)
	}
}

func encodeRaftMessage(w *wire.Writer, message *raftpb.Message, flags raftFlags) {
	if message.GetReject() {
		flags |= flagReject
	}
	if bytes.Equal(message.Context, transferContext) {
		flags |= flagTransfer
	}
	w.PutByte(byte(message.GetType()))
	w.PutByte(byte(flags))
	w.PutUint(message.GetTerm())
	w.PutUint(message.GetLogTerm())
	w.PutUint(message.GetIndex())
	w.PutUint(message.GetCommit())
	w.PutUint(message.GetRejectHint())
	encodeEntries(w, message.Entries)
}

func encodeEntries(w *wire.Writer, entries []*raftpb.Entry) {
	w.PutCount(len(entries))
	for _, entry := range entries {
		w.PutUint(entry.GetTerm())
		w.PutBytes(entry.Data)
	}
}

// decodedMessage puts a message and the targets of its pointer fields into one allocation.
type decodedMessage struct {
	message                                            raftpb.Message
	messageType                                        raftpb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	isReject                                           bool
}

// decodeRaftMessage fails r unless the message is of a type that replicas exchange.
func decodeRaftMessage(r *wire.Reader, from, to uint64) (*raftpb.Message, raftFlags) {
	d := &decodedMessage{messageType: raftpb.MessageType(r.GetByte()), from: from, to: to}
	flags := raftFlags(r.GetByte())
	d.isReject = flags&flagReject != 0
	d.term, d.logTerm, d.index, d.commit, d.rejectHint = entrylog.ReadOrdinal(r), entrylog.ReadOrdinal(r), entrylog.ReadOrdinal(r), entrylog.ReadOrdinal(r), entrylog.ReadOrdinal(r)
	message := &d.message
	message.Type, message.From, message.To, message.Term = &d.messageType, &d.from, &d.to, &d.term
	message.LogTerm, message.Index, message.Commit = &d.logTerm, &d.index, &d.commit
	message.Reject, message.RejectHint = &d.isReject, &d.rejectHint
	message.Entries = decodeEntries(r, entrylog.ID{Term: d.logTerm, Index: d.index}, d.term)
	switch d.messageType {
	case raftpb.MsgVote:
		if flags&flagTransfer != 0 {
			message.Context = transferContext
		}
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	default:
		r.Fail()
	}
	// The library treats term 0 as a local message. Only a rejected pre-vote may carry it, and is useless.
	if d.term == 0 {
		r.Fail()
	}
	return message, flags
}

type decodedEntry struct {
	entry raftpb.Entry
	id    entrylog.ID
}

// decodeEntries reads the entries that follow previous. Their terms must ascend up to maxTerm.
func decodeEntries(r *wire.Reader, previous entrylog.ID, maxTerm uint64) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for range r.GetCount() {
		d := &decodedEntry{id: entrylog.ID{Term: r.GetUint(), Index: previous.Index + 1}}
		if d.id.Term < max(previous.Term, 1) || d.id.Term > maxTerm {
			r.Fail()
			return nil
		}
		d.entry.Term, d.entry.Index, d.entry.Data = &d.id.Term, &d.id.Index, wire.Retain(r.GetBytes())
		entries = append(entries, &d.entry)
		previous = d.id
	}
	return entries
}
