package limit

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/socket"
)

const (
	// A connection is stalled if it keeps at least minStalledBytes waiting for sweepInterval, and meanwhile
	// transfers less than minProgressBytes.
	sweepInterval    = time.Second
	minStalledBytes  = 64 << 10
	minProgressBytes = 32 << 10
	// minUnsentLimit lets a node with a small Budget send 20 of the largest responses at once.
	minUnsentLimit = 128 << 20
)

// Listener accounts its connections in Budget. While MaxConnections are open, a new one replaces the oldest anonymous
// one, and is closed if there is none.
type Listener struct {
	net.Listener
	Budget         *Budget
	MaxConnections int
	// OnRefusal is called for each connection that a limit closes: MaxConnections or, with isAnonymousLimit,
	// Budget.GetMaxAnonymousConnections.
	OnRefusal func(isAnonymousLimit bool)
	// OnEviction is called, on any goroutine, for each connection that is closed to free the memory that it occupies.
	OnEviction func(client net.Addr, byteCount int64)
}

// Accept implements net.Listener. One goroutine calls it.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &Connection{Conn: socket.NewStream(accepted), listener: l, handlerSignals: make(chan struct{}, 1)}
		replaced, previousCount, isAdded := l.Budget.addConnection(connection, l.MaxConnections)
		if replaced != nil {
			_ = replaced.Close() // It has carried no authenticated request.
			l.OnRefusal(previousCount < l.MaxConnections)
		}
		if isAdded {
			return connection, nil
		}
		_ = accepted.Close() // The connection has carried nothing.
		l.OnRefusal(false)
	}
}

// Connection is a client's connection, with the memory that waits for that client. A nil Connection accounts nothing.
type Connection struct {
	net.Conn
	listener         *Listener
	transferredBytes atomic.Int64
	// receivingBytes is the part of the Budget that requests hold while they wait for more of their bodies.
	receivingBytes atomic.Int64

	isAuthenticated atomic.Bool
	// anonymousLink is in Budget.anonymousConnections.
	anonymousLink container.Link[*Connection]
	// anonymousBytes is the charge of the pending requests without credentials.
	anonymousBytes atomic.Int64
	// handlerSignals tells a StreamGate that startedHandlerCount has grown.
	startedHandlerCount atomic.Int64
	handlerSignals      chan struct{}

	// mutex orders the changes of unsentBytes with Close.
	mutex       sync.Mutex
	unsentBytes atomic.Int64
	isClosed    bool
}

type connectionKey struct{}

// WithConnection is http.Server.ConnContext for the connections of a Listener.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	if session, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		connection = session.NetConn()
	}
	return context.WithValue(context.WithValue(ctx, nodeapi.RemoteCallerKey{}, true), connectionKey{}, connection)
}

// GetConnection returns the connection of the request that ctx derives from, or nil.
func GetConnection(ctx context.Context) *Connection {
	connection, _ := ctx.Value(connectionKey{}).(*Connection)
	return connection
}

func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.transferredBytes.Add(int64(count))
	return count, err
}

// Write divides data, so that a slow client's progress is visible during a large write.
func (c *Connection) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, 2*minProgressBytes) {
		count, err := c.Conn.Write(chunk)
		writtenCount += count
		c.transferredBytes.Add(int64(count))
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// CloseWrite lets net/http deliver a response to a client that is still sending.
func (c *Connection) CloseWrite() error { return c.Conn.(socket.Stream).CloseWrite() }

// SuppressWakeups is socket.Connection.SuppressWakeups.
func (c *Connection) SuppressWakeups() { c.Conn.(socket.Stream).SuppressWakeups() }

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.releaseBudget()
	return c.Conn.Close()
}

