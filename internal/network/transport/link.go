package transport

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

var (
	errReplaced   = errors.New("peer opened a new connection")
	errReset      = errors.New("the node restarts its engine")
	errUnused     = errors.New("no path uses the connection")
	errFaultEnded = errors.New("an injected fault dropped frames")
)

// link is the state of one peer.
type link struct {
	id   ident.NodeID
	peer Peer

	// Only the loop uses these fields.
	connection *connection
	queue      frameQueue
	// heldFrames has the frames from connection whose emulated delay has not passed.
	heldFrames frameQueue
	// dueTime is that of the first frame in queue, while heapIndex is not notScheduled.
	dueTime   time.Duration
	heapIndex int
	fault     Fault
	// hasDroppedFrames is set once fault has left a gap in the current connection's frames.
	hasDroppedFrames bool
	// isDownPending is set between a loss and its HandleLinkDown. Send discards frames meanwhile,
	// because they may depend on the lost ones.
	isDownPending bool

	// mutex guards the fields that the loop shares with other goroutines.
	mutex  sync.Mutex
	update linkUpdate
	dial   *dialAttempt
	// connectedProcessID is the peer's process ID in the newest connection, or 0 once that is closed.
	connectedProcessID uint64
	// cancelledDialID identifies the peer's dial that lost against ours. Its hello may still arrive.
	cancelledDialID uint64
	backoff         time.Duration
	nextDialTime    time.Time
	// isPortClosed reports that the last dial has failed with ECONNREFUSED, and that no connection has followed.
	isPortClosed bool
	// addressIndex is 0 for Peer.Address, and otherwise 1 plus an index of Peer.PreviousAddresses.
	addressIndex int
}

// linkUpdate is what other goroutines hand to the loop.
type linkUpdate struct {
	isPosted bool
	// hasFailed reports a failed dial, or a connection that was replaced before the loop saw it.
	hasFailed  bool
	connection *connection
	fault      Fault
}

// postUpdate makes the next Poll visit l. The caller holds l.mutex.
func (t *Transport) postUpdate(l *link) {
	if l.update.isPosted {
		return
	}
	l.update.isPosted = true
	t.updateMutex.Lock()
	t.updatedLinks = append(t.updatedLinks, l)
	t.updateMutex.Unlock()
	t.Wake()
}

// postConnection hands an established connection to the loop and ends any dial. The caller holds l.mutex.
func (t *Transport) postConnection(l *link, established *connection) {
	if previous := l.update.connection; previous != nil {
		previous.socket.closeDescriptor()
		l.update.hasFailed = true
	}
	l.update.connection = established
	l.connectedProcessID, l.isPortClosed = established.peerHello.ProcessID, false
	l.cancelDial()
	l.backoff = 0
	l.nextDialTime = time.Now().Add(minBackoff)
	t.postUpdate(l)
}

func (l *link) takeUpdate() linkUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update := l.update
	l.update = linkUpdate{fault: update.fault}
	return update
}

func (t *Transport) applyUpdate(l *link, handler Handler) {
	update := l.takeUpdate()
	hasNewDropFlags := update.fault.DropOutbound != l.fault.DropOutbound || update.fault.DropInbound != l.fault.DropInbound
	l.fault = update.fault
	switch {
	case hasNewDropFlags && l.hasDroppedFrames:
		t.failLink(l, errFaultEnded)
	case update.hasFailed, update.connection != nil && l.connection != nil:
		t.failLink(l, errReplaced)
	}
	// The connection is attached before HandleLinkDown, so that a Send from the handler does not dial.
	isDown := l.isDownPending
	l.isDownPending = false
	if update.connection != nil {
		l.attachConnection(update.connection)
		l.connection.arrivalTime = t.getElapsed()
		err := t.network.addSocket(l.connection.socket.descriptor, l)
		if err == nil && l.peer.Delay > 0 {
			err = t.network.enableArrivalTimes(l.connection.socket.descriptor)
		}
		if err != nil {
			t.failLink(l, err)
		}
		t.scheduleLink(l)
	}
	if isDown {
		handler.HandleLinkDown(l.id)
	}
	if update.connection != nil && l.connection != nil {
		handler.HandleLinkUp(l.id)
		// The handshake may have read the first frames into the TLS buffer, where the poller cannot see them.
		t.deliverFrames(l, update.connection, handler)
	}
}

func (l *link) attachConnection(c *connection) {
	l.connection = c
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.update.connection == nil {
		l.connectedProcessID = c.peerHello.ProcessID
	}
}

// failLink closes the connection, if any, and arranges for a HandleLinkDown.
func (t *Transport) failLink(l *link, cause error) {
	if l.connection != nil {
		t.logger.logEvent(slog.LevelInfo, "peer connection closed", l, cause)
	}
	t.closeConnection(l)
	l.hasDroppedFrames = false
	l.isDownPending = true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.update.connection == nil {
		l.connectedProcessID = 0
	}
	t.postUpdate(l)
}

// Disconnect closes the connection to peer, if there is one. Only the loop may call it.
func (t *Transport) Disconnect(peer ident.NodeID) {
	if l := t.links[peer]; l != nil && l.connection != nil {
		t.failLink(l, errUnused)
	}
}

// ResetConnections closes every connection, as a restart of the process would. Only the loop may call it.
func (t *Transport) ResetConnections() {
	for _, l := range t.links {
		t.failLink(l, errReset)
	}
}

func (t *Transport) closeConnection(l *link) {
	if l.connection != nil {
		t.network.removeSocket(l.connection.socket.descriptor)
		l.connection.socket.closeDescriptor()
		l.connection = nil
	}
	l.queue.discardFrames()
	l.heldFrames.discardFrames()
	t.scheduleLink(l)
}

// socketEvent is the readiness of one link's socket. An error or a hang-up counts as readable.
type socketEvent struct {
	link       *link
	isReadable bool
	isWritable bool
}
