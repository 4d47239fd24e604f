// Package link batches a node's messages into frames, and makes every frame a fence.
//
// Invariant: a message is delivered at most once, in order, only to the process that it was
// addressed to, and only after the receiver has merged the sender's clock (rule F1), every
// revocation that the sender knew (rule F6) and the sender's topology. This holds on a network that loses, duplicates and
// reorders frames. Both ends tell their Listener of a loss, once a later frame reveals it.
//
// A bulk message is an exception from the order. It leaves in fragments at the rate that its path delivers, and
// the messages of other streams overtake it. An element of hop batches keeps only the fence (protocol.Batching).
package link

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// helloInterval separates the attempts to reach a peer that is not connected.
	helloInterval = 100 * time.Millisecond
	// maxUnconnectedBytes bounds the messages that wait for the first frame from a peer.
	maxUnconnectedBytes = 4 << 20
)

// Incarnation identifies one run of a node's process. It is random, because a disk may be old.
type Incarnation uint64

// Listener receives the changes of links.
type Listener interface {
	// HandleLoss reports that messages to or from peer may have been lost.
	HandleLoss(peer ident.NodeID)
	// HandleConnect reports that the link to peer has become connected.
	HandleConnect(peer ident.NodeID)
	// HandleChanges receives the changes that follow Config.Changes. It calls SetTopology or fails.
	HandleChanges(changes []topology.Change) error
}

// Section is a part of each frame that another package owns.
type Section interface {
	EncodeSection(w *wire.Writer, to ident.NodeID)
	// MergeSection reads the result of EncodeSection, before the frame's messages are delivered.
	MergeSection(r *wire.Reader, from ident.NodeID)
	// AnswerSection replaces MergeSection for a denylisted peer. It may send answers, and changes no other state.
	AnswerSection(r *wire.Reader, from ident.NodeID)
}

// Config configures a Set.
type Config struct {
	Self        ident.NodeID
	Incarnation Incarnation
	NodeCount   int
	// Changes are those of the node's topology.
	Changes []topology.Change
	// HasNoRaftPeer reports that the node receives no heartbeats from another site, so that silence says nothing about its links.
	HasNoRaftPeer bool
	// IsAtOwnSite reports a peer whose frames still arrive if the node's site is cut off, and so reaches no quorum. It may be nil.
	IsAtOwnSite func(peer ident.NodeID) bool
	// GetFrameInterval returns the mean interval between frames to peer under load. It may be nil.
	GetFrameInterval func(peer ident.NodeID) time.Duration
	// ScaleInterval adapts that result at each frame. It may be nil.
	ScaleInterval func(peer ident.NodeID, interval time.Duration) time.Duration
	// GetBundleDelay returns the time for which a frame to peer would wait for its bundle. It may be nil, and needs Hops.
	GetBundleDelay func(peer ident.NodeID) time.Duration
	// ExpediteFrame makes the next frame for peer pass its relays without waiting for their bundles. It may be nil.
	ExpediteFrame func(peer ident.NodeID)
	// IsDirect reports that the frames for peer pass no relay. It is nil if that holds for all peers.
	IsDirect func(peer ident.NodeID) bool
	// BulkBytes is the size above which a message is bulk. It is at least 8.
	BulkBytes int
	// GetBaseRoundTrip returns the round trip to peer without queues, or 0. It may be nil.
	GetBaseRoundTrip func(peer ident.NodeID) time.Duration
	// GetCommitInterval returns the mean interval between the node's commits under load. It may be nil.
	GetCommitInterval func() time.Duration
	Clock             *clock.Clock
	Revocations       *revocation.Set
	Counters          *protocol.Counters
	Listener          Listener
	// Instance is what the node announces. A link connects only if both ends have the same valid ID.
	Instance instance.ID
	// Generation is announced with Instance, and must be the same at both ends too.
	Generation generation.ID
	// OnGeneration, if not nil, precedes each call of OnInstance.
	OnGeneration func(instance.ID, generation.ID)
	// OnInstance, if not nil, receives the announcements of peers.
	OnInstance func(peer ident.NodeID, id instance.ID)
	// OnTopologyConflict, if not nil, receives once each peer whose frames are dropped because its Changes differ.
	OnTopologyConflict func(peer ident.NodeID)
	// Section is nil on all nodes or on none.
	Section Section
	// Hops and Marks are both nil if the node neither sends nor receives hop batches.
	Hops  Hops
	Marks Marks
	// GetQueuedBytes returns the size of the frames for peer that Transmit has not written yet. It may be nil.
	GetQueuedBytes func(peer ident.NodeID) int
	// Transmit sends a frame, which it copies.
	Transmit func(peer ident.NodeID, frame []byte)
}

// reception has the sequence numbers of the last frame from one process, and of the last one missed or 0.
type reception struct{ sequence, lostSequence uint64 }

