//go:build linux && !386 && !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Connection is a net.TCPConn with cheaper Read and Write methods.
type Connection struct {
	*net.TCPConn
	descriptor     syscall.RawConn
	reader, writer transfer
}

// transfer is the state of one Read or Write. As a field, it and its callback need no allocation.
type transfer struct {
	mutex     sync.Mutex
	remaining []byte
	errno     syscall.Errno
	// isSuppressing reports that SO_RCVLOWAT may be above 1.
	isSuppressing bool
	// attempt reports false if the descriptor is not ready.
	attempt func(descriptor uintptr) (isFinished bool)
}

// NewConnection takes over an open connection.
func NewConnection(connection *net.TCPConn) *Connection {
	c := &Connection{TCPConn: connection}
	c.descriptor, _ = connection.SyscallConn() // It fails only for a zero net.TCPConn.
	c.reader.attempt, c.writer.attempt = c.reader.receiveOnce, c.writer.sendRemaining
	return c
}

func (t *transfer) transferBytes(systemCall, descriptor, flags uintptr) {
	var byteCount uintptr
	byteCount, _, t.errno = syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.remaining))),
		uintptr(len(t.remaining)), flags|syscall.MSG_DONTWAIT, 0, 0)
	if t.errno == 0 {
		t.remaining = t.remaining[byteCount:]
	}
}

func (t *transfer) receiveOnce(descriptor uintptr) (isFinished bool) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.transferBytes(syscall.SYS_RECVFROM, descriptor, 0)
	}
	if t.errno == syscall.EAGAIN && t.isSuppressing {
		t.isSuppressing = false
		setWakeupThreshold(descriptor, 1)
		return t.receiveOnce(descriptor)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) sendRemaining(descriptor uintptr) (isFinished bool) {
	for t.errno = 0; len(t.remaining) > 0 && (t.errno == 0 || t.errno == syscall.EINTR); {
		t.transferBytes(syscall.SYS_SENDTO, descriptor, syscall.MSG_NOSIGNAL)
	}
	return t.errno != syscall.EAGAIN
}

// runTransfer calls run, which repeats t.attempt whenever the descriptor becomes ready.
func (c *Connection) runTransfer(t *transfer, operation string, run func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remaining = buffer
	// run wraps a timeout or net.ErrClosed in a net.OpError with another operation's name.
	err := errors.Unwrap(run(t.attempt))
	byteCount := len(buffer) - len(t.remaining)
	t.remaining = nil
	if err == nil && t.errno != 0 {
		err = os.NewSyscallError(operation, t.errno)
	}
	if err != nil {
		return byteCount, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return byteCount, nil
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	byteCount, err := c.runTransfer(&c.reader, "read", c.descriptor.Read, buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *Connection) Write(data []byte) (int, error) {
	return c.runTransfer(&c.writer, "write", c.descriptor.Write, data)
}

// maxSuppressedBytes is far below a socket's receive buffer, which Linux would otherwise resize.
const maxSuppressedBytes = 16 << 10

// SuppressWakeups keeps arriving bytes from waking a thread in the Go netpoller, until a Read has to wait. A reader
// that polls calls it before it sleeps.
func (c *Connection) SuppressWakeups() {
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	if !c.reader.isSuppressing {
		c.reader.isSuppressing = true
		// Control fails only after Close, which the next Read reports.
		_ = c.descriptor.Control(func(descriptor uintptr) { setWakeupThreshold(descriptor, maxSuppressedBytes) })
	}
}

func setWakeupThreshold(descriptor uintptr, byteCount int) {
	// A kernel that refuses the option keeps its default of 1.
	_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
}
