package memnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// BufferBytes bounds the unread bytes in each direction of a connection, as the kernel's socket buffers do.
const BufferBytes = 1 << 20

// Conn is one end of a connection. Its errors are those of a net.TCPConn.
type Conn struct {
	address net.Addr
	peer    *Conn
	// changed is shared by both ends. Its mutex guards the following fields.
	changed *sync.Cond

	input                       bytes.Buffer
	readDeadline, writeDeadline time.Time
	isClosed, isWriteClosed     bool
	// isWriting keeps the bytes of concurrent Write calls from interleaving.
	isWriting bool
	onChange  func()
}

func newPair(clientAddress, serverAddress net.Addr) (client, server *Conn) {
	changed := sync.NewCond(new(sync.Mutex))
	client = &Conn{address: clientAddress, changed: changed}
	client.peer = &Conn{address: serverAddress, changed: changed, peer: client}
	return client, client.peer
}

// notifyPeer reports that the peer may have become readable or writable. The caller holds the mutex.
func (c *Conn) notifyPeer() {
	c.changed.Broadcast()
	if c.peer.onChange != nil {
		c.peer.onChange()
	}
}

// updateState runs change under the mutex, and wakes the blocked calls of both ends.
func (c *Conn) updateState(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
}

// waitForChange returns at deadline at the latest, unless that is zero. The caller holds the mutex.
func (c *Conn) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { c.updateState(func() {}) }).Stop()
	}
	c.changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *Conn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.address, Addr: c.peer.address, Err: err}
}

func (c *Conn) readBytes(buffer []byte) (int, error) {
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case c.input.Len() == 0 && c.peer.isWriteClosed:
		return 0, nil
	case c.input.Len() == 0:
		return 0, syscall.EAGAIN
	case c.input.Len() == BufferBytes:
		c.notifyPeer()
	}
	return c.input.Read(buffer)
}

func (c *Conn) writeBytes(data []byte) (int, error) {
	freeBytes := BufferBytes - c.peer.input.Len()
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case c.isWriteClosed || c.peer.isClosed:
		return 0, syscall.EPIPE
	case freeBytes == 0:
		return 0, syscall.EAGAIN
	}
	c.notifyPeer()
	return c.peer.input.Write(data[:min(len(data), freeBytes)])
}

// TryRead is read(2) on a non-blocking socket: it returns syscall.EAGAIN without input, and 0 at the end of the input.
func (c *Conn) TryRead(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.readBytes(buffer)
}

// TryWrite is write(2) on a non-blocking socket: it writes what fits, and returns syscall.EAGAIN if nothing does.
func (c *Conn) TryWrite(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.writeBytes(data)
}

// GetReadiness reports whether TryRead and TryWrite would return something other than syscall.EAGAIN.
func (c *Conn) GetReadiness() (isReadable, isWritable bool) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.input.Len() > 0 || c.peer.isWriteClosed, c.peer.input.Len() < BufferBytes
}

// WatchReadiness makes the peer call onChange when it changes the result of GetReadiness. onChange must neither block
// nor use the connection.
func (c *Conn) WatchReadiness(onChange func()) { c.updateState(func() { c.onChange = onChange }) }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for c.isClosed || !hasExpired(c.readDeadline) {
		readCount, err := c.readBytes(buffer)
		switch {
		case readCount > 0 || len(buffer) == 0:
			return readCount, nil
		case err == nil:
			return 0, io.EOF
		case !errors.Is(err, syscall.EAGAIN):
			return 0, c.wrapError("read", err)
		}
		c.waitForChange(c.readDeadline)
	}
	return 0, c.wrapError("read", os.ErrDeadlineExceeded)
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (writtenCount int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for c.isWriting {
		c.changed.Wait()
	}
	c.isWriting = true
	defer func() {
		c.isWriting = false
		c.changed.Broadcast()
	}()
	for c.isClosed || !hasExpired(c.writeDeadline) {
		byteCount, err := c.writeBytes(data[writtenCount:])
		writtenCount += byteCount
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			return writtenCount, c.wrapError("write", err)
		}
		if writtenCount == len(data) {
			return writtenCount, nil
		}
		c.waitForChange(c.writeDeadline)
	}
	return writtenCount, c.wrapError("write", os.ErrDeadlineExceeded)
}

// CloseWrite ends the peer's input after the bytes written so far.
func (c *Conn) CloseWrite() error {
	c.updateState(func() {
		c.isWriteClosed = true
		c.notifyPeer()
	})
	return nil
}

// Close implements net.Conn. The peer can still read the bytes written so far.
func (c *Conn) Close() (err error) {
	c.updateState(func() {
		if c.isClosed {
			err = c.wrapError("close", net.ErrClosed)
		}
		c.isClosed, c.isWriteClosed = true, true
		c.input = bytes.Buffer{}
		c.notifyPeer()
	})
	return err
}

// SuppressWakeups implements socket.Stream. It has no effect, because the netpoller does not watch the connection.
func (c *Conn) SuppressWakeups() {}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.address }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.peer.address }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() { c.readDeadline = deadline })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.updateState(func() { c.writeDeadline = deadline })
	return nil
}