// releaseBudget removes c and its unsent bytes from the listener's Budget, and reports whether c was still open.
func (c *Connection) releaseBudget() bool {
	budget := c.listener.Budget
	budget.removeConnection(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasOpen := !c.isClosed
	c.isClosed = true
	budget.unsentBytes.Add(-c.unsentBytes.Swap(0))
	return wasOpen
}

// evictClient does not block, because its caller may hold an executor's mutex.
func (c *Connection) evictClient() {
	byteCount := c.unsentBytes.Load() + c.receivingBytes.Load()
	wasOpen := c.releaseBudget()
	if wasOpen {
		go func() {
			_ = c.Conn.Close() // The reads and writes that fail release the memory.
			c.listener.OnEviction(c.RemoteAddr(), byteCount)
		}()
	}
}

// checkBacklog refuses the requests of a client that does not keep up with its responses.
func (c *Connection) checkBacklog() error {
	if c == nil || c.unsentBytes.Load() <= c.listener.Budget.maxBytes/2 {
		return nil
	}
	return newRefusal("this connection's unread responses exceed half of max-pending-bytes %d", c.listener.Budget.maxBytes)
}

func (c *Connection) addReceivingBytes(byteCount int64) {
	if c != nil {
		c.receivingBytes.Add(byteCount)
	}
}

// AcquireReceivingBytes charges the Budget for a part of a request that no Handler can read yet.
func (c *Connection) AcquireReceivingBytes(byteCount int64) error {
	if err := c.listener.Budget.AcquireBytes(byteCount); err != nil {
		return err
	}
	c.addReceivingBytes(byteCount)
	return nil
}

// ReleaseReceivingBytes returns bytes that AcquireReceivingBytes took.
func (c *Connection) ReleaseReceivingBytes(byteCount int64) {
	c.addReceivingBytes(-byteCount)
	c.listener.Budget.ReleaseBytes(byteCount)
}

// getFrameCharge is 0 for a small frame, because the limit on streams bounds the sum of those.
func (c *Connection) getFrameCharge(byteCount int64) int64 {
	if c == nil || byteCount < minStalledBytes {
		return 0
	}
	return min(byteCount, c.listener.Budget.maxBytes/frameDivisor)
}

// ReserveFrame waits for the memory of a frame of byteCount bytes, whose requests cannot be refused until it is
// read. Unless it fails, ReleaseFrame must follow.
func (c *Connection) ReserveFrame(ctx context.Context, byteCount int64) error {
	charge := c.getFrameCharge(byteCount)
	if charge == 0 {
		return nil
	}
	budget := c.listener.Budget
	isAcquired := budget.frames.TryAcquire(charge)
	if !isAcquired {
		budget.frameWaiterCount.Add(1)
		defer budget.frameWaiterCount.Add(-1)
		budget.enforceMemoryLimit()
		if err := budget.frames.Acquire(ctx, charge); err != nil {
			return err
		}
	}
	c.addReceivingBytes(byteCount)
	return nil
}

// ReleaseFrame returns the memory that ReserveFrame took for byteCount.
func (c *Connection) ReleaseFrame(byteCount int64) {
	if charge := c.getFrameCharge(byteCount); charge > 0 {
		c.addReceivingBytes(-byteCount)
		c.listener.Budget.frames.Release(charge)
	}
}

// AddUnsentBytes adds byteCount, which may be negative, to the size of the responses that wait for the client.
func (c *Connection) AddUnsentBytes(byteCount int64) {
	c.UpdateUnsentBytes(func(current int64) int64 { return current + byteCount })
}

// UpdateUnsentBytes replaces the size of the responses that wait for the client with the result of getSize.
func (c *Connection) UpdateUnsentBytes(getSize func(current int64) int64) {
	if c == nil {
		return
	}
	var increase int64
	c.mutex.Lock()
	if !c.isClosed {
		current := c.unsentBytes.Load()
		increase = getSize(current) - current
		c.unsentBytes.Add(increase)
		c.listener.Budget.unsentBytes.Add(increase)
	}
	c.mutex.Unlock()
	if increase > 0 {
		c.listener.Budget.enforceMemoryLimit()
	}
}

// GetMaxAnonymousConnections returns the limit on connections that have carried no authenticated request.
func (b *Budget) GetMaxAnonymousConnections() int {
	return int(max(b.maxBytes/anonymousConnectionBytes, minAnonymousConnections))
}

// addConnection may remove an anonymous connection, which the caller must close.
func (b *Budget) addConnection(connection *Connection, maxCount int) (replaced *Connection, previousCount int, isAdded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previousCount = len(b.connections)
	anonymousCount := b.anonymousConnections.GetLength()
	if anonymousCount > 0 && (previousCount >= maxCount || anonymousCount >= b.GetMaxAnonymousConnections()) {
		replaced = b.anonymousConnections.PopFront()
		delete(b.connections, replaced)
	}
	if len(b.connections) >= maxCount {
		return replaced, previousCount, false
	}
	b.connections[connection] = struct{}{}
	b.anonymousConnections.PushBack(&connection.anonymousLink, connection)
	return replaced, previousCount, true
}

func (b *Budget) removeConnection(connection *Connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.connections, connection)
	connection.anonymousLink.Remove()
}

func (b *Budget) listConnections() []*Connection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Collect(maps.Keys(b.connections))
}

func (b *Budget) hasRequestPressure() bool {
	return b.usedBytes.Load() > b.maxBytes/2 || b.frameWaiterCount.Load() > 0
}

func (b *Budget) hasResponsePressure() bool { return b.unsentBytes.Load() > b.maxBytes }

func (b *Budget) isUnderPressure() bool { return b.hasRequestPressure() || b.hasResponsePressure() }

// isEvictionCandidate reports that c keeps minStalledBytes waiting in a direction that is under pressure.
func (b *Budget) isEvictionCandidate(c *Connection) bool {
	return b.hasRequestPressure() && c.receivingBytes.Load() >= minStalledBytes ||
		b.hasResponsePressure() && c.unsentBytes.Load() >= minStalledBytes
}

// enforceMemoryLimit starts a search for stalled clients once memory is scarce. At the hard limit of
// unsent responses, it evicts the client with the most, whatever its progress.
func (b *Budget) enforceMemoryLimit() {
	if !b.isUnderPressure() {
		return
	}
	wasSweeping := b.isSweeping.Swap(true)
	if !wasSweeping {
		b.startSweep()
	}
	if b.unsentBytes.Load() <= max(2*b.maxBytes, minUnsentLimit) {
		return
	}
	if connections := b.listConnections(); len(connections) > 0 {
		slices.MaxFunc(connections, func(left, right *Connection) int {
			return cmp.Compare(left.unsentBytes.Load(), right.unsentBytes.Load())
		}).evictClient()
	}
}

// startSweep evicts, after sweepInterval, the clients that have stalled meanwhile. The caller has set isSweeping.
func (b *Budget) startSweep() {
	candidates := slices.DeleteFunc(b.listConnections(), func(c *Connection) bool { return !b.isEvictionCandidate(c) })
	for _, c := range candidates {
		c.transferredBytes.Store(0)
	}
	time.AfterFunc(sweepInterval, func() {
		for _, c := range candidates {
			if b.isEvictionCandidate(c) && c.transferredBytes.Load() < minProgressBytes {
				c.evictClient()
			}
		}
		b.isSweeping.Store(false)
		b.enforceMemoryLimit()
	})
}