type link struct {
	// attachments is the result of ListAttachments.
	attachments []ident.GroupID

	peer        ident.NodeID
	incarnation Incarnation
	isBroken    bool
	lastHeard   time.Duration
	// received has an element for each incarnation of the peer, because a late frame may come from an old one.
	received map[Incarnation]reception
	sequence uint64
	// firstUnreported is the first frame with messages that was sent since the last HandleLoss, or 0.
	firstUnreported uint64
	// peerVersion is the peer's newest revocation that this node has; ackedVersion is the converse.
	peerVersion, ackedVersion uint64
	// sentVersion is the newest revocation in the frames after resendSequence, or 0. Later frames omit
	// it, until the peer reports the loss of one of those.
	sentVersion, resendSequence uint64
	isDenylisted                bool
	// topologyVersion is that of the peer's last frame.
	topologyVersion     int
	hasTopologyConflict bool

	// hasLeadingRaft reports that the first frame of unsent may have a Raft message, which later ones must not overtake.
	hasLeadingRaft bool
	// overtaking has the Raft messages that were sent while unsent had a backlog. Behind it they would cause elections.
	unsent, overtaking messageQueue
	// hopQueue is nil until the link has carried an element.
	hopQueue *hopQueue
	// bulk is nil until the link has carried a bulk message.
	bulk             *bulkState
	isUrgent         bool
	hasForwarded     bool
	needsInstance    bool
	needsHello       bool
	interval, sentAt time.Duration
	pacer            timer.Pacer
	helloTicker      timer.Ticker
	pending          container.Link[*link]
	// baseInterval is interval before Config.ScaleInterval.
	baseInterval time.Duration
	// isBundleWaiter reports that pending is in the bundleWaiters of a hop, and not in Set.pending.
	isBundleWaiter bool
	// bundleWaiters has the links whose first hop is peer.
	bundleWaiters bundleWaiters
}

func (l *link) isConnected() bool { return l.incarnation != 0 && !l.isBroken }

// discardUnsent drops the unsent messages, and leaves a gap in the sequence numbers to tell the peer.
func (l *link) discardUnsent() {
	hadBulk := l.discardBulk()
	if hadBulk || !l.unsent.isEmpty() {
		l.sequence++
	}
	l.unsent, l.overtaking = messageQueue{}, messageQueue{}
}

// Set is a node's links to all peers and to itself.
type Set struct {
	// loopbackAttachments is the result of TakeLoopbackAttachments.
	loopbackAttachments []ident.GroupID

	config  Config
	links   []*link
	pending container.List[*link]
	// pendingBulk has the links with a bulk message, or with an acknowledgement to send.
	pendingBulk container.List[*link]
	loopback    messageQueue
	batches     hopBatches
	// frameBuffer assembles fragments and the frames of a backlog.
	frameBuffer []byte
	// loopbackBuffer is the memory of the result of TakeLoopback.
	loopbackBuffer []byte
	hasHeard       bool
	// hasOutdatedPeer is false if every connected, direct peer has confirmed Config.Changes.
	hasOutdatedPeer bool
	// topologyDigests is indexed by topology version.
	topologyDigests []uint32
	// lastHeard is the local time of the last frame from another site.
	lastHeard time.Duration
	// pacer counts the frames to all peers.
	pacer, expeditedPacer timer.Pacer
	// committedAt is the local time of the last message with protocol.HintCommitted, and hasNewCommit reports one since the last Flush.
	committedAt   time.Duration
	hasNewCommit  bool
	helloThrottle timer.Throttle
	waitingHops   waitingHops
	sectionWriter wire.Writer
	sectionReader wire.Reader
}

// NewSet returns a Set with no connected link.
func NewSet(config Config) *Set {
	return &Set{config: config, links: make([]*link, config.NodeCount+1),
		topologyDigests: extendDigests([]uint32{0}, config.Changes)}
}

func (s *Set) getLink(peer ident.NodeID) *link {
	if s.links[peer] == nil {
		s.links[peer] = &link{peer: peer, received: map[Incarnation]reception{}}
		if s.config.GetFrameInterval != nil {
			interval := s.config.GetFrameInterval(peer)
			s.links[peer].baseInterval, s.links[peer].interval = interval, interval
		}
	}
	return s.links[peer]
}

func (s *Set) scheduleFlush(l *link) {
	if !l.pending.IsLinked() || l.isBundleWaiter {
		l.isBundleWaiter = false
		s.pending.PushBack(&l.pending, l)
	}
}

// scheduleHello makes Flush send a frame even if it has no message.
func (s *Set) scheduleHello(l *link) {
	l.needsHello = true
	s.scheduleFlush(l)
}

