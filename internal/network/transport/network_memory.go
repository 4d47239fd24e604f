package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/socket/memnet"
)

// memoryNetwork is the network of package memnet, for tests in virtual time.
type memoryNetwork struct {
	// connections maps each open descriptor to its *memnet.Conn.
	connections    sync.Map
	lastDescriptor atomic.Int64
	wakeups        chan struct{}

	// Only the loop uses these fields.
	watches  []memoryWatch
	events   []socketEvent
	deadline time.Time
}

// memoryWatch is a socket between addSocket and removeSocket.
type memoryWatch struct {
	descriptor       int
	connection       *memnet.Conn
	link             *link
	hasWriteInterest bool
}

// detachableConn is a connection that belongs to the first caller of Close or detachDescriptor.
type detachableConn struct {
	net.Conn
	isReleased atomic.Bool
}

func (c *detachableConn) Close() error {
	if c.isReleased.Swap(true) {
		return nil
	}
	return c.Conn.Close()
}

type detachableListener struct{ net.Listener }

func (l detachableListener) Accept() (net.Conn, error) { return makeDetachable(l.Listener.Accept()) }

func makeDetachable(netConn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &detachableConn{Conn: netConn}, nil
}

func newMemoryNetwork() *memoryNetwork { return &memoryNetwork{wakeups: make(chan struct{}, 1)} }

func (n *memoryNetwork) openListener(address string) (net.Listener, error) {
	listener, err := memnet.Listen(address)
	return detachableListener{listener}, err
}

func (n *memoryNetwork) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	return makeDetachable(memnet.Dial(ctx, address))
}

// limitRetransmission has nothing to limit, because memnet loses no bytes.
func (n *memoryNetwork) limitRetransmission(net.Conn) error { return nil }

func (n *memoryNetwork) detachDescriptor(netConn net.Conn) (int, error) {
	detachable := netConn.(*detachableConn)
	if detachable.isReleased.Swap(true) {
		return 0, fmt.Errorf("detach connection: %w", net.ErrClosed)
	}
	descriptor := int(n.lastDescriptor.Add(1))
	n.connections.Store(descriptor, detachable.Conn)
	return descriptor, nil
}

func (n *memoryNetwork) getConnection(descriptor int) *memnet.Conn {
	connection, _ := n.connections.Load(descriptor)
	return connection.(*memnet.Conn)
}

func (n *memoryNetwork) closeDescriptor(descriptor int) {
	_ = n.getConnection(descriptor).Close() // Only a second Close fails.
	n.connections.Delete(descriptor)
}

func (n *memoryNetwork) readSocket(descriptor int, buffer []byte) (int, error) {
	return n.getConnection(descriptor).TryRead(buffer)
}

// enableArrivalTimes has nothing to record, because virtual time stands still between an arrival and its read.
func (n *memoryNetwork) enableArrivalTimes(int) error { return nil }

func (n *memoryNetwork) readSocketWithAge(descriptor int, buffer []byte) (int, time.Duration, error) {
	readCount, err := n.readSocket(descriptor, buffer)
	return readCount, 0, err
}

func (n *memoryNetwork) writeSocket(descriptor int, data []byte) (int, error) {
	return n.getConnection(descriptor).TryWrite(data)
}

func (n *memoryNetwork) addSocket(descriptor int, l *link) error {
	connection := n.getConnection(descriptor)
	connection.WatchReadiness(n.interruptWait)
	n.watches = append(n.watches, memoryWatch{descriptor: descriptor, connection: connection, link: l})
	return nil
}

func (n *memoryNetwork) findWatch(descriptor int) int {
	return slices.IndexFunc(n.watches, func(watch memoryWatch) bool { return watch.descriptor == descriptor })
}

func (n *memoryNetwork) setWriteInterest(descriptor int, isEnabled bool) error {
	n.watches[n.findWatch(descriptor)].hasWriteInterest = isEnabled
	return nil
}

func (n *memoryNetwork) removeSocket(descriptor int) {
	index := n.findWatch(descriptor)
	n.watches = slices.Delete(n.watches, index, index+1)
}

func (n *memoryNetwork) collectEvents() []socketEvent {
	n.events = n.events[:0]
	for _, watch := range n.watches {
		isReadable, isWritable := watch.connection.GetReadiness()
		isWritable = isWritable && watch.hasWriteInterest
		if isReadable || isWritable {
			n.events = append(n.events, socketEvent{link: watch.link, isReadable: isReadable, isWritable: isWritable})
		}
	}
	return n.events
}

func (n *memoryNetwork) setDeadline(deadline time.Time) { n.deadline = deadline }

func (n *memoryNetwork) interruptWait() {
	select {
	case n.wakeups <- struct{}{}:
	default:
	}
}

func (n *memoryNetwork) waitForEvents() {
	if len(n.collectEvents()) > 0 {
		return
	}
	select {
	case <-n.wakeups:
	case <-time.After(time.Until(n.deadline)):
	}
}

func (n *memoryNetwork) Close() error { return nil }