// SendRaft sends a message of the Raft host to a peer.
func (s *Set) SendRaft(to ident.NodeID, message *protocol.Raft) {
	l := s.getLink(to)
	isAccepted := s.beginMessage(l, 0)
	if !isAccepted {
		return
	}
	stream, preferred := protocol.GetRaftStream(message.Group), laneEntries
	if message.IsCatchUp && message.IsForSuccessor {
		preferred = laneSuccessor
	} else if message.IsCatchUp {
		preferred = laneCatchUp
	}
	if index, isBulk := s.selectLane(l, stream, len(message.Payload), preferred); isBulk {
		w := wire.Writer{Data: s.frameBuffer[:0]}
		PutMessage(&w, message)
		s.countMessage(w.Data, nil)
		s.pushBulk(l, index, bulkMessage{data: w.Data, stream: stream})
		return
	}
	q := &l.unsent
	if q.hasBacklog() && l.isConnected() {
		q = &l.overtaking
	} else {
		l.hasLeadingRaft = true
	}
	start := len(q.open.data.Data)
	PutMessage(&q.open.data, message)
	s.countMessage(q.open.data.Data[start:], nil)
	q.closeFullFrame()
	l.isUrgent = l.isUrgent || message.IsUrgent
}

// beginMessage reports whether a message for addressee, or with 0 for any incarnation, may be queued on l.
// Otherwise the message is lost, and a gap in the sequence numbers tells the peer.
func (s *Set) beginMessage(l *link, addressee Incarnation) bool {
	s.scheduleFlush(l)
	if l.isBroken || addressee != 0 && addressee != l.incarnation {
		l.sequence++
		return false
	}
	if byteCount, copiedBytes := l.getBacklogBytes(); copiedBytes > maxQueuedCopyBytes || !l.isConnected() && byteCount > maxUnconnectedBytes {
		wasConnected := l.isConnected()
		l.discardUnsent()
		l.isBroken = true
		if wasConnected {
			s.reportLoss(l)
		}
		return false
	}
	return true
}

func (s *Set) countMessage(message, payload []byte) {
	size, counters := uint64(len(message)+len(payload)), s.config.Counters
	counters.Sent.Messages++
	counters.Sent.Bytes += size
	if isExtension(message) {
		counters.Extension.Messages++
		counters.Extension.Bytes += size
	}
}

func isExtension(message []byte) bool {
	kind := getKind(message[0])
	return kind == protocol.MessageExtend || kind == protocol.MessageExtendAck || kind == protocol.MessageRaiseQuiesce
}

// Connect starts to connect the link to peer, unless it is connected or peer is this node.
func (s *Set) Connect(peer ident.NodeID) {
	if peer != s.config.Self && !s.getLink(peer).isConnected() {
		s.scheduleFlush(s.getLink(peer))
	}
}

// SendHello makes Flush send peer a frame, even if there is no message for it.
func (s *Set) SendHello(peer ident.NodeID) { s.scheduleHello(s.getLink(peer)) }

// GetPeerState returns the state of the link to peer. Its incarnation changes only in Receive and before a call of the Listener.
func (s *Set) GetPeerState(peer ident.NodeID) PeerState {
	if peer == s.config.Self {
		return PeerState{Incarnation: s.config.Incarnation, BacklogBytes: s.loopback.getBacklogBytes()}
	}
	l := s.getLink(peer)
	state := PeerState{LastHeard: l.lastHeard, IsRelayed: s.config.IsDirect != nil && !s.config.IsDirect(peer)}
	if !l.isConnected() {
		return state
	}
	state.Incarnation, state.IsCongested = l.incarnation, l.isCongested(s.config.Clock.GetElapsed())
	state.BacklogBytes, _ = l.getBacklogBytes()
	return state
}

// HasHeardPeer reports whether the clock of any peer has been merged.
func (s *Set) HasHeardPeer() bool { return s.hasHeard }

// GetLastHeard returns the local time of the last frame from another site, or the current one with Config.HasNoRaftPeer.
func (s *Set) GetLastHeard() time.Duration {
	if s.config.HasNoRaftPeer {
		return s.config.Clock.GetElapsed()
	}
	return s.lastHeard
}

// HandleLinkUp reports a new connection. The link is connected once a frame arrives on it.
func (s *Set) HandleLinkUp(peer ident.NodeID) {
	if l := s.getLink(peer); l.isBroken {
		l.helloTicker = timer.Ticker{}
		s.scheduleFlush(l)
	}
}

// HandleLinkDown reports that the connection to peer broke or could not be made.
func (s *Set) HandleLinkDown(peer ident.NodeID) {
	l := s.getLink(peer)
	l.discardUnsent()
	l.isBroken = true
	s.reportLoss(l)
}

func (s *Set) reportLoss(l *link) {
	l.firstUnreported = 0
	s.config.Listener.HandleLoss(l.peer)
}

// Restart drops every unsent message and takes a new incarnation, so that peers see a restart.
func (s *Set) Restart(incarnation Incarnation) {
	s.config.Incarnation = incarnation
	*s = *NewSet(s.config)
}
